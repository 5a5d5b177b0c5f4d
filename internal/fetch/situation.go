package fetch

import (
	"cmp"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
)

// Situation is all that a view knows. A Policy must not change it, other than by Outlook.Walk.
type Situation struct {
	Config
	Trip    *Trip
	Ladder  Ladder
	Clock   Clock
	Buffer  Buffer
	Site    Site
	Outlook Outlook
	// Awaited are the chunks that an access point ahead has been asked to pull, in their planned rungs.
	Awaited   chunk.Set
	unsourced unsourced
	jam       jam
	cover     cover
	member
	// rungs has the ladder's, and then any last resort.
	rungs Ladder
	// playing is the ladder's rung that was last handed to the player. It is the lowest if resorted says that the last resort was.
	playing  int
	resorted bool
}

// Leave gives when this contact is likely to end. A vehicle that has stayed twice as long as is usual is
// standing, and is taken to stay as long again as it has stood.
func (s *Situation) Leave(now float64) float64 {
	usual := s.Trip.entered + s.Outlook.stay*s.Trip.lately - s.Join
	overdue := now - usual - s.Outlook.stay
	if overdue > 0 {
		return now + overdue
	}
	return usual
}

// inJam tells a jam from a busy corner. Either the vehicle is much slower than is usual, or the backhaul here
// has room only for bids for the lowest rung.
func (s *Situation) inJam(now float64) bool {
	const nearlyAll = 0.95
	heldUp := s.Trip.lately > crawlFrom || now-s.Trip.entered > crawlFrom*s.Outlook.stay
	floorsOnly := s.Site.Load.BackhaulTaken[flow.Level(floorBid)-1] > nearlyAll
	return heldUp || floorsOnly
}

// behind gives the seconds by which the view's chunks are wanted before they are due. A view with one rung
// keeps the deadlines that it began with, and one with a ladder has nothing to catch up with.
func (s *Situation) behind() float64 {
	const longestStall = 600 // A player that is further behind was paused.
	if len(s.Ladder) > 1 || s.Clock.Stalled > longestStall {
		return 0
	}
	return s.Clock.Stalled
}

// late reports a chunk whose first deadline has passed.
func (s *Situation) late(now float64, i int32) bool { return s.Clock.Due(i)-s.behind() < now }

// cellularRate is the best guess at that link's rate.
func (s *Situation) cellularRate() float64 {
	if s.CellularRate <= 0 {
		return 0
	}
	return cmp.Or(s.Trip.modem.rate, s.CellularRate)
}

// CellularPrice gives what cellular bytes cost the view here. With one rung they buy no picture, and keeping the film
// playing comes before the budget.
func (s *Situation) CellularPrice() float64 {
	m := &s.Trip.modem
	if len(s.Ladder) == 1 {
		return oneRungPrice + m.surcharge()
	}
	return m.price + m.surcharge()
}

// thrift is 1 unless cellular is cheap, and then falls with its price. A fallback starts that much sooner,
// so a link that is slow at times costs less picture.
func (s *Situation) thrift() float64 {
	const least = 0.25 // The price is the origin's word, and may be anything.
	return min(max(s.CellularPrice()/cheapPrice, least), 1)
}

// caution scales all that a view holds back for fear of running short. Cheap cellular makes a shortage cheap, and
// the view would otherwise spend it on chunks that the road was going to bring.
func (s *Situation) caution() float32 { return float32(s.thrift() * s.thrift()) }
