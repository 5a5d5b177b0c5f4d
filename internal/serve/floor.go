package serve

const (
	// fillFloor is the share of the backhaul that waiting repair or fill gets at least, over time.
	fillFloor = 0.1
	// longestPause is the most seconds for which fill may live on what it got beyond that.
	longestPause = 10
)

// floor keeps count of how far fill is ahead of its floor. While it is, viewers have the whole link.
// So the floor costs them nothing, unless they would keep the link busy for over nine tenths of the time.
type floor struct {
	// ahead is in seconds of the floor, and trend is its change in a second.
	ahead, trend, at float64
}

func (f *floor) advance(now float64) {
	f.ahead, f.at = min(max(f.ahead+f.trend*(now-f.at), 0), longestPause), now
}

// grant notes the share of the link that fill has from now on.
func (f *floor) grant(waiting bool, share float64) {
	if f.trend = 0; waiting {
		f.trend = share/fillFloor - 1
	}
}

// pullRate is the rate of the running pull.
func (s *Scheduler) pullRate(now float64) float64 {
	const little = 0.01
	if s.fill == NoFill || s.floor.ahead < little {
		return s.viewerRate()
	}
	s.wakeBy(now, now+s.floor.ahead)
	return s.cfg.BackhaulRate
}
