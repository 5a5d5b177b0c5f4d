package plan_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/plan"
)

func TestAPlanEndsWhenItMayNotProceed(t *testing.T) {
	t.Parallel()
	first, released := crowdedTown(t, 1)
	in, stop := *released, errors.New("stop")
	in.Proceed = func() error { return stop }
	_, err := plan.Replan(&in, plan.Fleet{Active: first}, plan.Change{})
	require.ErrorIs(t, err, stop)
}
