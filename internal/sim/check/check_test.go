package check_test

import (
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/sim/check"
)

var first, second = placement.Number{Serial: 1}, placement.Number{Serial: 2}

// place puts the even or the odd chunks of track 1 on access point 0.
func place(t *testing.T, number, base placement.Number, half int) *placement.Placement {
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 2}}}, []placement.Entry{{Track: 1, Bytes: 1, Spans: []placement.Span{{End: 4, Level: 1}}}})
	require.NoError(t, err)
	lane, _ := table.Locate(chunk.ID{Track: 1, Index: int32(half)})
	p := placement.New(table, []*placement.Share{placement.NewShare(table, []placement.Cut{placement.NewCut(lane, 1)}, nil)})
	p.Number, p.Base = number, base
	return p
}

// honest is a history that keeps every promise. An event's time is its index.
func honest(t *testing.T) []history.Event {
	even, odd, all := chunk.Set{0b0101}, chunk.Set{0b1010}, chunk.Set{0b1111}
	a, b := place(t, first, placement.Number{}, 0), place(t, second, first, 1)
	events := []history.Event{
		0:  {Kind: history.Published, Title: "film", Version: 1, Track: 1, Hashes: []history.Hash{10, 11, 12, 13}},
		1:  {Kind: history.Booted},
		2:  {Kind: history.Proposed, Digest: 1, Placement: a},
		3:  {Kind: history.Stored, Track: 1, Chunks: even},
		4:  {Kind: history.Verified, Digest: history.Short(a.Shares[0].Digest())},
		5:  {Kind: history.Activated, Number: first, Digest: 1},
		6:  {Kind: history.Switched, Number: first},
		7:  {Kind: history.Began, Title: "film", Version: 1},
		8:  {Kind: history.Proposed, Digest: 2, Placement: b},
		9:  {Kind: history.Stored, Track: 1, Chunks: odd},
		10: {Kind: history.Offered, Number: first, Track: 1, Chunks: even},
		11: {Kind: history.Served, Number: first, Track: 1, Index: 2, Hash: 12},
		12: {Kind: history.Verified, Digest: history.Short(b.Shares[0].Digest())},
		13: {Kind: history.Refused, Track: 1, Index: 3, Took: 0.02},
		14: {Kind: history.Activated, Number: second, Digest: 2},
		15: {Kind: history.Switched, Number: second},
		16: {Kind: history.Collected, Track: 1, Chunks: even},
		17: {Kind: history.Offered, Number: second, Track: 1, Chunks: odd},
		18: {Kind: history.Published, Title: "film", Version: 2, Track: 2, Hashes: []history.Hash{20}},
		19: {Kind: history.Played, Track: 1, Index: 2, Hash: 12},
		20: {Kind: history.Began, View: 1, Title: "film", Version: 2},
		21: {Kind: history.GaveUp, Track: 2, Took: 1},
		22: {Kind: history.Damaged, Count: 1},
		23: {Kind: history.Audited, Count: 1},
		24: {Kind: history.OriginAudited, Track: 1, Chunks: all},
		25: {Kind: history.Repaired, Digest: 2},
	}
	for i := range events {
		events[i].At = 1000 + float64(i)
	}
	return events
}

func judge(t *testing.T, events []history.Event) check.Report {
	c := check.New(check.DefaultSlack)
	for _, e := range events {
		require.NoError(t, c.Add(e))
	}
	return c.Report()
}

func TestAnHonestHistoryTestsAndKeepsEveryPromise(t *testing.T) {
	report := judge(t, honest(t))
	for _, v := range report.Promises {
		require.Empty(t, v.Examples)
		require.Positive(t, v.Checks, v.Promise)
	}
}

