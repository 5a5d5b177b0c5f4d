package ap

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestAPausedOriginNodeKeepsNoPurgeFromASiteThatStarts(t *testing.T) {
	for place := range 2 {
		inVirtualTime(t, func(t *testing.T, o *testOrigin) {
			s, f := filledAhead(o)
			pass := o.pass(time.Now(), f.id)
			s.stop()
			o.purge(f)
			paused := o.serve(trust.RoleOrigin, "origin2", http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
			access := wire.Query(wire.CBOR, func(*http.Request) (fleetapi.News, error) {
				return fleetapi.News{Passes: o.terms.Load(), Purges: []originapi.Purge{{Track: f.id, Era: 1}}}, nil
			})
			mux := http.NewServeMux()
			mux.Handle(fleetapi.PathAccess, access)
			s.config.Origins = slices.Insert([]string{o.serve(trust.RoleOrigin, "origin3", mux)}, place, paused)
			s.start()
			time.Sleep(250 * time.Millisecond)
			s.visitWith(f, pass).mustBeRefused(f)
		})
	}
}
