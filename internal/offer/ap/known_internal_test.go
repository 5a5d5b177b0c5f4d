package ap

import (
	"testing"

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
