package journey

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
)

const ringSites = 40

// ringSample has journeys of up to ten stops, in both directions round a ring road.
func ringSample(r *rand.Rand) *Sample {
	vehicles := make([]scenario.Vehicle, 200)
	for v := range vehicles {
		ap, step := r.Int32N(ringSites), []int32{1, ringSites - 1}[v%2]
		for at := float32(0); at < 300; at += 10 {
			vehicles[v].Contacts = append(vehicles[v].Contacts, scenario.Contact{AP: ap, Enter: at, Leave: at + 10})
			ap = (ap + step) % ringSites
		}
	}
	traffic := NewTraffic(NewRoads(make([]Site, ringSites), nil, nil), vehicles, 0)
	return traffic.Sample(1, 2000, func(r *rand.Rand) float64 { return 90 * r.Float64() })
}

func TestACoverAgreesWithACountOfSingleJourneys(t *testing.T) {
	for name, c := range map[string]struct {
		weight func(r *rand.Rand) int
		share  float64
		within float64
	}{
		"one weight to a class": {func(r *rand.Rand) int { return []int{0, 1, 64, 65535}[r.IntN(4)] }, 1, 1e-6},
		"any weights":           {func(r *rand.Rand) int { return r.IntN(200) }, 1, 0.02},
		"crowded holders":       {func(*rand.Rand) int { return 64 }, 0.4, 0.06},
	} {
		t.Run(name, func(t *testing.T) {
			r := rand.New(rand.NewPCG(1, 1))
			sample := ringSample(r)
			weights, left := make([]uint16, sample.Len()), make([]float64, sample.Len())
			for j := range weights {
				weights[j] = uint16(c.weight(r))
				left[j] = float64(weights[j])
			}
			gain := func(ap int32) (total float64) {
				for _, j := range sample.Passing(ap) {
					total += left[j]
				}
				return total
			}
			weighing := Weighing{Weights: weights, Served: slices.Repeat([]float32{float32(c.share)}, ringSites)}
			bundled, single := sample.bundle(weighing)[0].Cover(), sample.singly(weighing).Cover()
			tolerance := c.within * gain(0)
			for _, holder := range r.Perm(ringSites) {
				for ap := range int32(ringSites) {
					require.InDelta(t, gain(ap), bundled.Gain(ap), tolerance)
					require.InDelta(t, gain(ap), single.Gain(ap), tolerance)
				}
				bundled.Add(int32(holder))
				single.Add(int32(holder))
				for _, j := range sample.Passing(int32(holder)) {
					left[j] *= 1 - c.share
				}
			}
		})
	}
}

func TestACopyAtOneFullRadioIsMadeUpForBestAtAnIdleOne(t *testing.T) {
	const holder, full, idle, share = 10, 9, 11, 0.25
	sample := ringSample(rand.New(rand.NewPCG(1, 1)))
	served := slices.Repeat([]float32{share}, ringSites)
	served[idle] = 1
	// secondCopy gives what one gains of the journeys that also pass the holder, as a part of what a first would.
	secondCopy := func(alike float64, ap int32) float64 {
		weights := make([]uint16, sample.Len())
		for _, j := range sample.Passing(holder) {
			weights[j] = 64
		}
		cover := sample.bundle(Weighing{Weights: weights, Served: served, Alike: alike})[0].Cover()
		first := cover.Gain(ap)
		cover.Add(holder)
		return float64(cover.Gain(ap) / first)
	}
	for alike, atFull := range map[float64]float64{0: 0.75, 0.5: 0.5, 1: 0} {
		require.InDelta(t, atFull, secondCopy(alike, full), 0.05, "alike by %v", alike)
		require.InDelta(t, 1-share, secondCopy(alike, idle), 0.05, "alike by %v", alike)
	}
}
