package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

func TestOnlyAClockThatLosesTimeIsOutOfStep(t *testing.T) {
	for name, c := range map[string]struct {
		ours, theirs time.Duration
		life         string
		inStep       bool
	}{
		"a paused process":         {ours: time.Hour, theirs: time.Hour, life: "first", inStep: true},
		"a day's drift":            {ours: 24 * time.Hour, theirs: 24*time.Hour - time.Minute, life: "first", inStep: true},
		"a restart":                {ours: time.Hour, theirs: -time.Hour, life: "second", inStep: true},
		"a restored snapshot":      {ours: 10 * time.Second, theirs: 5 * time.Second, life: "first"},
		"this node's own":          {ours: time.Second, theirs: time.Minute, life: "first"},
		"one from before they met": {ours: time.Second, theirs: -time.Minute, life: "first"},
	} {
		now := Clocks{Uptime: time.Minute}
		watch := newClockWatch(func() Clocks { return now })
		require.False(t, watch.inStep("peer"), name)
		watch.hear(admit.Report{Name: "peer", Life: "first", Uptime: time.Hour}, now.Uptime)
		require.True(t, watch.inStep("peer"), name)
		now.Uptime += c.ours
		for range 2 {
			watch.hear(admit.Report{Name: "peer", Life: c.life, Uptime: time.Hour + c.theirs}, now.Uptime)
			require.Equal(t, c.inStep, watch.inStep("peer"), name)
		}
	}
}
