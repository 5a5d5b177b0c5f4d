package plan

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// The curve of how long views last has a point every tickS seconds.
	tickS = 4
	ticks = 4 * 3600 / tickS

	// What is assumed of viewers counts as much as priorViews measured views.
	priorViews   = 20
	priorResumed = 0.2
	priorStayS   = 1500
)

// Demand is the model of what is watched: which tracks, from where and for how long.
type Demand struct {
	// Popularity gives each of the input's tracks its share of all plays.
	Popularity []float64

	ladders ladders
	resumed float64   // share of views that begin in mid-title, anywhere alike
	watched []float64 // expected seconds that a view plays of its first so many ticks
	typical float64   // length of a viewed title
}

// Demand fits the model to the input's forecasts and measured views.
func (in *Input) Demand() *Demand {
	ladders := in.ladders()
	d := fitViews(in.Views)
	d.Popularity, d.ladders = ladders.plays, ladders
	all := sum(d.Popularity)
	for i, t := range in.Tracks {
		d.typical += d.Popularity[i] * t.length() / all
	}
	return d
}

// Audience gives the share of views that last longer than so many seconds, unless their title ends first.
func Audience(views []View) (staying func(seconds float64) float64) {
	d := fitViews(views)
	return func(seconds float64) float64 { return (d.within(seconds+tickS) - d.within(seconds)) / tickS }
}

// fitViews fits where views begin and how long they last.
func fitViews(measured []View) *Demand {
	d := &Demand{watched: make([]float64, ticks+1)}
	// A view that ran to the title's end says only that the viewer would have stayed that long.
	left, ended := make([]float64, ticks+1), make([]float64, ticks+1)
	views, resumed := 0.0, 0.0
	for _, v := range measured {
		if !(v.Played > 0) {
			continue
		}
		tick := int(min(math.Ceil(float64(v.Played)/tickS), ticks))
		ended[tick]++
		if v.From+v.Played < v.Length-tickS/2 {
			left[tick]++
		}
		if views++; v.From > 0 {
			resumed++
		}
	}
	d.resumed = (resumed + priorViews*priorResumed) / (views + priorViews)
	staying := 1.0
	for tick := 1; tick <= ticks; tick++ {
		d.watched[tick] = d.watched[tick-1] + staying*tickS
		staying *= 1 - (left[tick]+priorViews*tickS/float64(priorStayS))/(views+priorViews)
		views -= ended[tick]
	}
	return d
}

func (t *Track) length() float64 { return float64(t.Count) * t.Seconds }

// popularity blends forecasts with measured views. It takes a forecast to be off by a random
// factor, whose spread it estimates from all tracks together, so good forecasts count for much
// and bad ones for little.
func popularity(tracks []Track) []float64 {
	tracks = withoutNovelty(tracks)
	forecasts, known, least := 0.0, 0.0, math.Inf(1)
	for _, t := range tracks {
		if t.Forecast > 0 {
			forecasts, known, least = forecasts+t.Forecast, known+1, min(least, t.Forecast)
		}
	}
	expected := make([]float64, len(tracks))
	var offered, views float64
	for i, t := range tracks {
		expected[i] = 1
		// No factor makes views of a forecast of none, so one that views belie says nothing.
		if t.Forecast > 0 || known > 0 && t.Views == 0 {
			expected[i] = max(cmp.Or(t.Forecast, least/2)/forecasts*known, 1e-9)
		}
		if !t.New {
			offered, views = offered+expected[i], views+t.Views
		}
	}
	if views > 0 {
		excess, weight := 0.1, 1.0
		for i, t := range tracks {
			expected[i] *= views / offered
			if e, w := expected[i], math.Pow(min(expected[i], 10), 2); !t.New {
				excess, weight = excess+w*((t.Views-e)*(t.Views-e)-t.Views)/(e*e), weight+w
			}
		}
		trust := 1 / min(max(excess/weight, 0.02), 4)
		for i, t := range tracks {
			if !t.New {
				expected[i] *= (trust + t.Views) / (trust + expected[i])
			}
		}
	}
	total := sum(expected)
	for i := range expected {
		expected[i] /= total
	}
	return expected
}

func sum[T int64 | float64](values []T) (total T) {
	for _, v := range values {
		total += v
	}
	return total
}

// within gives the expected seconds that a view plays of its first so many.
func (d *Demand) within(seconds float64) float64 {
	tick := int(min(max(seconds/tickS, 0), ticks-1))
	return d.watched[tick] + (seconds/tickS-float64(tick))*(d.watched[tick+1]-d.watched[tick])
}

// chances gives the chance that a view plays a position between from and to, split into views
// that began at the title's start and resumed ones.
func (d *Demand) chances(from, to, length float64) (fresh, resumed float64) {
	to = max(to, from+0.001)
	fresh = (1 - d.resumed) * (d.within(to) - d.within(from)) / (to - from)
	return fresh, d.resumed * d.within((from+to)/2) / max(length, to)
}

// Played gives the chance that a view of a title of this length plays a position between from and
// to, all in seconds.
func (d *Demand) Played(from, to, length float64) float64 {
	fresh, resumed := d.chances(from, to, length)
	return fresh + resumed
}

// Slack draws how long a view has played when it needs a chunk that starts between from and to.
func (d *Demand) Slack(r *rand.Rand, from, to float64) float64 {
	fresh, resumed := d.chances(from, to, d.typical)
	if r.Float64()*(fresh+resumed) < resumed {
		from, to = 0, (from+to)/2
	}
	at := d.within(from) + r.Float64()*(d.within(to)-d.within(from))
	tick, _ := slices.BinarySearch(d.watched, at)
	return min(max(float64(tick-1)*tickS, from), to)
}

// AnySlack draws how long a view has played when it needs any one of its chunks.
func (d *Demand) AnySlack(r *rand.Rand) float64 {
	tick, _ := slices.BinarySearch(d.watched, r.Float64()*d.within(d.typical))
	return float64(max(tick-1, 0)) * tickS
}
