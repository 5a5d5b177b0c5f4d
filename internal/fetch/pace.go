package fetch

import (
	"math"

	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/pacing"
)

// The origin paces a full district by a horizon, in seconds. A tablet whose next missing chunk is due that far off fetches
// as fast as it plays. One with less in hand goes faster, and one with more slower. journal/pacing.md has the trials.
const (
	// Below betterHorizon no tablet takes a better rung than the lowest, and below lowestHorizon none takes that in
	// place of a last resort. Each has its own limits, up to twice as high, so that demand follows the horizon smoothly.
	// A higher lowestHorizon helps weak signals in the dark, and leaves a jam's cellular idle at times.
	betterHorizon, lowestHorizon = 300.0, 30.0
	// A district is slow below slowHorizon, and full below fullHorizon.
	slowHorizon, fullHorizon = 900.0, 150.0
	// A horizon that is not renewed doubles every paceFades seconds.
	paceFades = 40.0
)

// pace is what a tablet and the origin have told each other of its district.
type pace struct {
	district flow.District
	// word is the last horizon, or 0, and heard is when it came.
	word, heard, luck float64
	// untold is the last sample of the link's rate, or 0, and tellAt when the origin may be told of another.
	untold, tellAt float64
}

// news gives what the origin is told with a get.
func (t *Trip) news(now float64) pacing.News {
	p := &t.modem.pace
	news := pacing.News{Group: pacing.Group{District: p.district, Dark: !t.inRange && now > t.lastMet+strandedAfter}}
	if p.untold > 0 && now >= p.tellAt {
		news.Rate, p.untold, p.tellAt = float32(p.untold), 0, now+pacing.TellEvery
	}
	return news
}

// SetPace takes the horizon that came with the origin's answer to a get. luck is as for SetRation.
func (t *Trip) SetPace(now, horizon, luck float64) {
	p := &t.modem.pace
	p.word, p.heard, p.luck = horizon, now, luck
}

func (p *pace) horizon(now float64) float64 {
	if !(p.word > 0) || p.word >= pacing.Open {
		return math.Inf(1)
	}
	return p.word * math.Exp2((now-p.heard)/paceFades)
}

func (p *pace) isSlow(now float64) bool     { return p.horizon(now) < slowHorizon }
func (p *pace) isFull(now float64) bool     { return p.horizon(now) < fullHorizon }
func (p *pace) barsBetter(now float64) bool { return p.horizon(now) < betterHorizon*(1+p.luck) }
func (p *pace) barsLowest(now float64) bool { return p.horizon(now) < lowestHorizon*(1+p.luck) }

// hasTurn reports whether the pace lets the link start on a chunk ahead of time.
func (c *cellular) hasTurn(now float64, i int32) bool {
	const lookEvery = 0.5
	ahead := max(c.Clock.Due(i)-now, 0) / c.Trip.modem.pace.horizon(now)
	wait := c.progress.started + c.Clock.track.Seconds*ahead*ahead*ahead - now
	if wait > 0 {
		c.desk.wakeBy(now, now+min(wait, max(wait/4, lookEvery), paceFades))
	}
	return wait <= 0
}
