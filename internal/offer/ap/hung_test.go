package ap

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/disk"
)

// hangWhen has a disk hang at each read for which hangs is true, until it is woken.
func hangWhen(t *testing.T, model *disk.Model, hangs func() bool) (wake func()) {
	answers := make(chan struct{})
	model.FailReads(func(string, int64, int) bool {
		if hangs() {
			<-answers
		}
		return false
	})
	wake = sync.OnceFunc(func() { close(answers) })
	t.Cleanup(wake)
	return wake
}

// awaitHang waits for a call to the disk, and makes it seem to have lasted.
func (s *site) awaitHang() {
	eventually(s.t, func() bool {
		s.health.doubts.calls.Age(lasting)
		return s.origin.report(0).ActiveMissing > 0
	})
	require.Empty(s.t, s.Offered())
	require.ErrorIs(s.t, s.ready(s.t.Context()), errHung)
}

// midSend gives a send of which a part has arrived, and whose disk hangs from then on.
func midSend(t *testing.T, o *testOrigin, within float32) (s *site, f film, rest *apapi.Delivery, wake func()) {
	model := &disk.Model{}
	var sending atomic.Bool
	s, f = o.site(0, on(model), onFirstByte(func() { sending.Store(true) })), o.publish("a", 1, 1, 300_000)
	v := s.visit(1, o.place(0, 1, o.part(duty.Origin, f)))
	wake = hangWhen(t, model, sending.Load)
	rest, err := v.ask(bidding.Request{Chunk: f.chunk(0), Within: within, Stay: within, Worth: 1})
	require.NoError(t, err)
	t.Cleanup(func() { _ = rest.Close() })
	return s, f, rest, wake
}

// endOf gives the error with which a body ends.
func endOf(t *testing.T, body io.Reader) error {
	ended := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, body)
		ended <- err
	}()
	eventually(t, func() bool { return len(ended) > 0 })
	return <-ended
}

func TestADiskThatHangsIsNotWaitedForOrOffered(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, model, f, v := stocked(o)
		wake := hangWhen(t, model, func() bool { return true })
		urgent := request(f.chunk(0), false)
		urgent.Within = 0.5
		refused := make(chan error, 1)
		go func() {
			_, _, err := v.get(urgent)
			refused <- err
		}()
		eventually(t, func() bool { return len(refused) > 0 })
		require.Error(t, <-refused)

		s.awaitHang()
		require.EqualValues(t, stockChunks*stockBytes, s.origin.report(0).ActiveMissing)
		wake()
		eventually(t, func() bool { return len(s.Offered()) == stockChunks })
	})
}

func TestASendWhoseDiskHangsIsWithdrawnByItsDeadline(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f, rest, wake := midSend(t, o, 5)
		require.ErrorAs(t, endOf(t, rest), new(apapi.Refusal))
		wake()
		s.origin.silent.Store(true)
		s.store.Delete(f.chunk(0))
		eventually(t, func() bool { return s.store.Usage().Used == 0 }) // The read that was left behind has let go.
	})
}

func TestADiskThatHangsInMidSendCountsAsGone(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f, rest, wake := midSend(t, o, 3000)
		s.awaitHang()
		require.ErrorAs(t, endOf(t, rest), new(apapi.Refusal))
		wake()
		eventually(t, func() bool { return len(s.Offered()) == len(f.chunks) })
	})
}

func TestADiskThatFailsAReadAndThenHangsCountsAsGone(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, model, f, v := stocked(o)
		s.health.retrying.Lock()
		model.FailReads(everyRead)
		_, _, err := v.get(request(f.chunk(0), false))
		requireRefusal(t, bidding.NotHeld, err)
		wake := hangWhen(t, model, func() bool { return true })
		s.health.retrying.Unlock()
		eventually(t, func() bool { // The retry has begun, and can't end.
			idle := s.health.retrying.TryLock()
			if idle {
				s.health.retrying.Unlock()
			}
			return !idle
		})
		s.awaitHang()
		wake()
		eventually(t, func() bool { return len(s.Offered()) == stockChunks })
	})
}

func TestABadSectorThatHangsBeforeItFailsCostsOneCopy(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, model, f, v := stocked(o)
		gets := s.origin.chunkGets.Load()
		release := s.origin.holdChunks()
		model.FailReads(func(_ string, off int64, _ int) bool {
			if off != 7*stockBytes {
				return false
			}
			s.health.doubts.calls.Age(hangLimit)
			s.update(func() { s.health.diskGone(time.Now(), time.Now(), errHung) }) // as watchDisk does meanwhile
			return true
		})
		for i := range int32(stockChunks) {
			_, _, _ = v.get(request(f.chunk(i), false)) // One meets the sector, unless the scrub is sooner.
		}
		eventually(t, func() bool { return s.origin.report(0).ActiveMissing == stockBytes })
		model.FailReads(nil) // Writing a bad sector replaces it.
		release()
		eventually(t, func() bool { return s.origin.settled(0) && len(s.Offered()) == stockChunks })
		require.Equal(t, gets+1, s.origin.chunkGets.Load())
	})
}

// onFirstByte has a site call then before it writes the first byte of a chunk.
func onFirstByte(then func()) func(*Config) {
	return func(c *Config) {
		c.WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if apapi.IsChunk(r) {
					w = tellingWriter{w, then}
				}
				next.ServeHTTP(w, r)
			})
		}
	}
}

type tellingWriter struct {
	http.ResponseWriter
	tell func()
}

func (w tellingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w tellingWriter) Write(p []byte) (int, error) {
	if len(p) > 0 {
		w.tell()
	}
	return w.ResponseWriter.Write(p)
}

func TestAChunkWhoseReadHangsIsRefusedLongBeforeItsDeadline(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		_, model, f, v := stocked(o)
		hangWhen(t, model, func() bool { return true })
		began := time.Now()
		_, _, err := v.get(bidding.Request{Chunk: f.chunk(0), Within: 10, Stay: 10, Worth: 1})
		require.ErrorAs(t, err, new(apapi.Refusal))
		require.Less(t, time.Since(began), apapi.Patience)
	})
}

func TestASendWhoseDiskHangsIsWithdrawnLongBeforeItsDeadline(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		_, _, rest, _ := midSend(t, o, 60)
		began := time.Now()
		require.ErrorAs(t, endOf(t, rest), new(apapi.Refusal))
		require.Less(t, time.Since(began), 4*time.Second)
	})
}

func TestADiskThatIsOnlySlowStillGivesItsChunks(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		_, model, f, v := stocked(o)
		model.FailReads(func(string, int64, int) bool {
			time.Sleep(800 * time.Millisecond) // 3 MB at under 4 MB/s. The scrub takes its turns too.
			return false
		})
		ask := bidding.Request{Chunk: f.chunk(0), Within: 10, Stay: 10, Worth: 1}
		_, _, err := v.get(ask)
		require.ErrorAs(t, err, new(apapi.Refusal), "until a read has ended, it may be hung")
		time.Sleep(time.Second)
		for range 2 {
			got, _, err := v.get(ask)
			require.NoError(t, err)
			require.Equal(t, f.chunks[0], got)
		}
	})
}

func TestASmallChunkDoesNotShowThatASlowDiskIsQuickAgain(t *testing.T) {
	var opens slowOpens
	opens.note(4_000_000, time.Second)
	opens.note(100_000, 25*time.Millisecond)
	require.True(t, opens.expected(3_000_000))
	require.False(t, opens.expected(100_000))
	opens.note(3_000_000, 25*time.Millisecond)
	require.False(t, opens.expected(4_000_000))
}
