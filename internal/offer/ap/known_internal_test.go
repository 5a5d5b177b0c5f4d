package ap

import (
	"testing"
	"time"

	"velmora.example/roadside.git/internal/base/known"
)

// Only a round trip shows that a link has failed, and a verdict can't wait for one.
func TestKnownIssueARelayIsAdmittedJustAfterTheBackhaulHasFailed(t *testing.T) {
	var admitted bool
	inVirtualTime(t, func(_ *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 1, 1000)
		s.knows(f)
		o.silent.Store(true)
		time.Sleep(time.Second)
		v := s.visit(1, nil)
		v.look(f)
		_, err := v.ask(request(f.chunk(0), true))
		admitted = err == nil
	})
	known.Bug(t, !admitted, "a relay was admitted a second after the backhaul had failed")
}
