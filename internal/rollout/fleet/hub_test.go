package fleet

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/rollout"
)

func TestAStreamThatQueuesForItsOrderStillAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newHub(&node{mirror: newMirror(nil)}, rollout.NewDesk(1, nil))
		o.desk.Set(&rollout.Snapshot{State: &rollout.State{Seq: duty.Seq{Era: 1}}})
		o.desk.Report(0, 0, duty.Report{})
		for o.ordering.Enter(t.Context()) == nil {
		}
		s, began := &stream{hub: o, woken: make(chan struct{}, 1)}, time.Now()
		require.Nil(t, s.news(t.Context()).Order)
		require.Less(t, time.Since(began).Seconds(), float64(duty.HeartbeatSeconds))
		require.Len(t, s.woken, 1, "it tries again at once")

		o.ordering.Leave()
		order, err := o.order(t.Context(), 0, func(duty.Seq) bool { return false })
		require.NoError(t, err)
		require.NotNil(t, order)
	})
}

// The node has fallen behind in etcd, and its summaries still reach the leader.
func TestANodeTellsTheLeaderWhomItSendsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{host: &origin.Host{Peers: make([]peer.Peer, 3)}, mirror: newMirror(nil), metrics: newMetrics()}
		n.mirror.records().roster.members = make([]member, 1)
		o := newHub(n, rollout.NewDesk(1, nil))
		o.desk.Set(&rollout.Snapshot{State: &rollout.State{Seq: duty.Seq{Era: 1}}})
		ended := false
		s := &stream{hub: o, host: "192.0.2.7", end: func() { ended = true }}
		require.NoError(t, o.attach(s))
		o.hear(s, &fleetapi.Beat{})
		require.Empty(t, o.desk.Summary(now()).TurnedAway)

		time.Sleep(cutOffAfter + time.Second)
		o.hear(s, &fleetapi.Beat{})
		require.True(t, ended)
		require.Equal(t, []string{s.host}, o.desk.Summary(now()).TurnedAway)
	})
}

func TestStreamsLeaveSomeOfANodesConnectionsToOthers(t *testing.T) {
	o := newHub(&node{host: &origin.Host{}}, rollout.NewDesk(1, nil))
	var err error
	places := wire.ServerLimits().Connections
	for ap := range int32(places) {
		err = o.attach(&stream{ap: ap, end: func() {}})
	}
	require.InDelta(t, 0.98*float64(places), len(o.streams), 1)
	require.ErrorIs(t, err, wire.ErrOverloaded)
	require.True(t, o.desk.Summary(now()).Deaf, "one that is turned away is not down")
	require.NoError(t, o.attach(&stream{ap: 0}), "a stream may replace its own")
}
