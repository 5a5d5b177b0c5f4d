package origin_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestANodeSaysWhyItCantTakeInItsSavedList(t *testing.T) {
	t.Parallel()
	var isUnreadable atomic.Bool
	record := origin.SettingsRecord{Key: "test/settings", AgeIn: func([]byte, string) (*int, int64, error) {
		if isUnreadable.Load() {
			return nil, 0, errors.New("the settings are unreadable")
		}
		return new(12), 1, nil
	}}
	c := origintest.Start(t, 1, func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
		host.TabletSettings = origin.NewTabletSettings(record, func([]byte) (*trust.Signed, error) { return &trust.Signed{}, nil })
		return func(context.Context) error { return nil }, nil
	})
	c.Stop(0)
	_, err := origin.Salvage(t.Context(), c.Configs[0].Storage, c.Authority.Bundle)
	require.NoError(t, err)
	isUnreadable.Store(true)
	c.Start(0)
	c.Await(func() error { return stoppedFor(c, 0, "the settings are unreadable") })
	isUnreadable.Store(false)
	c.AwaitReady(0)
}
