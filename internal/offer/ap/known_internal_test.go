package ap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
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
