// Package citygen makes up a scenario of any size, with no outside data. The same Config gives the
// same scenario on any number of cores.
package citygen

import (
	"errors"
	"fmt"

	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/audience"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

// Kind says what happens in the run, when scoring begins.
type Kind string

// The kinds of run.
const (
	Evening  Kind = "evening"  // nothing but peak viewing
	Rush     Kind = "rush"     // 15% of the vehicles crowd onto one corridor
	PowerCut Kind = "powercut" // 6% of the access points, in one area, lose power within a minute
	Release  Kind = "release"  // a night with a tenth of the vehicles, on which 3 titles in 16 are replaced
	// Day is such a night of ten hours, then ten with half of the vehicles, and then the peak, which is scored from its second hour.
	Day Kind = "day"
	// Worst is a rush while a release goes out. Power is then cut where the crowd is thickest, and the origin loses its leader.
	Worst Kind = "worst"
)

// Config describes a scenario. Start from Default or Town.
type Config struct {
	audience.Taste
	Seed     uint64
	Kind     Kind
	Layout   Layout
	APs      int
	Vehicles int
	// Seats is how many passengers share each vehicle's tablet.
	Seats int
	// Night, if not 0, says which of several nightly releases the run has, from 1. In a kind that has none
	// of its own, it comes at time 0.
	Night int

	// Physics is at full scale. Its disks and its scored window are set from the fields below.
	Physics scenario.Physics
	// ChunkBytes scales the chunks, and the disks and links with them.
	ChunkBytes int64
	// DiskShare is the share of the catalogue that one disk can hold.
	DiskShare float64
	RangeM    float64

	HistoryS, WarmupS, ScoredS float64

	// Resumed is the share of views that begin in mid-title.
	Resumed float64
	// PopularityShift is the share of views that follow another order of popularity once scoring begins.
	PopularityShift float64
	// TrafficShift is the share of vehicles that go to other places in the run than in history.
	TrafficShift float64
	// KnownRoutes is the share of vehicles whose route is known.
	KnownRoutes float64
	// Gaps is the share of sites that get no access point, in patches.
	Gaps float64
	// StayS is the mean time for which a passenger watches, or 0 for a third of the title.
	StayS float64
	// Standing is the share of vehicles that stand beside one access point all through the run.
	Standing float64
	// NoCellular is the share of sites, in patches, around which there is no cellular.
	NoCellular float64
	// JamShare is the share of vehicles that are in the jam of a rush.
	JamShare float64
	// UnseenJam leaves the jam of a rush out of history.
	UnseenJam bool
	// Announced has the operator announce the jam as a crowd, and the power cut as maintenance.
	Announced bool
	// Fading gives each site and contact a Wi-Fi signal and a cellular rate of its own.
	Fading bool
	// Focus is how strongly trips are drawn to the centre, where 1 is an ordinary city.
	Focus float64
	// Surprise is the share of the run's views that go to a few titles which nobody expected.
	Surprise float64
	// Ragged has other sites fail too, during a power cut or a release.
	Ragged bool
	// Rough gives about half of the sites a thin uplink, and puts about a third behind NAT.
	Rough bool
	// PowerBackS is how long a power cut lasts, or 0 for the rest of the run.
	PowerBackS float64
}

// Default describes an evening in a city with the given number of access points. With 12,000 it is
// the size of the real city.
func Default(aps int) Config {
	return Config{
		Taste: audience.DefaultTaste(aps),
		Seed:  1, Kind: Evening, Layout: River, APs: aps, Vehicles: 5 * aps, Seats: 1,
		Physics: scenario.Reference(), ChunkBytes: scenario.Reference().ChunkBytes,
		// A disk holds 60 of 8,000 titles. In a small city it holds more, so that all disks together still fit 7.5 catalogues.
		DiskShare: min(max(60.0/audience.ReferenceTitles, 7.5/float64(max(aps, 1))), 0.4),
		RangeM:    traffic.DefaultRangeM,
		HistoryS:  3600, WarmupS: 1800, ScoredS: 1800,
		Resumed: audience.DefaultResumed, KnownRoutes: 0.5, Focus: 1, JamShare: 0.15,
	}
}

// Town describes two minutes in a town of 12 access points with small chunks, for demos and tests.
func Town() Config {
	c := Default(12)
	c.Layout, c.Vehicles, c.Titles, c.Chunks, c.ChunkBytes = Grid, 24, 8, 40, 12_000
	c.HistoryS, c.WarmupS, c.ScoredS = 1800, 10, 110
	return c
}

func (c Config) validate() error {
	for _, v := range []struct {
		name               string
		value, least, most float64
	}{
		{"access points", float64(c.APs), 2, 200_000},
		{"vehicles", float64(c.Vehicles), 1, 1_000_000},
		{"seats", float64(c.Seats), 1, audience.MostSeats},
		{"night", float64(c.Night), 0, 1000},
		{"titles", float64(c.Titles), 1, 1_000_000},
		{"chunks in a title", float64(c.Chunks), 1, 100_000},
		{"chunk bytes", float64(c.ChunkBytes), 100, 1e9},
		{"disk share", c.DiskShare, 0, 10},
		{"radio range", c.RangeM, 20, 1000},
		{"history seconds", c.HistoryS, 1, 86_400},
		{"warm-up seconds", c.WarmupS, 0, 86_400},
		{"scored seconds", c.ScoredS, 1, 86_400},
		{"power-back seconds", c.PowerBackS, 0, 86_400},
		{"Zipf exponent", c.Zipf, 0, 5},
		{"forecast error", c.ForecastError, 0, 5},
		{"resumed share", c.Resumed, 0, 1},
		{"popularity shift", c.PopularityShift, 0, 1},
		{"traffic shift", c.TrafficShift, 0, 1},
		{"share of known routes", c.KnownRoutes, 0, 1},
		{"focus", c.Focus, 0, 10},
		{"surprise share", c.Surprise, 0, 1},
		{"novelty", c.Novelty, 0.01, 100},
		{"seconds watched", c.StayS, 0, 86_400},
		{"standing share", c.Standing, 0, 1},
		{"share without cellular", c.NoCellular, 0, 1},
		{"share in the jam", c.JamShare, 0, 1},
		{"share of gaps", c.Gaps, 0, 0.8},
	} {
		if !(v.value >= v.least && v.value <= v.most) {
			return fmt.Errorf("%s: %.10g is not between %.10g and %.10g", v.name, v.value, v.least, v.most)
		}
	}
	const mostVehicleHours = 1e6
	if hours := float64(c.Vehicles*c.Seats) * (c.HistoryS + c.scoredFrom() + c.ScoredS) / 3600; hours > mostVehicleHours {
		return fmt.Errorf("%.0f vehicle-hours, counting each seat, would not fit in memory: the most is %.0f", hours, mostVehicleHours)
	}
	if c.Announced && !c.hasCut() && (!c.hasJam() || !c.UnseenJam) {
		return errors.New("there is nothing to announce: that takes a power cut, or a jam that history has not seen")
	}
	switch c.Kind {
	case Evening, Rush, PowerCut, Release, Day, Worst:
		return c.Physics.Validate()
	}
	return fmt.Errorf("kind %q is not evening, rush, powercut, release, day or worst", c.Kind)
}
