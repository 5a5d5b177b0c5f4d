package plan

import (
	"cmp"
	"math"
	"slices"
)

// popularity gives each track's share of all views, from its forecast and its measured views.
func popularity(tracks []Track) []float64 {
	expected := forecasts(tracks)
	if slices.ContainsFunc(tracks, func(t Track) bool { return !t.New && t.Views > 0 }) {
		calibrate(tracks, expected)
		blend(tracks, expected)
	}
	total := sum(expected)
	for i := range expected {
		expected[i] /= total
	}
	return expected
}

// forecasts gives each track's as a multiple of the mean, and stands in for those that are missing.
func forecasts(tracks []Track) []float64 {
	total, known, least := 0.0, 0.0, math.Inf(1)
	for _, t := range tracks {
		if t.Forecast > 0 {
			total, known, least = total+t.Forecast, known+1, min(least, t.Forecast)
		}
	}
	expected := make([]float64, len(tracks))
	for i, t := range tracks {
		expected[i] = 1
		// No factor makes views of a forecast of none, so one that views belie says nothing.
		if t.Forecast > 0 || known > 0 && t.Views == 0 {
			expected[i] = max(cmp.Or(t.Forecast, least/2)/total*known, 1e-9)
		}
	}
	return expected
}

// blend moves each track's expected views toward its measured ones. It takes a forecast to be off by a random
// factor, whose spread it estimates from all tracks together, so good forecasts count for much and bad ones for little.
func blend(tracks []Track, expected []float64) {
	var offered, views float64
	for i, t := range tracks {
		if !t.New {
			offered, views = offered+expected[i], views+t.Views
		}
	}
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
