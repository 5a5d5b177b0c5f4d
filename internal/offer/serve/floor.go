package serve

import "velmora.example/roadside.git/internal/model/flow"

const (
	// FillFloor is the share of the backhaul that waiting repair or fill gets at least, over time.
	FillFloor = 0.1
	// LeastFloor is what bulk fill is left with where viewers are short of backhaul.
	LeastFloor = 0.015
	// longestPause is the most seconds by which fill may get ahead of that, or fall behind.
	longestPause = 10
)

// floor keeps count of how far fill is ahead of its floor. While it is, viewers have the whole link.
// So the floor costs them nothing, unless they would keep the link busy for over nine tenths of the time.
// Even then an opening has the whole link, and fill makes up for it later.
type floor struct {
	// ahead is in seconds of the floor, and trend is its change in a second.
	ahead, trend, at float64
}

func (f *floor) advance(now float64) {
	f.ahead, f.at = min(max(f.ahead+f.trend*(now-f.at), -longestPause), longestPause), now
}

// grant notes the share of the link that fill has from now on.
func (f *floor) grant(waiting bool, share, least float64) {
	if f.trend = 0; waiting {
		f.trend = share/least - 1
	}
}

// Floor is the share of the backhaul that fill gets at least. That of bulk fill shrinks where each of
// its bytes would push a viewer's onto cellular: where the backhaul goes to high bids, or cellular is slow.
func (s *Scheduler) Floor() float64 {
	if s.fill != BulkFill {
		return FillFloor
	}
	l := &s.meter.load
	dear := (float64(s.meter.backhauls.servedFrom(flow.Level(dearPrice))) - dearFrom) / dearSpan
	strained := float64(l.Strain) / strainSpan
	return max(FillFloor*(1-max(dear, strained, 0)), LeastFloor)
}

// pullRate is the rate of the running pull.
func (s *Scheduler) pullRate(now float64, p *pull) float64 {
	const little, makingUp = 0.05, 1.1
	pause := s.floor.ahead
	if p.opening {
		pause += longestPause / 2
	}
	switch {
	case s.fill == NoFill:
		return s.cfg.BackhaulRate
	case pause > little:
		s.wakeBy(now, now+pause)
		return s.cfg.BackhaulRate
	case s.floor.ahead < -little:
		return s.cfg.BackhaulRate * (1 - makingUp*s.Floor())
	}
	return s.viewerRate()
}
