package rollout_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

func TestACommandWaitsForANewLeaderToHearTheFleet(t *testing.T) {
	const began = 100
	s, _ := prepared(t, 10)
	l := newLeader(s)
	l.Step(began)
	_, err := l.Command(began, rollout.Command{})
	require.ErrorIs(t, err, rollout.ErrBusy)

	_, err = l.Command(began+rollout.SilentSeconds, rollout.Command{})
	require.EqualError(t, err, "most access points are out of reach")
}
