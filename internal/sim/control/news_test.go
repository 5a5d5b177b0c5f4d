package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestNewsIsChargedWithinATenthOfItsEncoding(t *testing.T) {
	cfg := citygen.Default(1500)
	cfg.Kind, cfg.Vehicles, cfg.Titles, cfg.HistoryS, cfg.ScoredS = "release", 100, 300, 600, 60
	city, _, err := citygen.Generate(cfg)
	require.NoError(t, err)
	first, err := plan.First(plan.FromCity(city, false))
	require.NoError(t, err)
	next, err := plan.First(plan.FromCity(city, true))
	require.NoError(t, err)
	size := func(message any) int {
		encoded, err := wire.CBOR.Marshal(message)
		require.NoError(t, err)
		return len(encoded)
	}
	table := next.Table.PatchFrom(first.Table)
	directory := fleetapi.Page{}
	for _, site := range city.APs {
		directory.Peers = append(directory.Peers, fleetapi.Peer{Name: site.Name, Address: "10.200.100.100:7410"})
	}

	p := New(Config{City: city, First: first})
	active := &rollout.Entry{Record: placement.Record{Number: p.First.Number, Signature: make([]byte, 64)}}
	s := &rollout.Snapshot{
		State:  &rollout.State{Seq: duty.Seq{Count: 2}, Active: active, Pending: &rollout.Entry{}},
		Active: rollout.NewLayout(p.First, placement.Digest{1}), Pending: rollout.NewLayout(next, placement.Digest{2}),
	}
	var origin rollout.Patcher
	// orders gives the real and the charged bytes of every tenth access point's next order.
	orders := func() (sent, charged int) {
		for ap := int32(0); int(ap) < len(p.aps); ap += 10 {
			a := &p.aps[ap]
			sent += size(origin.Order(s, ap, new(a.report()), (*rollout.Layout).Feeds))
			a.take(s)
			a.changeShares(s)
			charged += p.News(ap)
		}
		return sent * 10 / len(p.aps), charged * 10 / len(p.aps)
	}
	sent, charged := orders()
	require.InEpsilon(t, size(directory), peerBytes*len(p.aps), 0.1)
	require.InEpsilon(t, sent, charged-len(table)-peerBytes*len(p.aps), 0.1, "a new share on a new table")
	s.State.Seq.Count++
	sent, charged = orders()
	require.InEpsilon(t, sent, charged, 0.1, "shares that it has are not sent again")
}
