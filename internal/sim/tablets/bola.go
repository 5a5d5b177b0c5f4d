package tablets

import (
	"math"

	"velmora.example/roadside.git/internal/fetch"
)

// BOLA takes the lowest rung up to a buffer of bolaLow seconds and the highest from bolaFull. Near either
// end of a view, bolaFull falls to bolaEdge of the time to that end, but not below the part bolaLeast.
// They were fitted as the product's constants were.
const (
	bolaLow   = 60.0
	bolaFull  = 260.0
	bolaEdge  = 0.7
	bolaLeast = 0.1
	// Cellular has room while its price is no higher than roomyPrice.
	roomyPrice = 2.5
)

// bola gives one rung for all that is still to be fetched: the fuller the buffer, the higher. The buffer
// is all the playing time in hand, which does better than only that before the first hole. While cellular
// has room, it plans no lower than rung 1.
func bola(now float64, s *fetch.Situation) (best int) {
	if len(s.Ladder) == 1 {
		return 0
	}
	next, last := s.Clock.Next, s.Clock.Count()-1
	buffer := max(s.Clock.Due(next)-now, 0) + float64(s.Buffer.Playable().Len())*s.Ladder[0].Track.Seconds
	edge := min(s.Clock.Played(), s.Clock.Due(last)-s.Clock.Due(next))
	buffer /= min(max(edge*bolaEdge/bolaFull, bolaLeast), 1)
	// The constants were fitted to the span from the full picture to none, which a last resort does not widen.
	lowest := s.Ladder[s.Ladder.Lowest()]
	span := -math.Log(lowest.Size) / (1 - lowest.Picture)
	gamma := span / (bolaFull/bolaLow - 1)
	most := math.Inf(-1)
	for r, rung := range s.Ladder {
		utility := 1 + span*rung.Picture
		score := (bolaLow/gamma*(utility+gamma) - buffer) / rung.Size
		if score > most {
			best, most = r, score
		}
	}
	if s.CellularRate > 0 && s.CellularPrice() <= roomyPrice {
		return min(best, 1)
	}
	return best
}
