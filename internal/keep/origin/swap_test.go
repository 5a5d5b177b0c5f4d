package origin_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

// Node 1 goes away at the moment at which node 0 has given up its seal, and before it has released that node.
func TestLookupsGoOnIfAPartnerFailsWhileThePairIsEnded(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	var gone, armed atomic.Bool
	for node := range c.Configs {
		wrap := c.Configs[node].WrapHandler
		c.Configs[node].WrapHandler = func(next http.Handler) http.Handler {
			return wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				caller, _ := trust.Peer(r.TLS)
				if gone.Load() && (node == 1 || caller.Name == "origin2") {
					panic(http.ErrAbortHandler)
				}
				if node != 1 || !armed.Load() || r.URL.Path != "/peer/v1/report" {
					next.ServeHTTP(w, r)
					return
				}
				// Node 0 hears that its partner has heard the third, and never that it has been released.
				answer := httptest.NewRecorder()
				next.ServeHTTP(answer, r)
				var report admit.Report
				if wire.CBOR.Decode(answer.Result(), 1<<20, &report) != nil {
					panic(http.ErrAbortHandler)
				}
				if caller.Name == "origin1" {
					report.Links = admit.Links{Partner: "origin1", Stage: admit.Sealed}
					gone.Store(len(report.Hears) == 2)
				}
				encoded, _ := wire.CBOR.Marshal(report)
				wire.CBOR.WriteEncoded(w, encoded)
			}))
		}
	}
	c.StartAll()
	c.Isolate(2)
	c.Stop(1) // It pairs first.
	c.Start(1)
	c.AwaitReady(0, 1)
	objects := publish(c, "film", 1)
	armed.Store(true)
	c.Reconnect()
	require.Eventually(t, gone.Load, origintest.Patience, 10*time.Millisecond)
	c.Isolate(1)
	awaitProblem(c, 0, "waiting for [origin2], to end the pair")
	c.Await(func() error {
		_, err := lookUp(t.Context(), c.Authority.Bundle, c.Client(c.Authority.Bundle, 0, 2), "film")
		return err
	})
	requirePlays(t, c, "film", objects, 0, 2)
}

func TestWithItsPartnerAwayANodeGivesTheList(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := leaveInDoubt(t, "tablet/stolen", func(operator *originapi.Client) error {
			return operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: "stolen"})
		})
		tablet := c.Client(c.Authority.Bundle, 0)
		found, err := lookUp(t.Context(), c.Authority.Bundle, tablet, originapi.ListName)
		require.NoError(t, err)
		list, err := tablet.Blob(t.Context(), found.Manifest)
		require.NoError(t, err)
		require.Equal(t, found.Manifest, title.Sum(list))
	})
}