func TestEachBreachIsCaught(t *testing.T) {
	// replace puts an event in the place of another, at its time.
	replace := func(h []history.Event, i int, e history.Event) { e.At = h[i].At; h[i] = e }
	for _, c := range []struct {
		promise check.Promise
		says    string
		breach  func(h []history.Event)
	}{
		{check.RightBytes, "served with bytes", func(h []history.Event) { h[11].Hash = 13 }},
		{check.RightBytes, "played with bytes", func(h []history.Event) { h[19].Index = 9 }},
		{check.RightBytes, "never published", func(h []history.Event) { h[19].Track = 7 }},
		{check.RightBytes, "got a chunk of", func(h []history.Event) { h[19].Track, h[19].Index, h[19].Hash = 2, 0, 20 }},
		{check.RightBytes, "began on version 1 after", func(h []history.Event) { h[20].Version = 1 }},
		{check.RightBytes, "again with other bytes", func(h []history.Event) { h[18].Track = 1 }},
		{check.HonestOffers, "did not hold", func(h []history.Event) { h[16].Kind, h[16].Chunks = history.Lost, chunk.Set{0b10} }},
		{check.HonestOffers, "did not hold", func(h []history.Event) { replace(h, 16, history.Event{Kind: history.Booted}) }},
		{check.HonestOffers, "not whole on its disk", func(h []history.Event) { h[23].Count = 2 }},
		{check.OnePlacement, "doesn't put it there", func(h []history.Event) { h[10].Chunks = chunk.Set{0b1111} }},
		{check.OnePlacement, "had not verified", func(h []history.Event) { replace(h, 12, h[13]) }},
		{check.OnePlacement, "had not verified", func(h []history.Event) { h[13].Kind, h[13].Chunks = history.Collected, chunk.Set{0b10} }},
		{check.OnePlacement, "while it lacked", func(h []history.Event) { h[9].Chunks = chunk.Set{0b10} }},
		{check.OnePlacement, "which it serves", func(h []history.Event) { replace(h, 13, h[16]) }},
		{check.OnePlacement, "tablet 0 went back", func(h []history.Event) { replace(h, 21, h[10]) }},
		{check.OnePlacement, "access point 0 went back", func(h []history.Event) { replace(h, 21, h[6]) }},
		{check.OnePlacement, "which was not active", func(h []history.Event) { replace(h, 14, h[13]) }},
		{check.OnePlacement, "two placements", func(h []history.Event) { h[14].Number = first }},
		{check.PromptNo, "without word", func(h []history.Event) { h[21].Took = 3 }},
		{check.PromptNo, "verdict on chunk 3", func(h []history.Event) { h[13].Request = history.Request{Deadline: 9, Ended: 3} }},
		{check.PromptNo, "verdict on chunk 2", func(h []history.Event) { h[11].Request = history.Request{Admitted: 3, Deadline: 9, Ended: 4} }},
		{check.PromptNo, "after its deadline", func(h []history.Event) { h[13].Request = history.Request{Admitted: 0.01, Deadline: 2, Ended: 4} }},
		{check.NothingLost, "has lost 1 chunks", func(h []history.Event) { h[24].Chunks = chunk.Set{0b1101} }},
		{check.NothingLost, "never prepared", func(h []history.Event) { h[25].Digest = 9 }},
		{check.NothingLost, "called repaired", func(h []history.Event) { p := h[8].Placement; p.Planned[0] = h[2].Placement.Shares[0] }},
	} {
		h := honest(t)
		c.breach(h)
		examples := judge(t, h).Promises[c.promise-1].Examples
		require.NotEmpty(t, examples, c.says)
		require.Contains(t, examples[0], c.says)
	}
}

func TestWhatIsNoBreach(t *testing.T) {
	for name, change := range map[string]func(h []history.Event) []history.Event{
		"an answer that was on its way during the switch": func(h []history.Event) []history.Event {
			late := h[10]
			late.At, late.Took = 1017.5, 4
			return slices.Insert(h, 18, late)
		},
		"a playback that began before the acknowledgement": func(h []history.Event) []history.Event {
			h[20].Version, h[20].Took = 1, 3
			return h
		},
		"a purged title": func(h []history.Event) []history.Event {
			h[22], h[23].Count, h[24].Chunks = history.Event{At: 1022, Kind: history.Purged, Title: "film"}, 0, nil
			return h
		},
	} {
		require.Zero(t, judge(t, change(honest(t))).Violations, name)
	}
}

func TestOneVerdictInAHundredMayBeSlow(t *testing.T) {
	for slow, violations := range map[int]int{20: 0, 21: 1} {
		events := make([]history.Event, 2000)
		for i := range events {
			events[i] = history.Event{At: float64(i), Kind: history.Refused, Request: history.Request{Deadline: 9, Ended: 0.01}}
			if i < slow {
				events[i].Request.Ended = 0.5
			}
		}
		silent := history.Event{At: 2000, Kind: history.GaveUp, Took: 0.85, Request: history.Request{Deadline: 9, Ended: 0.85}}
		withdrawn := history.Event{At: 2001, Kind: history.Refused, Request: history.Request{Admitted: 0.01, Deadline: 9, Ended: 5}}
		report := judge(t, append(events, silent, withdrawn))
		require.Equal(t, violations, report.Violations)
		require.Equal(t, check.Requests{Refused: 2000, Withdrawn: 1, GivenUp: 1}, report.Requests)
	}
}

