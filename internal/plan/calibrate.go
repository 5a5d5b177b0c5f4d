package plan

import (
	"math"
	"slices"
)

// Poor forecasts are spread more widely than the truth, so the highest are too high on average, and the lowest
// too low. journal/picture.md has the trials.
const (
	// With under leastViews in all, the curve would be mostly luck, and forecasts are taken as they are.
	leastViews = 1000
	// The curve from forecast to views is fitted at curvePoints.
	curvePoints = 65
	// Each point goes by the forecasts within a factor of about two. Less follows the luck of a few titles.
	curveWidth = 0.7
	// farWeight is what any other counts, so that a point with no views near it has a value.
	farWeight = 1e-6
	// slopeViews is how many views it takes to doubt that views are in proportion to forecasts.
	slopeViews = 3
	// fitRounds of Newton's method settle a slope, which stays between 0 and mostSlope.
	fitRounds, mostSlope = 8, 2
)

// A calibration sums tracks and their views at even steps of the logarithm of their forecasts.
type calibration struct {
	low, step     float64
	tracks, views [curvePoints]float64
}

// calibrated gives the tracks with each forecast turned into the views that tracks of about that forecast have had.
// A new track's is only brought to the same unit, since it was made in another way, and may lie beyond all that were measured.
func calibrated(tracks []Track) []Track {
	low, high := math.Inf(1), math.Inf(-1)
	var forecasts, views float64
	for _, t := range tracks {
		if t.hasTriedForecast() {
			low, high = min(low, math.Log(t.Forecast)), max(high, math.Log(t.Forecast))
			forecasts, views = forecasts+t.Forecast, views+t.Views
		}
	}
	if views < leastViews {
		return tracks
	}
	c := calibration{low: low, step: max(high-low, 1e-9) / (curvePoints - 1)}
	for _, t := range tracks {
		if t.hasTriedForecast() {
			c.add(t.Forecast, t.Views)
		}
	}
	var curve [curvePoints]float64
	for point := range curve {
		curve[point] = c.viewsAt(point)
	}
	tracks = slices.Clone(tracks)
	for i, t := range tracks {
		if !t.hasTriedForecast() {
			tracks[i].Forecast *= views / forecasts
			continue
		}
		point, part := c.place(t.Forecast)
		tracks[i].Forecast = curve[point] * math.Pow(curve[point+1]/curve[point], part)
	}
	return tracks
}

func (t *Track) hasTriedForecast() bool { return t.Forecast > 0 && !t.New }

// place gives the point below a forecast, and the part of the way to the next.
func (c *calibration) place(forecast float64) (point int, part float64) {
	at := (math.Log(forecast) - c.low) / c.step
	point = min(max(int(at), 0), curvePoints-2)
	return point, at - float64(point)
}

func (c *calibration) add(forecast, views float64) {
	point, part := c.place(forecast)
	for n, share := range [2]float64{1 - part, part} {
		c.tracks[point+n] += share
		c.views[point+n] += share * views
	}
}

// viewsAt gives the mean views of a track at a point, by a local Poisson regression.
func (c *calibration) viewsAt(point int) (level float64) {
	var distances, weights [curvePoints]float64
	var views, viewsMoment float64
	for k := range weights {
		x := float64(k-point) * c.step
		distances[k], weights[k] = x, math.Exp(-x*x/(2*curveWidth*curveWidth))+farWeight
		views += weights[k] * c.views[k]
		viewsMoment += weights[k] * c.views[k] * x
	}
	slope := 1.0
	for range fitRounds {
		var mass, moment, secondMoment float64
		for k, x := range distances {
			fitted := weights[k] * c.tracks[k] * math.Exp(slope*x)
			mass += fitted
			moment += fitted * x
			secondMoment += fitted * x * x
		}
		level = views / mass
		gradient := viewsMoment - level*moment + slopeViews*(1-slope)
		curvature := level*(secondMoment-moment*moment/mass) + slopeViews
		slope = min(max(slope+gradient/curvature, 0), mostSlope)
	}
	return level
}
