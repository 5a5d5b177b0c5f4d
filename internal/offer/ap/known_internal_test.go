package ap

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/neighbour"
)

// There a sound link may be as silent, for all the time that a verdict has.
func TestKnownIssueARelayIsAdmittedJustAfterALongBackhaulHasFailed(t *testing.T) {
	var err error
	inVirtualTime(t, func(_ *testing.T, o *testOrigin) {
		s := o.site(0)
		s.backhaul.path.connected(0.4, true)
		_, err = askJustAfterFailure(o, s)
	})
	known.Bug(t, err != nil, "a relay was admitted a second after the backhaul had failed")
}

// Until then a backhaul that has just failed looks like a sound one.
func TestKnownIssueAnIdleSitesVerdictOnARelayWaitsForItsSource(t *testing.T) {
	const lag = 300 * time.Millisecond
	var took time.Duration
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 1, 1000)
		s.knows(f)
		v := s.visitWith(f, o.pass(time.Now(), f.id))
		o.lag.Store(int64(lag))
		time.Sleep(time.Second)
		asked := time.Now()
		_, err := v.ask(request(f.chunk(0), true))
		require.NoError(t, err)
		took = time.Since(asked)
	})
	known.Bug(t, took < lag, "the verdict took %v", took)
}

func TestKnownIssueAPullThatCrawlsOnAnIdleLongPathKeepsItsConnection(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0, func(c *Config) { c.Links.BackhaulRate = configured }), o.publish("a", 1, 1, 2_000_000)
		s.knows(f)
		s.backhaul.path.connected(0.25, true)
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
		require.EqualValues(t, len(got), s.received(duty.Origin), "nothing came twice")
		known.Bug(t, time.Since(began) < 5*time.Second, "it took %v, and a new connection would take 1", time.Since(began))
	})
}

func TestKnownIssueAnUplinkThatSlowsDownIsNoticedLate(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		took := followsUplink(t, o, neighbour.UsualUplink/4)
		known.Bug(t, took < 10*time.Second, "for %v, uploads would have had four times the link's rate", took)
	})
}
