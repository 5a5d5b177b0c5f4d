package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/whereabouts"
	"velmora.example/roadside.git/internal/offer/relay"
)

func TestAMapNamesTheCopiesThatARepairGaveSingly(t *testing.T) {
	entry := placement.Entry{Track: 1, Bytes: 1, Spans: []placement.Span{{End: 9, Level: 1}}}
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, []placement.Entry{entry})
	require.NoError(t, err)
	three, five := chunk.ID{Track: 1, Index: 3}, chunk.ID{Track: 1, Index: 5}
	p := placement.New(table, []*placement.Share{
		table.Empty().With([]chunk.ID{three}), table.Empty().With([]chunk.ID{three, five}), table.Empty().With([]chunk.ID{five}),
	})
	index := p.Index()
	m, err := whereabouts.Decode(table, whereabouts.ListSingles(p, index).AppendTo(whereabouts.Sample{Index: index}.Encode(), 0))
	require.NoError(t, err)
	require.Equal(t, []int32{1}, m.Holders(three, nil))
	require.Equal(t, []int32{1, 2}, m.Holders(five, nil))
	require.Empty(t, m.Holders(chunk.ID{Track: 1, Index: 4}, nil))
}

func TestWithoutTheOriginASiteOnFibreTakesAUsualNeighboursRate(t *testing.T) {
	const fibre, usual = 125e6, 2.5e6
	s := relay.Sources{Finder: whereabouts.Sample{Index: city(t, 100)}, Origin: relay.Down}
	try := s.Next(0, &relay.Search{Chunk: chunk.ID{Track: 3}}, 100, fibre, 0.03)
	require.NotEmpty(t, try.Ask)
	require.Less(t, try.Least, usual)
}
