package fleet_test

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// pastLeeway is longer than the time for which commands count as given at once.
const pastLeeway = 2100 * time.Millisecond

func TestSitesThatWereReadAreNotWrittenOverAChangeSince(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "north"}}))
		sinceReading, known, err := r.client.APsToChange(ctx)
		require.NoError(t, err)
		require.NoError(t, r.client.Retire(ctx, []string{"north"}))
		err = r.client.Register(sinceReading, []fleetapi.Site{known[0].Site})
		require.Equal(t, http.StatusPreconditionFailed, wire.Status(err))
	})
}

func TestALateForecastInAnotherSpellingUndoesNothing(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
		earlier, err := r.client.Marked(ctx)
		require.NoError(t, err)
		require.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "Caf\u00e9", Views: 9}}))
		time.Sleep(pastLeeway)
		err = r.client.SetForecasts(earlier, []fleetapi.Forecast{{Title: "Cafe\u0301", Views: 2}})
		require.Equal(t, http.StatusPreconditionFailed, wire.Status(err))
	})
}

// watchedBlobs calls a function before it stores a blob.
type watchedBlobs struct {
	origin.Services
	before func()
}

func (w watchedBlobs) PutBlob(ctx context.Context, data []byte) (title.Hash, error) {
	w.before()
	return w.Services.PutBlob(ctx, data)
}

func TestAReleaseThatIsRolledOutIsAcknowledgedAndLeavesTheNextHold(t *testing.T) {
	for _, planning := range []time.Duration{0, pastLeeway} {
		t.Run(planning.String(), func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				holdWhileAReleaseIsPlanned(t, planning)
			})
		})
	}
}

func holdWhileAReleaseIsPlanned(t *testing.T, planning time.Duration) {
	r, ctx := newTown(t, 1, fleet.Config{}), t.Context()
	r.hold(true)
	var armed atomic.Bool
	holdAgain := func() {
		if armed.Swap(false) {
			assert.NoError(t, r.client.Hold(ctx, fleetapi.Hold{Held: true}))
			time.Sleep(planning)
		}
	}
	r.Stop(0)
	r.Configs[0].Mount = func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
		host.Services = watchedBlobs{host.Services, holdAgain}
		return fleet.Config{History: r.record}.Mount(ctx, host)
	}
	r.Start(0)
	r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == len(r.sites) })
	r.publish("late", 99)
	r.settle()

	armed.Store(true)
	require.NoError(t, r.client.Hold(ctx, fleetapi.Hold{DeadlineSeconds: 600}))
	status := r.settle()
	require.Zero(t, status.Unplaced)
	require.True(t, status.Held)
	lastLogged := func() (hold fleetapi.Hold) {
		require.NoError(t, r.Operator.Audit(ctx, time.Time{}, func(entry originapi.Action) error {
			if entry.What != "hold" {
				return nil
			}
			require.Empty(t, entry.Problem)
			hold = fleetapi.Hold{}
			return json.Unmarshal([]byte(entry.Detail), &hold)
		}))
		return hold
	}
	require.True(t, lastLogged().Held)

	require.NoError(t, r.client.Hold(ctx, fleetapi.Hold{DeadlineSeconds: 600}))
	require.False(t, r.settle().Held)
	require.False(t, lastLogged().Held)
}
