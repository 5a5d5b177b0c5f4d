package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

func layoutOf(t *testing.T, tracks chunk.TrackID) *rollout.Layout {
	var entries []placement.Entry
	for track := range tracks {
		entries = append(entries, placement.Entry{Track: track * track, Spans: []placement.Span{{End: 9, Level: 1}}})
	}
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, entries)
	require.NoError(t, err)
	return rollout.NewLayout(placement.New(table, nil), placement.Digest{})
}

func TestATableGoesOutInTheSmallestFormThatItsSiteCanRead(t *testing.T) {
	s := &rollout.Snapshot{Active: layoutOf(t, 100), Pending: layoutOf(t, 101)}
	old, next, unknown := s.Active.Table, s.Pending.Table, placement.Digest{1}
	tables := newPackedTables()
	answer := func(want placement.Digest, bases ...placement.Digest) []byte {
		return tables.answer(requestIn(&fleetapi.Beat{Want: want, Bases: bases}), s)
	}
	require.Equal(t, fleetapi.PackTable(next), answer(next.Digest()), "the last release names no base")
	require.Equal(t, next.PatchFrom(nil), answer(next.Digest(), placement.Digest{}, unknown))
	require.Equal(t, next.PatchFrom(old), answer(next.Digest(), placement.Digest{}, unknown, old.Digest()))
	require.Nil(t, answer(unknown, placement.Digest{}))
}
