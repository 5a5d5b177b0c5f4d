package fetch

import (
	"math"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/flow"
)

const (
	// cellularRoundTrip is taken off each sample, and one of less than shortestSample says too little. Both are in seconds.
	cellularRoundTrip, shortestSample = 0.06, 0.1
	// watchEvery is how often a get is checked. Less would measure mostly its round trip.
	watchEvery = 0.4
	// crowdKept of a crowd still counts at the next access point, and mostCrowd bounds what one's word can do.
	crowdKept, mostCrowd = 0.7, 256
)

// modem is what a tablet knows of its cellular link here and now. It outlives views.
type modem struct {
	// rate is in bytes a second, or 0 before there is any news. The real one may be lower by the factor pad.
	rate, pad float64
	// slowStart is the seconds that a get may lose before it has that rate, beyond a round trip.
	slowStart float64
	swing     swing
	spell     spell
	// price and district are what the origin last said that the link's bytes cost here. Its word takes minutes
	// to come round, so site comes on top at once, where the access point finds the link slow.
	price, district, site float64
	ration                ration
	pace                  pace
	// crowd is the largest at the last few access points. All of it turns to cellular if they lose power.
	crowd float64
	// These are yet to be told to an access point: the last sample of the rate, the bytes that the link has
	// brought, and those that were played, counted in the largest rung.
	measured, spent, watched float64
}

// hear takes in what other tablets have measured at an access point that has just been joined.
func (m *modem) hear(load *flow.Load) {
	m.site = siteSurcharge(load)
	m.crowd *= crowdKept
	if float64(load.Crowd) > m.crowd {
		m.crowd = min(float64(load.Crowd), mostCrowd)
	}
	theirs := float64(load.CellularRate)
	if !(theirs > 0) || math.IsInf(theirs, 1) {
		return
	}
	m.rate = theirs
	m.pad = math.Exp(spreadMargin * math.Min(math.Max(float64(load.CellularSpread), 0), 1))
}

// meanCellularRate gives what the link brings over time at a site. The site's own figure is a geometric mean, which
// is lower the more that rates are spread.
func meanCellularRate(load *flow.Load) float64 {
	spread := float64(load.CellularSpread)
	return float64(load.CellularRate) * (1 + spread*spread)
}

// siteSurcharge grows with the slowdown that an access point is sure of.
func siteSurcharge(load *flow.Load) float64 {
	samples := float64(load.CellularSamples)
	excess := float64(load.Slowdown)*samples/(samples+slowdownDoubt) - flow.FullAt
	if !(excess > 0) {
		return 0
	}
	return slowdownPrice * min(excess, flow.MostSlowdown)
}

// surcharge is what the link's bytes cost beyond the budget's price, since it is full.
func (m *modem) surcharge() float64 { return m.district + m.site }

// learn takes in the origin's word on the access point in range.
func (m *modem) learn(load flow.Load) {
	if load.CellularPrice > 0 {
		m.price, m.district = float64(load.CellularPrice), float64(load.Surcharge)
	}
}

// tell passes its news on, once.
func (m *modem) tell(l *bidding.Look) {
	l.CellularRate = float32(m.measured)
	l.Spent, l.Watched = float32(m.spent), float32(m.watched)
	m.measured = 0
	m.spent, m.watched = 0, 0
}

// measure takes in a get that has brought so many bytes by a time, and reports whether it was long enough to count. Its start is
// kept apart from its rate. A small chunk would otherwise show half of the link, and so only small ones would follow.
func (m *modem) measure(p *progress, end float64, bytes int64, isWhole bool) bool {
	seconds, running := end-p.started-cellularRoundTrip, end-p.running
	if seconds < shortestSample || running < shortestSample && !isWhole {
		return false
	}
	m.measured = max(max(float64(bytes), 1)/seconds, float64(bytes-p.startBytes)/max(running, shortestSample))
	if isWhole {
		lost := seconds - float64(bytes)/m.measured
		m.slowStart = max(lost, (m.slowStart+lost)/2)
	}
	m.rate, m.pace.untold = m.measured, m.measured
	return true
}

// A spell measures a link that several playbacks use. Their gets overlap, so each alone shows too little.
type spell struct {
	// open counts the gets under way. They have had the link for so many seconds before from.
	open                 int
	from, seconds, bytes float64
}

func (s *spell) begin(now float64) {
	if s.open == 0 {
		s.from = now + cellularRoundTrip
	}
	s.open++
}

// end takes in a get that has ended. It gives the rate, once there has been time enough to tell, and otherwise 0.
func (s *spell) end(now float64, bytes int64) (rate float64) {
	const longEnough = 1 // second
	s.open--
	s.seconds += max(now-s.from, 0)
	s.from, s.bytes = max(now, s.from), s.bytes+float64(bytes)
	if s.seconds >= longEnough {
		rate = max(s.bytes, 1) / s.seconds
		s.seconds, s.bytes = s.seconds/2, s.bytes/2 // Bytes count only when their gets end, so one sample alone is rough.
	}
	return rate
}

// progress follows the cellular get under way.
type progress struct {
	// heard is when it last brought bytes, or else began.
	started, heard float64
	heardBytes     int64
	// Its start lasted until running, and brought startBytes.
	running    float64
	startBytes int64
	// received is what it has brought. It had brought checkedBytes at the time checked, at the rate before that.
	received, checkedBytes int64
	checked, rate          float64
	// earlier has the two rates before that one.
	earlier [2]float64
	// stood is the seconds in which it brought nothing.
	stood float64
}

// excuse puts the first check off until after the start.
func (p *progress) excuse(until float64, bytes int64) {
	if until > p.checked {
		p.running, p.startBytes = until, bytes
		p.checked, p.checkedBytes = until, bytes
	}
}

// hear notes whether bytes have come since it was last called.
func (p *progress) hear(now float64) {
	if p.received > p.heardBytes {
		p.heard, p.heardBytes = now, p.received
	}
}

// check takes the latest rate, if it is time to.
func (p *progress) check(now float64) {
	if now >= p.checked+watchEvery {
		p.earlier = [2]float64{p.rate, p.earlier[0]}
		p.rate = max(float64(p.received-p.checkedBytes), 1) / (now - p.checked)
		if p.received == p.checkedBytes {
			p.stood += now - p.checked
		}
		p.checked, p.checkedBytes = now, p.received
	}
}

// end gives when a get of so many bytes should end, at a rate.
func (p *progress) end(now, bytes, rate float64) float64 {
	return now + max(bytes-float64(p.received), 0)/rate
}

// lastingRate passes over a dip that has lasted for under three checks.
func (p *progress) lastingRate() float64 { return max(p.rate, p.earlier[0], p.earlier[1]) }
