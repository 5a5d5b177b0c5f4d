package plan

import (
	"math"
	"slices"
)

const (
	// It takes leastRelease titles to make a release, and leastNoveltyViews to measure its novelty. With fewer, a hit would pass for that.
	leastRelease, leastNoveltyViews = 20, 50
	// No title counts for more than mostNoveltyWeight views in that measure, or the few most watched would decide it.
	mostNoveltyWeight = 5
)

// withoutNovelty scales the views of the last release's titles down once another has come, to where they bear out their
// forecasts no better than older titles do. Their views still rank them among themselves.
func withoutNovelty(tracks []Track) []Track {
	var recent, older []Track
	for _, t := range tracks {
		switch {
		case t.New:
		case t.Recent:
			recent = append(recent, t)
		default:
			older = append(older, t)
		}
	}
	arriving := len(tracks) - len(recent) - len(older)
	if min(len(recent), len(older), arriving) < leastRelease {
		return tracks
	}
	ofRecent, ofOlder := viewsPerForecast(recent), viewsPerForecast(older)
	if ofOlder == 0 || ofRecent <= ofOlder {
		return tracks
	}
	tracks = slices.Clone(tracks)
	for i := range tracks {
		if tracks[i].Recent {
			tracks[i].Views *= ofOlder / ofRecent
		}
	}
	return tracks
}

// viewsPerForecast gives 0 if there are too few views to tell.
func viewsPerForecast(tracks []Track) float64 {
	weighed := func(mostForecast float64) (views, forecasts float64) {
		for _, t := range tracks {
			if t.Forecast > 0 {
				weight := min(mostForecast/t.Forecast, 1)
				views, forecasts = views+weight*t.Views, forecasts+weight*t.Forecast
			}
		}
		return views, forecasts
	}
	views, forecasts := weighed(math.Inf(1))
	if views < leastNoveltyViews {
		return 0
	}
	views, forecasts = weighed(mostNoveltyWeight * forecasts / views)
	return views / forecasts
}
