package tablets

import (
	"math/bits"

	"velmora.example/roadside.git/internal/fetch"
)

const (
	// mostChoices is more of the largest rung than a contact and the stops that it stages at can bring.
	mostChoices = 48
	// Greedy leaves a chunk within leaveWithin seconds of its deadline to cellular, unless the view has
	// stalled for longer than is bearable.
	leaveWithin, bearableStall = 4, 60
	// A chunk that is due bids dueBid, and half of that halfBidSeconds before. With lower bids the shared rescue
	// of the last seconds takes the links from chunks that could still be on time. Higher ones slow the starts.
	dueBid, halfBidSeconds = 30, 10
	// With one rung, lateBid is the part that is bid for a chunk that is late already, as by our tablet. A view
	// that has stalled then gets ahead again, and stalls a little more.
	lateBid = 0.2
)

// inOrder bids more for a chunk the sooner it is due.
type inOrder struct {
	// It takes and relays so far ahead.
	takeSeconds, relaySeconds float64
	// guided has it leave to its route what that should meet, and stage.
	guided bool
}

func (o inOrder) Guided() bool { return o.guided }

func (o inOrder) Plan(now float64, s *fetch.Situation, p *fetch.Plan) {
	for route := range s.Outlook.Routes() {
		s.Outlook.Walk(now, s, route, func(fetch.Stop) {})
	}
	rung := bola(now, s)
	for i := s.Clock.Next; i < s.Clock.Count(); i++ {
		p.Rungs[i] = uint8(rung)
	}
	o.listTakes(now, s, rung, &p.Takes)
	until := min(s.Clock.DueAfter(now+o.relaySeconds), s.Clock.Count())
	for i := s.Buffer.Missing(s.Clock.Next); i < until && len(p.Relays) < mostChoices; i = s.Buffer.Missing(i + 1) {
		part := p.Part(i)
		if !s.Site.Offers(part) && !s.Outlook.Expects(part) && !s.Awaited.Has(i) {
			p.Relays.Add(part, bid(now, s, i))
		}
	}
	p.LeaveWithin = 0
	if o.guided && len(s.Ladder) == 1 && s.Clock.Stalled < bearableStall {
		p.LeaveWithin = leaveWithin + s.Clock.Stalled
	}
}

// listTakes lists the offered chunks that are missing, in the planned rung or a better one.
func (o inOrder) listTakes(now float64, s *fetch.Situation, rung int, takes *fetch.Choices) {
	until := min(s.Clock.DueAfter(now+o.takeSeconds), s.Clock.Count())
	most := int(2 * mostChoices / s.Ladder[rung].Size)
	for word := s.Clock.Next / 64; word*64 < until && len(*takes) < most; word++ {
		listed := s.Buffer.Playable().Word(word)
		for r := rung; r >= 0; r-- {
			for left := s.Site.Word(r, word) &^ listed; left != 0; left &= left - 1 {
				i := word*64 + int32(bits.TrailingZeros64(left))
				if i >= s.Clock.Next && i < until {
					takes.Add(fetch.Part{Index: i, Rung: r}, bid(now, s, i))
				}
			}
			listed |= s.Site.Word(r, word)
		}
	}
}

func bid(now float64, s *fetch.Situation, i int32) float64 {
	bid := dueBid / (1 + max(s.Clock.Due(i)-now, 0)/halfBidSeconds)
	late := s.Clock.Due(i)-s.Clock.Stalled < now
	if late && len(s.Ladder) == 1 {
		return bid * lateBid
	}
	return bid
}
