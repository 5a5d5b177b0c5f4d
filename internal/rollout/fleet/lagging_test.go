package fleet_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// A laggingNode hears of credentials only when it is told to catch up.
type laggingNode struct {
	origin.Services
	mu      sync.Mutex
	holders []originapi.Holder
}

func (n *laggingNode) CatchUp(ctx context.Context) error {
	err := n.Services.CatchUp(ctx)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.holders = n.Services.Holders()
	return err
}

func (n *laggingNode) Holders() []originapi.Holder {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.holders
}

func TestALeaderThatLagsListsAnAcknowledgedEnrolment(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		mount := func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
			host.Services = &laggingNode{Services: host.Services}
			return fleet.Config{}.Mount(ctx, host)
		}
		r := &rig{t: t, Cluster: origintest.Start(t, 1, mount)}
		r.client = fleetapi.NewClient(r.Operator)
		r.await(func(*fleetapi.Status) bool { return true })

		r.enrolTablet("boxed")
		listed, err := r.client.Devices(t.Context(), nil)
		require.NoError(t, err)
		require.Len(t, listed.List, 1)
		require.Equal(t, "boxed", listed.List[0].Name)
	})
}
