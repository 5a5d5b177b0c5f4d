package citygen

import (
	"math"

	"velmora.example/roadside.git/internal/scenario"
)

// crowdS is the time over which a crowd is counted.
const crowdS = 300

// peakCrowds gives the most tablets that each access point has had in range, as a mean over crowdS.
func peakCrowds(vehicles []scenario.Vehicle, aps int) []float64 {
	type slot struct{ ap, number int32 }
	crowds, peaks := map[slot]float64{}, make([]float64, aps)
	for _, v := range vehicles {
		for _, c := range v.Contacts {
			at := slot{c.AP, int32(c.Enter / crowdS)}
			crowds[at] += min(float64(c.Leave-c.Enter), crowdS) / crowdS
			peaks[c.AP] = max(peaks[c.AP], crowds[at])
		}
	}
	return peaks
}

// announceCrowds gives what an operator would say who had seen the same jam on another day: a round number
// for each access point that had many more tablets than usual.
func announceCrowds(city *scenario.City, anotherDay []scenario.Vehicle) (all []scenario.Announcement) {
	const manyMore, round = 1.5, 10
	usual := peakCrowds(city.History.Vehicles, len(city.APs))
	for ap, crowd := range peakCrowds(anotherDay, len(city.APs)) {
		if crowd >= manyMore*usual[ap]+round {
			tablets := min(round*math.Round(crowd/round), scenario.MaxCrowd)
			all = append(all, scenario.Announcement{From: city.ScoreFromS, To: city.ScoreToS, Kind: scenario.Crowd, AP: int32(ap), Tablets: tablets})
		}
	}
	return all
}

// announceAway turns a power cut into maintenance.
func (c Config) announceAway(dark []int) (all []scenario.Announcement) {
	to := c.scoredFrom() + c.ScoredS
	if c.PowerBackS > 0 {
		to = c.cutAt() + cutS + c.PowerBackS
	}
	for _, ap := range dark {
		all = append(all, scenario.Announcement{From: c.cutAt(), To: to, Kind: scenario.Away, AP: int32(ap)})
	}
	return all
}
