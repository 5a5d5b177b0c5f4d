package check_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/sim/check"
)

// stepOf plans one chunk for two access points. Only the first has a cut-off for it.
func stepOf(t *testing.T, level, cutOff placement.Level) *placement.Placement {
	entry := placement.Entry{Track: 1, Bytes: 1, Batch: 1, Spans: []placement.Span{{End: 1, Level: level}}}
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{entry})
	require.NoError(t, err)
	return placement.New(table, []*placement.Share{placement.NewShare(table, []placement.Cut{placement.NewCut(0, cutOff)}, nil), table.Empty()})
}

// activating gives the history of some placements in a row, each of which all have verified.
func activating(placements ...*placement.Placement) (events []history.Event) {
	for i, p := range placements {
		p.Base, p.Number = placement.Number{Serial: uint64(i)}, placement.Number{Serial: uint64(i + 1)}
		at, digest := float64(1000+i), history.Hash(i+1)
		events = append(events, history.Event{At: at, Kind: history.Proposed, Digest: digest, Placement: p})
		for ap, share := range p.Shares {
			events = append(events, history.Event{At: at, Kind: history.Verified, AP: int32(ap), Digest: history.Short(share.Digest())})
		}
		events = append(events, history.Event{At: at, Kind: history.Activated, Number: p.Number, Digest: digest})
	}
	return events
}

func requireBreach(t *testing.T, says string, events []history.Event) {
	examples := judge(t, events).Promises[check.OnePlacement-1].Examples
	require.Len(t, examples, 1)
	require.Contains(t, examples[0], says)
}

func TestASwitchThatTakesALastLiveCopyIsCaught(t *testing.T) {
	letOff := stepOf(t, 10, 10)
	letOff.Shares[0] = letOff.Table.Empty()
	requireBreach(t, "took the last copies of 1 chunks", activating(stepOf(t, 10, 10), letOff))

	wiped := history.Event{At: 1000, Kind: history.Booted}
	events := activating(stepOf(t, 10, 10), letOff)
	require.Zero(t, judge(t, append(append(events[:4:4], wiped), events[4:]...)).Violations, "the copy went with its disk")

	letOff.Unconfirmed[0] = true
	require.Zero(t, judge(t, activating(stepOf(t, 10, 10), letOff)).Violations, "the copy went with its site")
}

func TestAStepThatDropsWhatALaterOneWantsIsCaught(t *testing.T) {
	events := activating(stepOf(t, 10, 10), stepOf(t, 10, 12), stepOf(t, 10, 10))
	requireBreach(t, "an earlier step took", events)

	events[8].NewPlan = true
	require.Zero(t, judge(t, events).Violations, "another plan wants it")
	require.Zero(t, judge(t, activating(stepOf(t, 10, 10), stepOf(t, 10, 12), stepOf(t, 12, 12))).Violations, "it has gained in value")
}

func TestOnlyANewDiskMayDeleteWithdrawnTitlesOfItsShare(t *testing.T) {
	for _, disk := range []string{"new", "old", "required", "required earlier"} {
		old := stepOf(t, 10, 10)
		p := old.WithoutTracks(func(chunk.TrackID) bool { return true })
		p.Shares[0], p.Unconfirmed[0] = old.Shares[0], disk != "required"
		old.Unconfirmed[0] = disk != "required earlier"
		stored := history.Event{At: 995, Kind: history.Stored, Track: 1, Chunks: chunk.Set{1}}
		if disk == "old" {
			stored.At = 990
		}
		events := append([]history.Event{{At: 990, Kind: history.Booted}, stored}, activating(old, p)...)
		events = append(events,
			history.Event{At: 1001, Kind: history.Switched, Number: p.Number},
			history.Event{At: 1002, Kind: history.Collected, Track: 1, Chunks: chunk.Set{1}})
		require.Equal(t, disk == "new", judge(t, events).Violations == 0, disk)
	}
}

func TestAnActivationThatRequiresADeadSiteIsCaught(t *testing.T) {
	p := stepOf(t, 10, 10)
	events := activating(p)
	events[3].Down = []int32{0}
	requireBreach(t, "known to be down", events)

	p.Unconfirmed[0] = true
	require.Zero(t, judge(t, events).Violations)
}

func TestAConclusionAddsOnlyCopiesThatWereServed(t *testing.T) {
	// The pending placement moves the chunk to the second access point, which the conclusion does without.
	concluding := func(active *placement.Placement) []history.Event {
		pending := stepOf(t, 10, 10)
		slices.Reverse(pending.Shares)
		events := activating(active, pending)
		concluded := pending.Clone()
		concluded.Shares[0], concluded.Unconfirmed[1] = pending.Shares[1], true
		events[6] = history.Event{At: 1001, Kind: history.Proposed, Digest: 3, Placement: concluded, Concludes: 2}
		events[7].Digest = 3
		return events
	}
	require.Zero(t, judge(t, concluding(stepOf(t, 10, 10))).Violations)
	requireBreach(t, "had not verified", concluding(stepOf(t, 10, 12)))

	unanswered := slices.Delete(concluding(stepOf(t, 10, 10)), 5, 6)
	requireBreach(t, "had not verified", unanswered)

	renumbered := concluding(stepOf(t, 10, 10))
	renumbered[6].Placement.Number.Serial, renumbered[7].Number.Serial = 3, 3
	requireBreach(t, "had not verified", renumbered)
}
