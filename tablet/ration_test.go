package tablet

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestATabletOnCellularAloneLearnsTheRationAndPlaysOn(t *testing.T) {
	for name, c := range map[string]struct {
		ration float64
		rung   int
	}{"half": {1, 1}, "spent": {5, 2}} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				w := newWorld(t)
				mux := http.NewServeMux()
				mux.HandleFunc(originapi.PathLookup, w.lookup)
				mux.HandleFunc(originapi.PathBlobs+"{hash}", w.blob)
				mux.HandleFunc(originapi.PathChunks+"{hash}", w.blob)
				mux.Handle(fleetapi.PathOutlook, wire.Query(wire.CBOR, func(*http.Request) (fleetapi.Outlook, error) {
					return fleetapi.Outlook{Ration: c.ration}, nil
				}))
				w.origin = w.serve(w.credential(trust.RoleOrigin), mux)
				r, limit := w.rider(withCellular(w)), time.Now().Add(20*time.Second)
				// Each is a new version, of which the tablet holds nothing.
				for !slices.Equal(r.playLadder(w.ladder(3, 0.5)), []int{c.rung, c.rung, c.rung}) {
					require.False(t, time.Now().After(limit))
				}
			})
		})
	}
}
