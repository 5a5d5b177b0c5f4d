package fetch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
)

// crawlAhead has eight sites of the road report a crowd that stays for so many seconds, where 16 are usual.
func (s *scene) crawlAhead(crowd, stay float32) {
	load := idle
	load.Crowd, load.Stay = crowd, stay
	for ap := int32(2); ap < 10; ap++ {
		s.city.Bulletin.Set(ap, load)
	}
}

func TestTriageTakesACrowdAndTwoSignsOfTrouble(t *testing.T) {
	t.Run("with a last resort", func(t *testing.T) { requireTriage(t, withResort()) })
	t.Run("with none", func(t *testing.T) { requireTriage(t, ladder()) })
}

func requireTriage(t *testing.T, tracks []*chunk.Track) {
	strained := func(s *scene) { s.here.Strain = 0.3 }
	full := func(s *scene) { s.here.Slowdown, s.here.CellularSamples = 1.2, 40 }
	warned := func(s *scene) { s.crawlAhead(200, 50) }
	rung := func(crowd float32, changes ...func(*scene)) int {
		s := newScene(tracks, idle, 30)
		s.here.Crowd = crowd
		for _, change := range changes {
			change(s)
		}
		return s.first().Rung
	}
	for _, one := range []func(*scene){strained, full, warned} {
		require.Zero(t, rung(40, one))
	}
	require.Equal(t, 3, rung(40, strained, full))
	require.Equal(t, 3, rung(40, strained, warned))
	require.Equal(t, 3, rung(40, full, warned))
	require.Zero(t, rung(10, strained, full), "the backhaul can keep so few playing")

	offered := func(s *scene) {
		s.placed = chunk.NewSet(track.Count)
		for i := range track.Count {
			s.placed.Add(i)
		}
	}
	require.Zero(t, rung(40, strained, full, offered), "a copy on the disk takes no backhaul")
	require.Equal(t, 3, rung(200, strained, full, offered), "but it takes airtime")
}
