package ap

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

// A slowDisk runs a hook, if it has one, before each sync.
type slowDisk struct {
	disk.Model
	beforeSync atomic.Pointer[func()]
}

type slowFile struct {
	disk.File
	disk *slowDisk
}

func (d *slowDisk) Open(name string) (disk.File, error) {
	file, err := d.Model.Open(name)
	return slowFile{file, d}, err
}

func (f slowFile) Sync() error {
	if hook := f.disk.beforeSync.Load(); hook != nil {
		(*hook)()
	}
	return f.File.Sync()
}

// spareAgrees reports whether the scheduler lists just what the store has as spare.
func (s *site) spareAgrees() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.puller.pulls) == 0 && s.scheduler.SpareBytes() == s.store.Usage().Spare
}

func TestChunksThatAreRelayedWhileTheirCopiesAreDeletedCanStillBeEvicted(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		const chunks = 12
		slow, dice := &slowDisk{}, rand.New(rand.NewPCG(1, 1))
		s := o.site(0, func(c *Config) { c.Disk = slow })
		v, old := s.visit(1, nil), o.publish("a", 1, chunks, 1000)
		o.place(0, 1, o.part(duty.Origin, old))
		for round := uint64(2); round < 7; round++ {
			s.knows(old)
			syncing, resume := make(chan struct{}), make(chan struct{})
			release := sync.OnceFunc(func() { close(resume) })
			t.Cleanup(release)
			gone, begun := old.chunk(0), sync.OnceFunc(func() { close(syncing) })
			slow.beforeSync.Store(new(func() {
				if s.store.Kind(gone) != store.Copy {
					begun()
					<-resume
				}
			}))
			next := o.publish("a", round, chunks, 1000)
			part := o.part(duty.Origin, next)
			o.order(0, duty.Order{Record: *o.record(round, part), Active: part})
			<-syncing
			for _, i := range dice.Perm(chunks)[:1+dice.IntN(chunks)] {
				b, _, err := v.get(request(old.chunk(int32(i)), true))
				require.NoError(t, err)
				require.Equal(t, old.chunks[i], b)
			}
			slow.beforeSync.Store(nil)
			release()
			eventually(t, func() bool { return o.settled(0) })
			eventually(t, s.spareAgrees)
			old = next
		}
		require.Positive(t, s.store.Usage().Spare)
	})
}

func TestASiteAnswersAtOnceWhileItPrefetchesAHotTitle(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		const chunks = 40
		s, hit := o.site(0), o.publish("hit", 1, chunks, 4096)
		o.place(0, 1, o.part(duty.Origin, o.publish("forecast", 1, chunks, 4096)))
		v, began := s.visit(1, nil), time.Now()
		for hellos, spare := 0, 0; spare < chunks; hellos++ {
			require.Less(t, time.Since(began), time.Minute, "it has %d spare chunks", spare)
			if hellos == 100 {
				s.controller.station.SetHot([]demand.Hot{{Track: hit.id, Share: 1}})
			}
			asked := time.Now()
			welcome, err := v.Hello(t.Context(), apapi.Hello{Tablet: 1, Looks: []bidding.Look{{Track: hit.id, Stay: 10}}})
			require.NoError(t, err)
			require.Less(t, time.Since(asked), apapi.Patience)
			spare = welcome.Offers[0].Spare.Len()
			time.Sleep(10 * time.Millisecond)
		}
		for i := range int32(chunks) { // The tablet has shown no pass.
			require.False(t, v.mustGet(hit, i))
		}
	})
}
