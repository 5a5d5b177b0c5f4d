package ap

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/withheld"
)

// purge returns once the sites have had a heartbeat's answer with it.
func (o *testOrigin) purge(f film) {
	o.withholds().Set(withheld.Purged(f.id, 1))
	o.terms.Store(&originapi.PassTerms{Now: time.Now().Unix(), Purged: time.Now().Unix(), Era: 1})
	time.Sleep(2 * duty.HeartbeatSeconds * time.Second)
}

func TestASiteThatHasHeardOfAPurgeHonoursNoPassWithoutTheOrigin(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f, kept := o.site(0), o.publish("a", 1, 2, 1000), o.publish("b", 1, 2, 1000)
		o.place(0, 1, o.part(duty.Origin, f, kept))
		pass, keptPass := o.pass(time.Now(), f.id), o.pass(time.Now(), kept.id)
		cleared := s.visitWith(f, pass)
		cleared.mustGet(f, 0)
		o.purge(f)
		cleared.mustBeRefused(f) // The origin still says yes, as a node that is behind would.

		o.refusal.Store(http.StatusServiceUnavailable)
		for range 2 {
			s.visitWith(f, pass).mustBeRefused(f)
			s.visitWith(f, o.pass(time.Now().Add(time.Minute), f.id)).mustBeRefused(f)
			s.visitWith(kept, keptPass).mustGet(kept, 0)
			s.stop()
			s.start()
		}
	})
}

func TestAVersionThatARestoreBroughtBackIsGivenOnlyByTheNewErasPasses(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		o.purge(f)
		o.refusal.Store(http.StatusServiceUnavailable)
		passOf := func(era uint32) originapi.Pass {
			pass, err := originapi.Lookup{State: originapi.Live, At: time.Now().Unix(), Tracks: []chunk.TrackID{f.id}, Era: era}.Sign(o.authority)
			require.NoError(t, err)
			return pass
		}
		s.visitWith(f, passOf(1)).mustBeRefused(f)
		s.visitWith(f, passOf(2)).mustGet(f, 0)
	})
}

func TestASiteWhoseListIsDamagedHonoursNoPassUntilItHasItAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		o.refusal.Store(http.StatusServiceUnavailable)
		s.stop()
		for _, name := range []string{"withheld", "withheld.copy"} {
			require.NoError(t, os.WriteFile(filepath.Join(s.cfg.Dir, name), []byte("damage"), 0o600))
		}
		s.start()
		_, err := s.visit(1, nil).Hello(t.Context(), apapi.Hello{Tablet: 1, Pass: o.pass(time.Now(), f.id), Looks: []bidding.Look{{Track: f.id}}})
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))
		_ = s.visit(1, nil).Return(t.Context(), originapi.Return{Parts: o.withholds().After(withheld.Version{})}) // It may be refused.
		require.True(t, s.list.IsLost(), "a passing tablet may be far behind")
		s.forwarder.guard.OpenCatalogue.Store(true) // No credential is checked then.
		s.visitWith(f, o.pass(time.Now(), f.id)).mustBeRefused(f)
		s.forwarder.guard.OpenCatalogue.Store(false)

		o.refusal.Store(0)
		s.tell(t, o, time.Now(), time.Time{})
		o.refusal.Store(http.StatusServiceUnavailable)
		s.stop()
		s.start()
		s.visitWith(f, o.pass(time.Now(), f.id)).mustGet(f, 0)
	})
}

func TestASiteHonoursNoPassForALostVersionOfAPurgedTitle(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := filledAhead(o)
		o.purge(film{id: withheld.Marks("a", nil)[0]})
		o.silent.Store(true)
		pass, err := originapi.Lookup{Name: "a", State: originapi.Live, At: time.Now().Unix() - 60, Tracks: []chunk.TrackID{f.id}, Era: 1}.Sign(o.authority)
		require.NoError(t, err)
		s.visitWith(f, pass).mustBeRefused(f)
	})
}

func TestASiteThatHasPassedOnWordOfAPurgeHonoursNoPassForIt(t *testing.T) {
	withdrawnAndPurged := originapi.Lookup{Name: "a", State: originapi.Unknown, Version: 1}
	replacedAndPurged := originapi.Lookup{Name: "a", State: originapi.Live, Version: 2, Oldest: 2}
	ofAnotherTitle := originapi.Lookup{Name: "b", State: originapi.Live, Version: 1}
	for _, word := range []originapi.Lookup{withdrawnAndPurged, replacedAndPurged, ofAnotherTitle} {
		inVirtualTime(t, func(t *testing.T, o *testOrigin) {
			s, f, kept := o.site(0), o.publish("a", 1, 2, 1000), o.publish("a", 2, 2, 1000)
			o.place(0, 1, o.part(duty.Origin, f, kept))
			o.isBehind.Store(true) // Its stream's node is cut off, and says yes throughout.
			pass := o.pass(time.Now(), f.id)
			cleared := s.visitWith(f, pass)
			cleared.mustGet(f, 0)
			o.withholds().Purge(f.id)
			word.List = o.withholds().Version()
			o.live.Store(&word)
			_, err := s.visit(9, nil).Lookup(t.Context(), word.Name, "nonce")
			require.NoError(t, err)

			cleared.mustBeRefused(f)
			s.visitWith(f, pass).mustBeRefused(f)
			s.visitWith(kept, o.pass(time.Now(), kept.id)).mustGet(kept, 0)
		})
	}
}

func TestPurgedChunksOfItsShareDoNotHoldUpASitesRefill(t *testing.T) {
	for name, feed := range map[string]int32{"from a peer": 1, "from the origin": duty.Origin} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T, o *testOrigin) {
				films := []film{o.publish("a", 1, 60, 1000), o.publish("b", 1, 60, 1000)}
				slices.SortFunc(films, func(a, b film) int { return cmp.Compare(a.id, b.id) }) // the order of filling
				purged, live := films[0], films[1]
				o.site(1)
				o.place(1, 1, o.part(duty.Origin, live))
				o.with(func() { delete(o.tracks, fmt.Sprint(uint64(purged.id))) })

				s, share := o.site(0), o.part(feed, films...)
				o.order(0, duty.Order{Record: *o.record(1, share), Active: share})
				time.Sleep(2 * duty.HeartbeatSeconds * time.Second)
				require.EqualValues(t, len(live.chunks)*1000, s.received(feed))
				require.True(t, o.report(0).Denied)

				o.list(&purged.manifest.Tracks[0]) // as a restore does
				eventually(t, func() bool { return o.settled(0) })
			})
		})
	}
}
