package duty_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
)

var sought = []chunk.ID{{Track: 1}, {Track: 1, Index: 64}, {Track: 2, Index: 5}, {Track: 7, Index: 1}, {Track: 7, Index: 200}}

func TestASearchFindsWhatIsSoughtAndStored(t *testing.T) {
	search := duty.NewSearch(sought)
	answer := search.Answer(func(chunk.TrackID) chunk.Set { return chunk.Set{0b11, 0b11} })
	require.Equal(t, []chunk.ID{sought[0], sought[1], sought[3]}, slices.Collect(search.Found(answer)))
}

func FuzzFound(f *testing.F) {
	f.Add([]byte{0, 1, 63, 0xff, 0xff, 0x7f})
	f.Add(slices.Repeat([]byte{0xff}, 11))
	f.Fuzz(func(t *testing.T, answer []byte) {
		for id := range duty.NewSearch(sought).Found(answer) {
			require.Contains(t, sought, id)
		}
	})
}
