package flow

import "math"

// An Audience says how long a city's passengers watch. Its n-th byte is the 255ths of views that last
// longer than AudienceAge(n), unless their title ends first. Any bytes are safe to read as one.
type Audience []uint8

const (
	// AudiencePoints reach from half a minute to four hours.
	AudiencePoints = 19
	firstAge       = 30
	// usualViewSeconds is the mean view where none has been measured.
	usualViewSeconds = 900
)

// AudienceAge gives the seconds of a view that the n-th point stands for. Every second point doubles them.
func AudienceAge(n int) float64 { return firstAge * math.Exp2(float64(n)/2) }

// NewAudience samples a curve of the share of views that last longer than so many seconds.
func NewAudience(staying func(seconds float64) float64) Audience {
	a := make(Audience, AudiencePoints)
	for n := range a {
		a[n] = pack(float32(staying(AudienceAge(n))), 1)
	}
	return a
}

var audienceAges = func() (ages [AudiencePoints]float64) {
	for n := range ages {
		ages[n] = AudienceAge(n)
	}
	return ages
}()

// MeanSeconds gives how long a view lasts on average, unless its title ends first.
func (a Audience) MeanSeconds() (mean float64) {
	from := 0.0
	for _, to := range audienceAges {
		mean += (to - from) * a.Staying((from+to)/2)
		from = to
	}
	return mean
}

// Staying gives the share of views that last longer than so many seconds. It never rises. Beyond the
// last point that enough views reached, the rest are taken to last half as long again as they have.
func (a Audience) Staying(seconds float64) float64 {
	const enough = 8
	age, share := 0.0, 1.0
	for n, point := range a[:min(len(a), AudiencePoints)] {
		nextAge, nextShare := audienceAges[n], min(max(float64(point), 1)/math.MaxUint8, share)
		if seconds < nextAge {
			return share + (nextShare-share)*(seconds-age)/(nextAge-age)
		}
		age, share = nextAge, nextShare
		if point < enough {
			past := age / seconds
			return share * past * past * past
		}
	}
	return share * math.Exp(-(seconds-age)/max(age, usualViewSeconds))
}
