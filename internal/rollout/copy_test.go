package rollout_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/rollout"
)

func TestACopyIsReadWhileTheLeaderGoesOn(t *testing.T) {
	const aps = 20
	s, ready := prepared(t, aps)
	l, d := newLeader(s), newDesk(s)
	hear := func(now float64, heard int32) {
		for ap := range heard {
			d.Report(now, ap, ready)
		}
		exchange(now, d, l)
		l.Step(now)
	}
	hear(100, aps/2)
	copied, before := l.Copy(), l.Status(100)
	read := make(chan rollout.Status)
	go func() { read <- copied.Status(100) }()
	hear(101, aps)
	require.Equal(t, before, <-read)
	require.Equal(t, aps/2, copied.Status(100).Rollout.Ready)
	require.Equal(t, aps, l.Status(101).Rollout.Ready)
}
