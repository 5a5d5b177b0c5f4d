package placement_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// edited gives a table with the same lanes, in which some tracks are gone, new, republished, moved on or at other levels.
func edited(t testing.TB, r *rand.Rand, table *placement.Table) *placement.Table {
	var entries []placement.Entry
	for _, e := range table.Entries() {
		switch r.IntN(10) {
		case 0:
			continue
		case 1:
			e.Root, e.Bytes = chunk.TrackID(r.Uint64()), r.Int64N(1000)
		case 2:
			e.Title, e.Batch = r.Uint64N(3), uint8(r.Uint32())
		case 3:
			e.Layer, e.Spans, e.Next = 1, e.Next, []placement.Span{}
		case 4, 5:
			e.Spans = slices.Clone(e.Spans)
			for i := range e.Spans {
				e.Spans[i].Level = uint8(r.IntN(10))
			}
		}
		entries = append(entries, e)
	}
	entries = append(entries, placement.Entry{Track: 1<<63 + chunk.TrackID(r.Uint32()), Title: 1, Spans: randomSpans(r, 1)})
	next, err := placement.NewTable(table.Layers(), entries)
	require.NoError(t, err)
	return next
}

func applied(t testing.TB, patch []byte, base *placement.Table) ([]byte, error) {
	var written bytes.Buffer
	err := placement.ApplyTablePatch(patch, func(placement.Digest) *placement.TableFile {
		if base == nil {
			return nil
		}
		stored := base.Encode()
		file, err := placement.OpenTableFile(bytes.NewReader(stored), int64(len(stored)))
		require.NoError(t, err)
		return file
	}, &written)
	return written.Bytes(), err
}

func requirePatches(t *testing.T, base, table *placement.Table) (size int) {
	patch := table.PatchFrom(base)
	written, err := applied(t, patch, base)
	require.NoError(t, err)
	require.Equal(t, table.Encode(), written)
	return len(patch)
}

func TestAPatchMakesAnyTableFromAnyOther(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		table := randomTable(t, r)
		empty, err := placement.NewTable([][]placement.Band{nil}, [][]placement.Entry{nil, {}}[r.IntN(2)])
		require.NoError(t, err)
		for _, other := range []*placement.Table{edited(t, r, table), randomTable(t, r), empty} {
			requirePatches(t, table, other)
			requirePatches(t, other, table)
			requirePatches(t, nil, other)
		}
	})
}

func TestATablesPatchFollowsTheChangeAndNotTheCatalogue(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	layers := tableWithRungs(t, r, [2]int{1, 1}).Layers()
	var entries []placement.Entry
	for track := range chunk.TrackID(9000) {
		entries = append(entries, placement.Entry{Track: track<<40 + chunk.TrackID(r.Uint32()), Title: r.Uint64N(3000), Spans: randomSpans(r, 1)})
	}
	smaller, err := placement.NewTable(layers, slices.Concat(entries[:4095], entries[4099:]))
	require.NoError(t, err)
	table, err := placement.NewTable(layers, entries)
	require.NoError(t, err)
	require.Less(t, requirePatches(t, table, smaller), 500)
	require.Less(t, requirePatches(t, smaller, table), 700)
	requirePatches(t, table, edited(t, r, table))
	requirePatches(t, nil, table)
}

func TestADamagedPatchOrAnotherBaseGivesNoOtherTable(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		base := randomTable(t, r)
		table := edited(t, r, base)
		_, err := applied(t, table.PatchFrom(base), nil)
		require.ErrorContains(t, err, base.Digest().String())
		_, err = applied(t, table.PatchFrom(base), randomTable(t, r))
		require.Error(t, err)
		sound := table.PatchFrom(base)
		for range 10 {
			patch := slices.Clone(sound)
			patch[r.IntN(len(patch))] ^= 1 << r.IntN(8)
			written, err := applied(t, patch, base)
			require.True(t, err != nil || bytes.Equal(table.Encode(), written))
		}
	})
}

// carriedOver gives a share with most of another's cuts, gaps and singles.
func carriedOver(r *rand.Rand, base *placement.Share, table *placement.Table) *placement.Share {
	cuts := slices.DeleteFunc(slices.Clone(base.Cuts()), func(placement.Cut) bool { return r.IntN(20) == 0 })
	for i, c := range cuts {
		if r.IntN(10) == 0 {
			cuts[i] = placement.NewCut(c.Lane(), uint8(1+r.IntN(10)))
		}
	}
	seldom := func(chunk.ID) bool { return r.IntN(50) == 0 }
	singles := append(where(seldom), base.Singles()...)
	return placement.NewShare(table, cuts, nil).With(singles[:r.IntN(2)*len(singles)]).Without(slices.DeleteFunc(slices.Clone(base.Gaps()), seldom))
}

func TestAPatchMakesAnyShareFromAnyOther(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		base := randomShare(r, randomTable(t, r))
		for _, share := range []*placement.Share{carriedOver(r, base, edited(t, r, base.Table())), randomShare(r, randomTable(t, r)), base.Table().Empty()} {
			patch := share.PatchFrom(base)
			encoded, err := placement.ApplySharePatch(patch, base.Encode())
			require.NoError(t, err)
			require.Equal(t, share.Encode(), encoded)
			encoded, _ = placement.ApplySharePatch(patch[:r.IntN(len(patch))], base.Encode())
			require.NotEqual(t, share.Encode(), encoded)
		}
	})
}

func TestEveryLaneWithAChunkToFillCountsAsChanged(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		base := randomShare(r, randomTable(t, r))
		require.Empty(t, placement.NewGains(base.Table(), base.Table()).Changed(base, base))
		for _, share := range []*placement.Share{
			carriedOver(r, base, base.Table()), carriedOver(r, base, edited(t, r, base.Table())), randomShare(r, randomTable(t, r)),
		} {
			changed := placement.NewGains(base.Table(), share.Table()).Changed(base, share)
			for id := range share.Minus(base) {
				lane, _ := share.Table().Locate(id)
				require.True(t, slices.Contains(changed, share.ReachOf(lane)), id)
			}
		}
	})
}

func TestAnIndexThatBuildsOnAnotherIsAsOneFromNothing(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		before := randomPlacement(t, r)
		p, ap := before.Clone(), r.IntN(len(before.Shares))
		switch r.IntN(4) {
		case 0:
			p.Shares[ap], p.Unconfirmed[ap] = carriedOver(r, p.Planned[ap], p.Table), false
		case 1:
			p.Unconfirmed[ap] = true
		case 2:
			p = randomPlacement(t, r)
		}
		fresh, built := p.Index(), p.IndexAfter(before.Index())
		for lane := range p.Table.Lanes() {
			for level := range placement.Level(12) {
				require.True(t, slices.Equal(fresh.Holding(lane, level), built.Holding(lane, level)))
			}
		}
	})
}
