package ap

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
)

// Sites try their links just when the origin is in trouble, so its trouble must not pass for theirs.
func TestAnOriginThatFaltersDuringATrialIsNoFaultOfTheBackhaul(t *testing.T) {
	t.Parallel()
	const firstLongEcho, firstEchoInFullPackets = 2, 3
	refuse := func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "busy", http.StatusServiceUnavailable) }
	hang := func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}
	for name, c := range map[string]struct {
		from   int32
		falter http.HandlerFunc
	}{
		"it refuses the long echo":     {firstLongEcho, refuse},
		"it refuses from full packets": {firstEchoInFullPackets, refuse},
		"it stops at the long echo":    {firstLongEcho, hang},
		"it stops at the full packets": {firstEchoInFullPackets, hang},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newOrigin(t)
			s := o.site(0)
			var echoes atomic.Int32
			faltering := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if echoes.Add(1) < c.from {
					fleetapi.Echo().ServeHTTP(w, r)
				} else {
					c.falter(w, r)
				}
			})
			node := "https://" + o.serve(trust.RoleOrigin, "origin", faltering)
			limit, known := (&packetTrial{upstream: s.upstream}).try(t.Context(), node)
			require.False(t, known, limit.Fault())
			require.GreaterOrEqual(t, echoes.Load(), c.from)
		})
	}
}
