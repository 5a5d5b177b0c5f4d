package ap

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/disk"
	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/serve"
)

// freezer is a disk whose writes wait for the thaw once it is frozen.
type freezer struct {
	disk.FS
	frozen, stuck atomic.Bool
	thawed        chan struct{}
}

func (z *freezer) Open(name string) (disk.File, error) {
	f, err := z.FS.Open(name)
	return freezingFile{f, z}, err
}

type freezingFile struct {
	disk.File
	disk *freezer
}

func (f freezingFile) WriteAt(p []byte, off int64) (int, error) {
	if f.disk.frozen.Load() {
		f.disk.stuck.Store(true)
		<-f.disk.thawed
	}
	return f.File.WriteAt(p, off)
}

func TestADiskWhoseWritesHangServesRefusesRelaysAndRecovers(t *testing.T) {
	t.Parallel()
	o, card := newOrigin(t), &freezer{FS: &disk.Model{}, thawed: make(chan struct{})}
	s := o.site(0, func(c *Config) { c.Disk = card })
	f, other := o.publish("a", 1, stockChunks, stockBytes), o.publish("b", 1, 4, stockBytes)
	v := s.visit(1, o.place(0, 1, o.part(holder.Origin, f)))
	s.knows(other)
	thaw := sync.OnceFunc(func() { close(card.thawed) })
	t.Cleanup(thaw)

	card.frozen.Store(true)
	o.order(0, holder.Order{Record: *v.record, Active: o.part(holder.Origin, f), Pending: o.part(holder.Origin, f, other)})
	eventually(t, card.stuck.Load)
	s.writes.age(hangLimit)
	eventually(t, func() bool { return errors.Is(s.ready(t.Context()), errWritesHang) })
	_, err := v.ask(request(other.chunk(1), true))
	requireRefusal(t, serve.NoRoom, err)
	require.True(t, v.mustGet(f, 0))

	thaw()
	eventually(t, func() bool { return o.settled(0) && s.ready(t.Context()) == nil })
}
