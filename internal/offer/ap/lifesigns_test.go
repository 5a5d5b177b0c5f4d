package ap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/model/bidding"
)

// askJustAfterFailure asks an idle site for a relay, a second after its backhaul has failed.
func askJustAfterFailure(o *testOrigin, s *site) (took time.Duration, err error) {
	f := o.publish("a", 1, 1, 1000)
	s.knows(f)
	o.silent.Store(true)
	time.Sleep(time.Second)
	v := s.visit(1, nil)
	v.look(f)
	began := time.Now()
	_, err = v.ask(request(f.chunk(0), true))
	return time.Since(began), err
}

func TestARelayIsRefusedJustAfterTheBackhaulHasFailed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		took, err := askJustAfterFailure(o, o.site(0))
		requireRefusal(t, bidding.BackhaulBusy, err)
		require.Less(t, took, apapi.Patience)
	})
}
