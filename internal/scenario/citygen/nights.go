package citygen

import (
	"fmt"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/scenario/audience"
)

const (
	turnoverShare = 1500.0 / audience.ReferenceTitles
	// After a release, nightShare of the vehicles are out for nightS, and then dayShare of them for dayS.
	nightShare, nightS = 0.1, 10 * 3600
	dayShare, dayS     = 0.5, 10 * 3600
	// A day's peak is scored from peakWarmupS on, when the views that began with it have spread out.
	peakWarmupS = 3600
)

func (c Config) beginsAtNight() bool { return c.Kind == Release || c.Kind == Day }

// release gives the time of the run's release, if it has one.
func (c Config) release() (at float64, ok bool) {
	if c.beginsAtNight() {
		return c.WarmupS, true
	}
	return 0, c.Night > 0 || c.Kind == Worst
}

func (c Config) scoredFrom() float64 {
	if c.Kind == Day {
		return c.WarmupS + nightS + dayS + peakWarmupS
	}
	return c.WarmupS
}

// setsOut gives the time by which a vehicle of a whole day is on the road. It then stays out.
func (c Config) setsOut(vehicle int) float64 {
	switch share := float64(vehicle) / float64(c.Vehicles); {
	case share < nightShare:
		return 0
	case share < dayShare:
		return c.WarmupS + nightS
	}
	return c.WarmupS + nightS + dayS
}

// tonight gives the name under which the run's night draws something, so that no two nights are alike.
func (c Config) tonight(name string) string {
	if c.Night <= 1 {
		return name
	}
	return fmt.Sprint(name, c.Night)
}

// catalogue gives the titles on both sides of the run's release.
func (c Config) catalogue(seed draw.Seed) audience.Catalogue {
	if _, ok := c.release(); ok {
		c.Turnover = turnoverShare
	}
	catalogue := audience.NewCatalogue(c.Taste, seed)
	for night := 2; night <= c.Night; night++ {
		catalogue = catalogue.Next(c.Taste, night, seed)
	}
	return catalogue
}
