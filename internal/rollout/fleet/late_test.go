package fleet_test

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/atlas"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario"
)

func TestNoCommandThatFirstArrivesLateUndoesAChangeSince(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx, city := newOrigin(t, 1, fleet.Config{}), t.Context(), townPlan(t)
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "spare"}, {Name: "other"}}))
		r.hold(true)
		earlier, err := r.Operator.Marked(ctx)
		require.NoError(t, err)
		late := time.After(2100 * time.Millisecond)

		r.hold(false)
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "spare", Lon: 2}}))
		require.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "short", Views: 9}}))
		_, err = r.client.SetLines(ctx, []fleetapi.Line{{Line: atlas.Line{Name: "7"}, Polyline: "??_ibE_ibE"}})
		require.NoError(t, err)
		_, err = r.client.CorrectCellular(ctx, fleetapi.CellularCount{Bytes: 7e9})
		require.NoError(t, err)
		require.NoError(t, r.Operator.SetLease(ctx, originapi.LeaseTerm{}))
		require.NoError(t, r.Operator.Command(ctx, fleetapi.PathAllowance, fleetapi.Allowance{Bytes: 2e12}, nil))
		require.NoError(t, r.Operator.Command(ctx, fleetapi.PathSettings, []fleetapi.Setting{{Name: "age-limit", Value: "16"}}, nil))
		r.credential("spare")
		_, err = r.Operator.Tokens(ctx, trust.RoleTablet, []string{"bus"})
		require.NoError(t, err)
		_, err = r.client.Announce(ctx, fleetapi.Event{Kind: scenario.Closed, From: time.Now(), To: time.Now().Add(time.Hour), Sites: []string{"spare"}})
		require.NoError(t, err)
		require.NoError(t, r.client.SetAllowance(ctx, 5e9))
		<-late

		for _, route := range operatorRoutes(city) {
			// A title's commands name its count of changes, and these others undo no command. Only a restore outdates a vouch
			// or a reopen, as in TestAWordOnOneRestoreThatArrivesAfterTheNextIsRefused.
			undoesNothing := slices.Contains([]string{originapi.PathSweep, originapi.PathReopen, originapi.PathVouch, originapi.PathForgetBackup},
				strings.TrimPrefix(route.pattern, "POST "))
			if route.changes && !strings.Contains(route.pattern, originapi.PathTitle) && !undoesNothing {
				_, err := route.call(earlier, r.Operator)
				assert.Equal(t, http.StatusPreconditionFailed, wire.Status(err), "%s: %v", route.pattern, err)
			}
		}
		require.NoError(t, r.client.Retire(earlier, []string{"other"}), "nobody has changed that one")
		require.NoError(t, r.client.Hold(earlier, fleetapi.Hold{}), "it agrees with the change")
	})
}

func TestAnotherSitesPageGivesNoCommand(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		r.hold(true)
		header := http.Header{"Sec-Fetch-Site": {"cross-site"}, "Content-Type": {"text/plain"}}
		_, err := r.send(r.Operator, originapi.Request{Method: http.MethodPost, Path: fleetapi.PathHold, Header: header, Body: net.Buffers{[]byte(`{"held":false}`)}})
		require.Equal(t, http.StatusForbidden, wire.Status(err))
	})
}

// slowBlobs takes a while over each blob.
type slowBlobs struct {
	origin.Services
	wait time.Duration
}

func (s slowBlobs) PutBlob(ctx context.Context, data []byte) (title.Hash, error) {
	time.Sleep(s.wait)
	return s.Services.PutBlob(ctx, data)
}

func TestALeaderThatIsAtWorkIsNotTakenForSilent(t *testing.T) {
	t.Parallel()
	const wait = 4 * time.Second
	r := &rig{t: t, Cluster: origintest.Start(t, 3, func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
		host.Services = slowBlobs{host.Services, wait + time.Second}
		return fleet.Config{}.Mount(ctx, host)
	})}
	r.client = fleetapi.NewClient(r.Operator)
	status := r.await(func(s *fleetapi.Status) bool { return leaderOf(s) >= 0 })
	follower := (leaderOf(&status) + 1) % 3
	var givenUp atomic.Int32
	client := originapi.New([]string{r.Addresses[follower], r.Addresses[follower]}, r.Credential(trust.RoleOperator, "ana"), originapi.Options{
		Patience: origintest.Patience,
		WrapTransport: func(next http.RoundTripper) http.RoundTripper {
			return roundTripper(func(request *http.Request) (*http.Response, error) {
				answer, err := next.RoundTrip(request)
				if err != nil {
					givenUp.Add(1)
				}
				return answer, err
			})
		},
	})
	defer client.Close()
	_, err := r.send(client, originapi.Request{
		Method: http.MethodPost, Path: fleetapi.PathForecasts, Lengthy: true,
		Body: net.Buffers{[]byte(`[{"title":"film","views":1}]`)}, Wait: wait,
	})
	require.NoError(t, err)
	require.Zero(t, givenUp.Load())
}
