package ap

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/serve"
)

const longTrip = 0.25

func TestAPullThatCrawlsOnAnIdleLongPathGoesOnOverANewConnection(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0, func(c *Config) { c.Links.BackhaulRate = configured }), o.publish("a", 1, 1, 2_000_000)
		s.knows(f)
		s.backhaul.path.connected(longTrip, true)
		o.with(func() {
			o.fault = func(w http.ResponseWriter, r *http.Request, b []byte) {
				o.with(func() { o.fault = nil })
				for piece := range slices.Chunk(b, 10_000) {
					_, _ = w.Write(piece)
					pause.For(r.Context(), 50*time.Millisecond)
				}
			}
		})
		began := time.Now()
		got, _, err := s.visit(1, nil).get(request(f.chunk(0), true))
		require.NoError(t, err)
		require.Equal(t, f.chunks[0], got)
		require.Less(t, time.Since(began), 5*time.Second, "the first connection would take 10")
		require.EqualValues(t, len(got), s.received(duty.Origin), "nothing came twice")
	})
}

// fillLeg is past its slow start.
func fillLeg(t *testing.T) (*longLeg, *backhaul) {
	b := newBackhaul(configured, nil)
	b.path.connected(longTrip, true)
	l := &longLeg{trip: longTrip, leg: &leg{
		download: &download{from: duty.Origin}, downloader: &downloader{core: &core{backhaul: b}},
		source: new(source), intake: &intake{ctx: t.Context(), bulk: true},
	}}
	l.begin()
	return l, b
}

func TestOnlyLossesThatLastShowALongPathsLimit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, b := fillLeg(t)
		stints := func(count int, lost bool) {
			const length = stintTrips * longTrip
			for range count {
				time.Sleep(seconds(length))
				b.path.see(sighting{trip: longTrip, lost: lost})
				l.measure(serve.Usage{Allowed: configured * length, Moved: configured * length / 4}, configured)
			}
		}
		for range 10 {
			stints(2, true)
			stints(2, false)
		}
		require.InDelta(t, configured, b.rate(), 1)
		stints(40, true)
		require.Less(t, b.rate(), 0.7*configured)
	})
}

func TestAPullGivesWayOnAFullLongPathOnlyIfThatIsContested(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, b := fillLeg(t)
		b.contested.Store(true)
		require.True(t, l.free(), "the link has room")
		b.path.see(sighting{trip: 2 * longTrip})
		require.False(t, l.free())
		b.contested.Store(false)
		require.True(t, l.free())
	})
}
