package citygen

import (
	"math"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// A power cut takes darkShare of the access points, over cutS.
	darkShare, cutS = 0.06, 60
	// On the worst evening the origin's leader is lost leaderS after the cut begins, which is in the midst of its repair.
	leaderS = 120
)

func (c Config) hasJam() bool { return c.Kind == Rush || c.Kind == Worst }
func (c Config) hasCut() bool { return c.Kind == PowerCut || c.Kind == Worst }

// cutAt gives when the power cut begins. On the worst evening the jam has built up by then.
func (c Config) cutAt() float64 {
	if c.Kind == Worst {
		return c.WarmupS + math.Round(c.ScoredS/3)
	}
	return c.WarmupS
}

// darkSites gives those that the run's power cut takes: around any site or, on the worst evening, around the
// most crowded one.
func (c Config) darkSites(sites []geo.Point, live []scenario.Vehicle, r *rand.Rand) []int {
	size := int(math.Ceil(darkShare * float64(len(sites))))
	switch {
	case c.Kind == Worst:
		crowds := peakCrowds(live, len(sites))
		return around(sites[slices.Index(crowds, slices.Max(crowds))], sites, size, r)
	case c.hasCut():
		return patch(sites, size, r)
	}
	return nil
}
