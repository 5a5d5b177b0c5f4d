package ap

import (
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/disk"
	"velmora.example/roadside.git/internal/offer/store"
)

func on(model *disk.Model) func(*Config) { return func(c *Config) { c.Disk = model } }

func TestFillsComeFromAPeerThatHasThem(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		f := o.publish("a", 1, 30, 20_000)
		o.site(1)
		o.place(1, 1, o.part(duty.Origin, f))
		s := o.site(0)
		record := o.place(0, 1, o.part(1, f))
		require.GreaterOrEqual(t, s.received(1), int64(27*20_000))
		s.visit(1, record).mustGet(f, 29)
	})
}

// fillBeside fills an access point whose only peer answers as given, and counts the peer's requests for chunks.
func fillBeside(o *testOrigin, peer http.HandlerFunc) int64 {
	f := o.publish("a", 1, 8, 5000)
	var asked atomic.Int64
	o.announce(1, o.serve(trust.RoleAP, "1", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != apapi.PathPeerDialMe {
			asked.Add(1)
		}
		peer(w, r)
	})))
	v := o.site(0).visit(1, nil)
	v.record = o.place(0, 1, o.part(1, f))
	for i := range int32(8) {
		v.mustGet(f, i)
	}
	return asked.Load()
}

func TestStolenCredentialGetsNoWrongBytesStored(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		asked := fillBeside(o, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(5000))
			_, _ = w.Write(make([]byte, 5000))
		})
		require.Positive(t, asked)
		require.LessOrEqual(t, asked, int64(duty.MostFills), "it is not asked again")
	})
}

func TestDeadPeerThatIsStillAdvertisedIsLeftAlone(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		asked := fillBeside(o, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
		require.Positive(t, asked)
		require.Less(t, asked, int64(3*duty.MostFills))
	})
}

func TestPeerThatTricklesIsLeftForAnotherSource(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		asked := fillBeside(o, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(5000))
			for pause.For(r.Context(), 100*time.Millisecond) {
				_, _ = w.Write([]byte{0})
				_ = http.NewResponseController(w).Flush()
			}
		})
		require.Positive(t, asked)
		require.LessOrEqual(t, asked, int64(duty.MostFills), "it is not asked again")
	})
}

func TestFlippedBitIsRefusedWithdrawnAndFilledAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		model := &disk.Model{}
		s, f := o.site(0, on(model)), o.publish("a", 1, 10, 100_000)
		v := s.visit(1, o.place(0, 1, o.part(duty.Origin, f)))
		release := o.holdChunks()
		damaged, err := store.Corrupt(model, 4, rand.New(rand.NewPCG(1, 1)))
		require.NoError(t, err)
		b, _, err := v.get(request(damaged[0], false))
		requireRefusal(t, bidding.NotHeld, err)
		require.Empty(t, b)
		_, offer := v.look(f)
		require.False(t, offer.Placed.Has(damaged[0].Index))
		eventually(t, func() bool { return o.report(0).ActiveMissing == 400_000 }) // Scrubbing finds the others.

		release()
		eventually(t, func() bool { return o.settled(0) })
		for _, id := range damaged {
			v.mustGet(f, id.Index)
		}
	})
}

func TestFullDiskKeepsServingAndRecoversWithoutARestart(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		model := &disk.Model{}
		s, a, b := o.site(0, on(model)), o.publish("a", 1, 4, 8192), o.publish("b", 1, 4, 8192)
		active, pending := o.part(duty.Origin, a), o.part(duty.Origin, b)
		v := s.visit(1, o.place(0, 1, active))
		model.Limit(0)
		o.order(0, duty.Order{Record: *v.record, Active: active, Pending: pending})
		eventually(t, func() bool { return o.chunkGets.Load() > 4+duty.MostFills && o.report(0).Pending == pending.Digest })
		require.Equal(t, int64(4*8192), o.report(0).PendingMissing)
		v.mustGet(a, 0)

		model.Limit(1e6)
		eventually(t, func() bool { return o.settled(0) })
	})
}

func TestWipedDiskHasANewIncarnationAndIsRefilled(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 4, 1000)
		record := o.place(0, 1, o.part(duty.Origin, f))
		before := o.report(0).Incarnation
		s.stop()
		require.NoError(t, os.RemoveAll(s.config.Dir))
		s.start()
		eventually(t, func() bool { return o.report(0).Incarnation != before && o.settled(0) })
		s.visit(1, record).mustGet(f, 3)
	})
}

// The disk stops at its n-th call while one placement replaces another. Whatever a power cut then
// leaves must offer one placement whole, no older than any reported, and hold what was reported ready.
func TestPowerCutAtEveryStepOfARollout(t *testing.T) {
	for n, reached := 1, true; reached; n++ {
		inVirtualTime(t, func(t *testing.T, o *testOrigin) {
			model := &disk.Model{}
			s, films := o.site(0, on(model)), []film{o.publish("a", 1, 3, 5000), o.publish("b", 1, 3, 5000)}
			active, pending := o.part(duty.Origin, films[0]), o.part(duty.Origin, films[1])
			first := o.place(0, 1, active)
			last := model.Calls() + n
			model.Fail(n, math.MaxInt32)
			cut := func() bool { return model.Calls() >= last }
			o.order(0, duty.Order{Record: *first, Active: active, Pending: pending})
			eventually(t, func() bool { return cut() || o.settled(0) })
			ready := o.settled(0)
			if ready {
				o.order(0, duty.Order{Record: *o.record(2, pending), Active: pending})
				eventually(t, func() bool { return cut() || o.settled(0) && s.store.Usage().Used == 15_000 })
			}
			reached = cut()
			s.stop()
			for seed := range uint64(3) {
				s.config.Disk = model.Crash(rand.New(rand.NewPCG(seed, uint64(n))))
				requireOnePlacement(t, s.config, films, s.Number(), ready)
			}
			if !reached {
				require.Greater(t, n, 12)
			}
		})
	}
}

func requireOnePlacement(t *testing.T, cfg Config, films []film, served placement.Number, ready bool) {
	damaged, err := store.Audit(cfg.Disk)
	require.NoError(t, err)
	d, err := New(cfg)
	require.NoError(t, err)
	defer func() { require.NoError(t, d.close()) }()
	require.Zero(t, damaged)
	require.False(t, d.Number().Less(served))
	f := films[d.Number().Serial-1]
	require.Equal(t, []chunk.ID{f.chunk(0), f.chunk(1), f.chunk(2)}, d.Offered())
	for i := range int32(3) {
		require.True(t, !ready || d.store.Verify(films[1].chunk(i)) == nil)
	}
}
