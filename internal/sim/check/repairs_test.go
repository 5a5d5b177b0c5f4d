package check_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/sim/check"
)

// repairOf judges 60 rounds in a town whose first access point was to hold all 100 chunks, and is down.
// Each round gives the other two some chunks.
func repairOf(t *testing.T, round func(n int32, p *placement.Placement)) check.Verdict {
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{{Track: 1, Bytes: 1, Spans: []placement.Span{{End: 100, Level: 1}}}})
	require.NoError(t, err)
	whole := placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil)
	var events []history.Event
	for n := range int32(60) {
		p := placement.New(table, []*placement.Share{whole, table.Empty(), table.Empty()})
		p.Number, p.Unconfirmed[0] = placement.Number{Serial: 1}, true
		for range n {
			p.Base, p.Number = p.Number, p.Number.Next()
		}
		round(n, p)
		at, digest := float64(10*n), history.Hash(n+1)
		events = append(events, history.Event{At: at, Kind: history.Proposed, Digest: digest, Placement: p})
		for ap, share := range p.Shares {
			events = append(events, history.Event{At: at, Kind: history.Verified, AP: int32(ap), Digest: history.Short(share.Digest())})
		}
		events = append(events, history.Event{At: at, Kind: history.Activated, Number: p.Number, Digest: digest})
	}
	return judge(t, events).Promises[check.NothingLost-1]
}

func give(p *placement.Placement, ap, index int32) {
	p.Shares[ap] = p.Shares[ap].With([]chunk.ID{{Track: 1, Index: index}})
}

func TestARepairThatDoesNotEndIsAViolation(t *testing.T) {
	for name, round := range map[string]func(int32, *placement.Placement){
		"one chunk goes to and fro":  func(n int32, p *placement.Placement) { give(p, 1+n%2, 0) },
		"no placement is ever alike": func(n int32, p *placement.Placement) { give(p, 1, n) },
	} {
		verdict := repairOf(t, round)
		require.Equal(t, 1, verdict.Violations, name)
		require.Contains(t, verdict.Examples[0], "repair does not end", name)
	}
}

func TestALongRepairWithACauseIsNoViolation(t *testing.T) {
	for name, round := range map[string]func(int32, *placement.Placement){
		"each round brings a copy": func(n int32, p *placement.Placement) {
			for index := range n {
				give(p, 1, index)
			}
		},
		"a site comes and goes": func(n int32, p *placement.Placement) {
			give(p, 1+n%2, 0)
			p.Unconfirmed[2] = n%2 == 0
		},
		"the origin lacks what is asked for": func(int32, *placement.Placement) {},
	} {
		require.Zero(t, repairOf(t, round).Violations, name)
	}
}
