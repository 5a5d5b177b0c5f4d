package plan

import (
	"cmp"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/base/ranking"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan/journey"
)

// The planner sorts renditions into rungs that each halve the size. Every rung has lanes of its own,
// which go where journeys are likely to play it: the smaller ones where the links are short.

// uses are the shares of viewing on each rung.
type uses [placement.Rungs]float64

// supply is what a tablet gets of each link, as a multiple of the full rendition's bitrate.
type supply struct{ relay, radio float64 }

// uses estimates which rungs are played on such links. Viewers lie around the rung that just fits,
// and where the full one fits with ease, none are below it.
func (s supply) uses() (u uses) {
	affordable := min(radioReach*s.radio, relayReach*s.relay)
	fitting := min(max(-rungSlope*math.Log2(affordable), 0), placement.Rungs-1)
	for rung := range u {
		distance := (float64(rung) - fitting) / rungSpread
		u[rung] = math.Exp(-distance * distance)
		if distance > 0 {
			u[rung] *= min(fitting, 1)
		}
	}
	total := sum(u[:])
	for rung := range u {
		u[rung] /= total
	}
	u[placement.Rungs-1] += floorUse * min(fitting, 1)
	return u
}

// ladders is how the input's tracks form ladders, and how much each rung is played.
type ladders struct {
	// rungs gives each track's rung, and plays its share of all plays.
	rungs []uint8
	plays []float64
	// needs is nil without ladders.
	needs []float64
	// bitrate is that of the mean view's full rendition, in bytes a second.
	bitrate float64
	// leastCrowd is assumed of every access point.
	leastCrowd float64
	// mean is over the whole city. It is zero unless rungs are placed by the roads that play them.
	mean uses
}

func (in *Input) ladders() ladders {
	var full []Track
	slots := map[chunk.TrackID]int{}
	for _, t := range in.Tracks {
		if t.Full == 0 {
			slots[t.ID] = len(full)
			full = append(full, t)
		}
	}
	l := ladders{rungs: make([]uint8, len(in.Tracks)), plays: popularity(calibrated(full))}
	for slot, t := range full {
		l.bitrate += l.plays[slot] * float64(t.Bytes) / max(t.Seconds, 1e-3)
	}
	l.bitrate = max(l.bitrate, 1)
	if len(full) < len(in.Tracks) {
		l.split(in, full, slots)
	}
	return l
}

// Ranked gives each ladder's largest track, and each track that is in no ladder, the most played first.
func (in *Input) Ranked() (ranked []*Track) {
	full := slices.DeleteFunc(slices.Clone(in.Tracks), func(t Track) bool { return t.Full != 0 })
	for _, slot := range ranking.Of(popularity(calibrated(full))) {
		ranked = append(ranked, &full[slot])
	}
	return ranked
}

// A byte of a last resort is worth resortWorth of one of the smallest rung, since cellular and backhauls carry it for most.
// More takes room from full copies, and spares a jam nothing. journal/last-resort.md has the trials.
const resortWorth = 0.25

// split deals each title's plays out to the rungs of its ladder. Last resorts go in the lanes of the catalogue's smallest
// rung, which lie where jams are. They change nothing for the other tracks.
func (l *ladders) split(in *Input, full []Track, slots map[chunk.TrackID]int) {
	var smallest uint8
	for i := range in.Tracks {
		if t := &in.Tracks[i]; t.Full != 0 && !t.LastResort {
			smallest = max(smallest, rungOf(t, &full[slots[t.Full]]))
		}
	}
	popular, mean := l.plays, uses{1}
	if smallest > 0 {
		if !in.wellMeasured() {
			l.leastCrowd = unmeasuredCrowd
		}
		mean = l.meanUses(in)
		need := needs(popular)
		for _, t := range in.Tracks {
			l.needs = append(l.needs, need[slots[cmp.Or(t.Full, t.ID)]])
		}
	}
	l.plays = make([]float64, len(in.Tracks))
	steps := make([]int, len(full))
	for i := range in.Tracks {
		t := &in.Tracks[i]
		slot := slots[cmp.Or(t.Full, t.ID)]
		if in.RungUse != nil {
			l.plays[i] = popular[slot] * in.RungUse[min(steps[slot], len(in.RungUse)-1)]
			steps[slot]++
			continue
		}
		// A copy is worth the backhaul that it saves, which halves with each rung.
		rung := rungOf(t, &full[slot])
		saves := math.Exp2(-float64(rung))
		if t.LastResort && t.Full != 0 {
			rung, saves = smallest, resortWorth*float64(t.Bytes)/float64(max(full[slot].Bytes, 1))
		}
		l.plays[i] = popular[slot] * mean[rung] * saves
		if !in.SharedLanes && smallest > 0 {
			l.rungs[i], l.mean = rung, mean
		}
	}
}

// rungOf gives the rung that a track is nearest to in size.
func rungOf(t, full *Track) uint8 {
	if t.Full == 0 {
		return 0
	}
	halvings := math.Round(math.Log2(float64(full.Bytes) / float64(max(t.Bytes, 1))))
	return uint8(min(max(halvings, 1), placement.Rungs-1))
}

func (in *Input) wellMeasured() bool {
	contacts := 0
	for _, v := range in.Vehicles {
		contacts += len(v.Contacts)
	}
	return journey.WellMeasured(float64(contacts), len(in.APs))
}

func (l *ladders) crowdAt(ap AP) float64 { return max(ap.Crowd, l.leastCrowd) }

// supplyAt gives what a tablet gets at an access point in its usual crowd. An unknown radio is plenty.
func (l *ladders) supplyAt(in *Input, ap AP) supply {
	const plenty = 4
	demand := l.bitrate * (1 + l.crowdAt(ap))
	return supply{relay: ap.Backhaul / demand, radio: min(cmp.Or(ap.Radio, in.RadioRate, math.Inf(1))/demand, plenty)}
}

// meanUses weighs each access point's uses by its crowd.
func (l *ladders) meanUses(in *Input) (mean uses) {
	// A rung that is hardly played still needs levels that can be told apart.
	const least = 0.01
	crowds := 0.0
	for _, ap := range in.APs {
		crowd := l.crowdAt(ap) + least
		crowds += crowd
		for rung, use := range l.supplyAt(in, ap).uses() {
			mean[rung] += crowd * use
		}
	}
	for rung := range mean {
		mean[rung] = max(mean[rung]/max(crowds, least), least)
	}
	return mean
}
