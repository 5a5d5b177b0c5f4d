package tablet

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
)

func TestAViewStartsInTimeWhateverItsAccessPointLeavesUnanswered(t *testing.T) {
	hang := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	for name, a := range map[string]*fakeAP{
		"the hello":    {routes: map[string]http.Handler{"POST " + apapi.PathHello: hang}},
		"the look-up":  {lookup: hang},
		"the manifest": {blob: hang},
		"the manifest that it asked for": {manifest: func(r *http.Request, _ apapi.SignedManifest) (bool, error) {
			hang(nil, r)
			return false, nil
		}},
		"the verdict":        {send: func(w http.ResponseWriter, r *http.Request, _ apapi.Ask, _ []byte) { hang(w, r) }},
		"an admitted chunk":  {send: sendThenHang(0, false)},
		"the end of a chunk": {send: sendThenHang(chunkBytes/10, false)},
	} {
		t.Run(name, func(t *testing.T) {
			inVirtualTime(t, func(t *testing.T) {
				const mostTries = 12 // A busy machine only adds to the time, so the quickest counts.
				w := newWorld(t)
				film, allowed := w.film(1, 4), seconds(DefaultPhysics().StartupS)
				w.ap(a)
				took := longEnough
				for try := 0; try < mostTries && took > allowed; try++ {
					r := w.rider(withCellular(w)).goTo(a)
					began := time.Now()
					r.play(r.watch(0), film, 0, 1)
					took = time.Since(began)
					r.halt()
				}
				require.LessOrEqual(t, took, allowed)
			})
		})
	}
}
