package origin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/peer"
)

func TestANodeThatOnlyServesTakesNoSingleVotersWordForTheTime(t *testing.T) {
	group := peer.NewGroup([]string{"a:1", "b:1", "c:1"}, 1, nil)
	group.Self = peer.Peer{Name: "server"}
	clock, now := newMajorityClock(group), time.Now()
	clock.readings[group.All[0]] = clockReading{theirs: now.Add(2 * time.Hour), taken: now}
	require.WithinDuration(t, now, clock.read().earliest, time.Hour)
}
