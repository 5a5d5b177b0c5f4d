package origin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// leader gives the node whose etcd leads.
func (s *stocked) leader(t *testing.T, running ...int) (leader int) {
	require.Eventually(t, func() bool {
		for _, leader = range running {
			status, err := s.hosts[leader].Load().Etcd.Status(t.Context(), "")
			if err == nil && status.Leader == status.Header.MemberId {
				return true
			}
		}
		return false
	}, origintest.Patience, 10*time.Millisecond)
	return leader
}

// A node that is far behind is sent the leader's database file, so one flipped bit could reach a majority.
func TestDamageIsNotPassedOnToANodeThatFellFarBehind(t *testing.T) {
	t.Parallel()
	for name, target := range map[string]aim{"a title's table": titleKey, "a mounted part's value": mountedValue} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startStocked(t, 3)
			s.Isolate(2)
			s.AwaitReady(0, 1)
			s.outrunLog(t)
			leader := s.leader(t, 0, 1)
			// Once a further write is stored, no record moves, and none is read from memory.
			_, err := s.hosts[leader].Load().Etcd.Put(t.Context(), "fleet/followed/last", "the last write")
			require.NoError(t, err)
			awaitStored(s.Cluster, leader, aim{files: databaseFile, text: "the last write"})
			want := s.records(t, leader)
			target.flip(t, s.Configs[leader].Dir)
			s.Reconnect()
			s.requireMended(t, want)
		})
	}
}