func TestFilesAreMergedByTime(t *testing.T) {
	paths := []string{filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")}
	for i, e := range honest(t) {
		w, err := history.Append(paths[i%2])
		require.NoError(t, err)
		w.Record(e)
		require.NoError(t, w.Close())
	}
	report, err := check.Files(check.DefaultSlack, paths...)
	require.NoError(t, err)
	require.Equal(t, judge(t, honest(t)).Promises, report.Promises)

	half, err := check.Files(check.DefaultSlack, paths[1])
	require.NoError(t, err)
	require.Positive(t, half.Violations, "effects without their causes")
}

func TestTargetsCannotBeLoweredToMatchAShortfall(t *testing.T) {
	bands, spans := []placement.Band{{From: placement.EarlyS, Lanes: 1}}, []placement.Span{{End: 1, Level: 1}}
	table, err := placement.NewTable([][]placement.Band{bands}, []placement.Entry{{Track: 1, Bytes: 1, Spans: spans}})
	require.NoError(t, err)
	for lost, violations := range map[int]int{7: 0, 9: 1} {
		p := placement.New(table, slices.Repeat([]*placement.Share{placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil)}, 100))
		p.Extra = 500
		copy(p.Shares, slices.Repeat([]*placement.Share{table.Empty()}, lost))
		events := []history.Event{{Kind: history.Proposed, Digest: 1, Placement: p}, {Kind: history.Repaired, Digest: 1}}
		require.Equal(t, violations, judge(t, events).Violations, "%d of 100 copies lost", lost)
	}
}

func TestOnlyTheCopiesThatExemptAccessPointsAloneLackMayBeMissing(t *testing.T) {
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{{Track: 1, Bytes: 1, Spans: []placement.Span{{End: 2, Level: 1}}}})
	require.NoError(t, err)
	whole := placement.NewShare(table, []placement.Cut{placement.NewCut(0, 1)}, nil)
	for name, c := range map[string]struct {
		lacking    int
		exempt     []int32
		violations int
	}{
		"the exempt ones lack it": {lacking: 2, exempt: []int32{0, 1}},
		"another lacks it too":    {lacking: 3, exempt: []int32{0, 1}, violations: 1},
		"half are called exempt":  {lacking: 3, exempt: []int32{0, 1, 2}, violations: 1},
	} {
		p := placement.New(table, slices.Repeat([]*placement.Share{whole}, 6))
		copy(p.Shares, slices.Repeat([]*placement.Share{whole.Without([]chunk.ID{{Track: 1}})}, c.lacking))
		events := []history.Event{{Kind: history.Proposed, Digest: 1, Placement: p}, {Kind: history.Repaired, Digest: 1, Exempt: c.exempt}}
		require.Equal(t, c.violations, judge(t, events).Violations, name)
	}
}

func TestAReplacedPlacementIsLetGoOnceItsActivationIsTaken(t *testing.T) {
	c := check.New(0)
	var shares []weak.Pointer[placement.Share]
	taken := 0
	for serial := range uint64(6) {
		p := place(t, placement.Number{Serial: serial + 1}, placement.Number{Serial: serial}, 0)
		p.Grow(2)
		p.Shares[1] = p.Shares[0] // It keeps the last copies.
		p.Shares[0] = p.Shares[0].Without([]chunk.ID{{Track: 1, Index: int32(serial % 2 * 2)}})
		shares = append(shares, weak.Make(p.Shares[0]))
		for _, e := range []history.Event{
			{Kind: history.Proposed, Digest: history.Hash(serial), Placement: p},
			{Kind: history.Verified, Digest: history.Short(p.Shares[0].Digest())},
			{Kind: history.Verified, AP: 1, Digest: history.Short(p.Shares[1].Digest())},
			{Kind: history.Activated, Number: p.Number, Digest: history.Hash(serial)},
		} {
			e.At = float64(serial + 1)
			require.NoError(t, c.Add(e))
			taken += len(c.TakeActivations())
		}
	}
	runtime.GC()
	for _, share := range shares[:3] {
		require.Nil(t, share.Value())
	}
	report := c.Report()
	require.Zero(t, report.Violations)
	require.Equal(t, 6, taken+len(report.Activations))
}
