package placement_test

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// The other tests of this package draw tables of both formats too.

const versionByte = 3

func TestOnlyATableWithRungsIsInTheSecondFormat(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		for _, rungs := range [][2]int{{1, 1}, {1, 4}, {3, 1}, {4, 4}} {
			table := tableWithRungs(t, r, rungs)
			encoded := table.Encode()
			require.Equal(t, rungs != [2]int{1, 1}, table.HasRungs())
			require.Equal(t, table.HasRungs(), encoded[versionByte] == 2)
			decoded, err := placement.DecodeTable(encoded)
			require.NoError(t, err)
			require.Equal(t, table.Layers(), decoded.Layers())
			require.Equal(t, table.Entries(), decoded.Entries())
			require.Equal(t, placement.Digest(sha256.Sum256(encoded)), decoded.Digest())
		}
	})
}

// A digest must never change, since shares name their table by it.
func TestATableOfTheFirstFormatIsPlainCBOR(t *testing.T) {
	for _, entries := range [][]placement.Entry{nil, {}, make([]placement.Entry, 1), make([]placement.Entry, 300)} {
		for i := range entries {
			entries[i] = placement.Entry{Track: chunk.TrackID(i), Spans: []placement.Span{{End: 30, Level: 200}}}
		}
		layers := [][]placement.Band{{{Lanes: 3}}}
		table, err := placement.NewTable(layers, entries)
		require.NoError(t, err)
		plain, err := cbor.Marshal([]any{layers, entries})
		require.NoError(t, err)
		require.Equal(t, append([]byte("RST\x01"), plain...), table.Encode())
	}
}

func TestAChunkLiesInALaneOfItsOwnRungHoweverItIsAskedFor(t *testing.T) {
	seeds(t, func(r *rand.Rand) {
		table := tableWithRungs(t, r, [2]int{2, 4})
		for _, e := range table.Entries() {
			walked := int32(0)
			table.Walk(&e, func(index, lane int32, level placement.Level) {
				walked++
				located, locatedLevel := table.Locate(chunk.ID{Track: e.Track, Index: index})
				require.Equal(t, lane, located)
				require.Equal(t, level, locatedLevel)

				span := slices.IndexFunc(e.Spans, func(s placement.Span) bool { return s.End > index })
				band := 5*int(e.Spans[span].Rung) + span
				require.GreaterOrEqual(t, lane, table.FirstLane(int(e.Layer), band))
				require.Less(t, lane, table.FirstLane(int(e.Layer), band+1))

				held := chunk.NewSet(e.Count())
				placement.NewShare(table, []placement.Cut{placement.NewCut(lane, 1)}, nil).Held(e.Track, held)
				require.Equal(t, level > 0, held.Has(index))
			})
			require.Equal(t, e.Count(), walked)
		}
	})
}

func TestADamagedTableWithRungsIsRefusedOrHasAnotherDigest(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	table := tableWithRungs(t, r, [2]int{2, 4})
	encoded := table.Encode()
	for at := range encoded {
		_, err := placement.DecodeTable(encoded[:at])
		require.Error(t, err, "cut at %d", at)
		for _, flip := range []byte{1, 2, 3, 4, 0x80} {
			damaged := slices.Clone(encoded)
			damaged[at] ^= flip
			decoded, err := placement.DecodeTable(damaged)
			if err != nil {
				continue
			}
			if decoded.Digest() == table.Digest() { // Such as the rung of no spans.
				require.Equal(t, table.Entries(), decoded.Entries())
			}
			share := placement.NewShare(decoded, []placement.Cut{placement.NewCut(decoded.Lanes()-1, 1)}, nil)
			for id := range share.Chunks() {
				require.True(t, share.Has(id))
			}
		}
	}
}

func TestRungsThatMakeNoSenseAreRefused(t *testing.T) {
	band := func(rung uint8) placement.Band { return placement.Band{Lanes: 1, Rung: rung} }
	for name, c := range map[string]struct {
		bands []placement.Band
		spans []placement.Span
	}{
		"a fifth rung":           {bands: []placement.Band{band(0), band(placement.Rungs)}},
		"rungs out of order":     {bands: []placement.Band{band(1), band(0)}},
		"a rung without bands":   {[]placement.Band{band(0), band(2)}, []placement.Span{{End: 1, Rung: 1}}},
		"a span in another rung": {[]placement.Band{band(0), {From: 4, Lanes: 1}, band(1)}, []placement.Span{{End: 1}, {End: 2, Rung: 1}}},
		"more spans than bands":  {[]placement.Band{band(0), band(1)}, []placement.Span{{End: 1}, {End: 2}}},
	} {
		_, err := placement.NewTable([][]placement.Band{c.bands}, []placement.Entry{{Track: 1, Spans: c.spans}})
		require.Error(t, err, name)
	}
}
