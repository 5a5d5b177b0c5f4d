package score

import "velmora.example/roadside.git/internal/scenario"

// A title is a surprise if it has surpriseShare of the run's views, and surpriseFactor times what
// was forecast. Chance alone gives many a rare title the second, and none both.
const surpriseShare, surpriseFactor = 0.005, 10

// Surprises marks the much watched titles that nobody forecast.
func Surprises(city *scenario.City, live *scenario.Live) []bool {
	shares := make([]float64, len(city.Titles))
	for _, v := range live.Views {
		shares[v.Title] += 1 / float64(len(live.Views))
	}
	forecasts := 0.0
	for _, t := range city.Titles {
		forecasts += t.Forecast
	}
	marks := make([]bool, len(city.Titles))
	for i, t := range city.Titles {
		marks[i] = shares[i] >= surpriseShare && shares[i]*forecasts > surpriseFactor*t.Forecast
	}
	return marks
}
