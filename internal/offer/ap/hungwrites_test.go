package ap

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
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
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		card := &freezer{FS: &disk.Model{}, thawed: make(chan struct{})}
		s := o.site(0, func(c *Config) { c.Disk = card })
		f, other := o.publish("a", 1, stockChunks, stockBytes), o.publish("b", 1, 4, stockBytes)
		v := s.visit(1, o.place(0, 1, o.part(duty.Origin, f)))
		s.knows(other)
		thaw := sync.OnceFunc(func() { close(card.thawed) })
		t.Cleanup(thaw)

		card.frozen.Store(true)
		o.order(0, duty.Order{Record: *v.record, Active: o.part(duty.Origin, f), Pending: o.part(duty.Origin, f, other)})
		eventually(t, card.stuck.Load)
		s.health.writes.Age(hangLimit)
		eventually(t, func() bool { return errors.Is(s.ready(t.Context()), errWritesHang) })
		report, _, _ := s.controller.station.State()
		require.True(t, report.DiskFails)
		_, err := v.ask(request(other.chunk(1), true))
		requireRefusal(t, bidding.NoRoom, err)
		require.True(t, v.mustGet(f, 0))

		thaw()
		eventually(t, func() bool { return o.settled(0) && s.ready(t.Context()) == nil })
		report, _, _ = s.controller.station.State()
		require.False(t, report.DiskFails)
	})
}

func TestABlobIsKeptThoughWritesHang(t *testing.T) {
	t.Parallel()
	card := &freezer{FS: &disk.Model{}, thawed: make(chan struct{})}
	b, err := newBlobs(card, blobQuota)
	require.NoError(t, err)
	b.memory, err = openMemoryBlobs()
	require.NoError(t, err)
	defer b.close()
	defer close(card.thawed)
	card.frozen.Store(true)
	for _, content := range []string{"the first, whose write hangs", "a later one"} {
		hash := title.Sum([]byte(content))
		kept := make(chan error, 1)
		go func() {
			kept <- b.keep(store.Chunk{ID: blobID(hash), Size: int32(len(content)), Digest: hash}, strings.NewReader(content))
		}()
		eventually(t, func() bool { return len(kept) > 0 })
		require.NoError(t, <-kept)
		reader, err := b.open(blobID(hash))
		require.NoError(t, err)
		reader.Close()
	}
}

func TestAWriteOfABlobThatHangsIsNoticed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0)
		endWrite := s.blobs.writes.Begin()
		s.blobs.writes.Age(hangLimit)
		eventually(t, func() bool { return errors.Is(s.ready(t.Context()), errWritesHang) })
		endWrite()
		eventually(t, func() bool { return s.ready(t.Context()) == nil })
	})
}

// refuser is a disk whose chunk file takes no write while it fails. Its index and its syncs work.
type refuser struct {
	disk.FS
	fails atomic.Bool
}

func (d *refuser) Open(name string) (disk.File, error) {
	f, err := d.FS.Open(name)
	if name == "chunks" {
		f = refusingFile{f, d}
	}
	return f, err
}

type refusingFile struct {
	disk.File
	disk *refuser
}

func (f refusingFile) WriteAt(p []byte, off int64) (int, error) {
	if f.disk.fails.Load() {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(p, off)
}

func TestADiskThatTakesNoChunkIsToldOfUntilItDoes(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		card := &refuser{FS: &disk.Model{}}
		s := o.site(0, func(c *Config) { c.Disk = card })
		f, other := o.publish("a", 1, stockChunks, stockBytes), o.publish("b", 1, 12, stockBytes)
		v := s.visit(1, o.place(0, 1, o.part(duty.Origin, f)))

		card.fails.Store(true)
		o.order(0, duty.Order{Record: *v.record, Active: o.part(duty.Origin, f), Pending: o.part(duty.Origin, f, other)})
		eventually(t, func() bool { return errors.Is(s.ready(t.Context()), syscall.EIO) })
		report, _, _ := s.controller.station.State()
		require.True(t, report.DiskFails)
		require.True(t, v.mustGet(f, 0))

		card.fails.Store(false)
		eventually(t, func() bool { return o.settled(0) && s.ready(t.Context()) == nil })
	})
}
