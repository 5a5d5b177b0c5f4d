package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/model/activity"
)

const (
	// A contact begins and ends at edgeDBm, rangeM from the mast, which is kerbM from the lane.
	edgeDBm, rangeM, kerbM = -82.0, 100.0, 10.0
	// leastPause is the shortest time with no full frame that counts as without data. A scan or a verdict takes less.
	leastPause = 0.3
)

// A contact is the time in range of one site, in seconds from the drive's start.
type contact struct {
	site         int
	enter, leave float64
}

// dBm falls with the cube of the distance, and by a further 10 dB a second out of range.
func (c contact) dBm(t float64) float64 {
	if outside := max(c.enter-t, t-c.leave); outside > 0 {
		return max(outOfRange, edgeDBm-10*outside)
	}
	along := (2*(t-c.enter)/(c.leave-c.enter) - 1) * math.Sqrt(rangeM*rangeM-kerbM*kerbM)
	return edgeDBm + 30*math.Log10(rangeM/math.Hypot(along, kerbM))
}

type road []contact

// newRoad has contacts of 5 to 40 s. They are 2 to 15 s apart, or share 35% of the shorter one with each neighbour.
func newRoad(overlaps bool, contacts int, seed uint64) (r road) {
	draw := rand.New(rand.NewPCG(seed, 0))
	lengths := []float64{5, 10, 15, 20, 30, 40}
	at, last := 8.0, 0.0
	for i := range contacts {
		if i%len(lengths) == 0 {
			draw.Shuffle(len(lengths), func(a, b int) { lengths[a], lengths[b] = lengths[b], lengths[a] })
		}
		length := lengths[i%len(lengths)]
		if overlaps {
			at -= 0.35 * min(length, last)
		} else if i > 0 {
			at += 2 + 13*draw.Float64()
		}
		r = append(r, contact{i % sites, at, at + length})
		at, last = at+length, length
	}
	return r
}

// handOver gives the moment at which contact i becomes the strongest in range, and that at which the one before it ceased to be.
func (r road) handOver(i int) (ended, began float64) {
	before, c := r[i-1], r[i]
	t := c.enter
	for t < before.leave && before.dBm(t) > c.dBm(t) {
		t += 0.01
	}
	return min(t, before.leave), t
}

// A turn is the part of a contact in which its site is the strongest in range. Its times are in seconds.
type turn struct {
	Site           int
	Start, End     float64
	ContactLength  float64
	WithoutData    float64
	FirstChunkByte float64 // from Start
	IsMissed       bool
}

// score takes the moments at which full frames arrived, in order, and for each site those at which chunks began to.
func (r road) score(frames []float64, chunks [sites][]float64) (turns []turn) {
	edges := slices.Concat([]float64{math.Inf(-1)}, frames, []float64{math.Inf(1)})
	for i, c := range r {
		t := turn{Site: c.site, Start: c.enter, End: c.leave, ContactLength: math.Round(c.leave - c.enter)}
		if i > 0 {
			_, t.Start = r.handOver(i)
		}
		if i+1 < len(r) {
			t.End, _ = r.handOver(i + 1)
		}
		for k, to := range edges[1:] {
			if from := edges[k]; to-from >= leastPause {
				t.WithoutData += max(0, min(to, t.End)-max(from, t.Start))
			}
		}
		during := slices.DeleteFunc(slices.Clone(chunks[c.site]), func(at float64) bool { return at < c.enter-1 || at > c.leave })
		if t.IsMissed = len(during) == 0; !t.IsMissed {
			t.FirstChunkByte = slices.Min(during) - t.Start
		}
		turns = append(turns, t)
	}
	return turns
}

func drive(air *air, r road) []turn {
	began := time.Now()
	note("the drive begins")
	for t := 0.0; t < r[len(r)-1].leave+3; t = time.Since(began).Seconds() {
		dBm := slices.Repeat([]float64{outOfRange}, sites)
		for _, c := range r {
			dBm[c.site] = max(dBm[c.site], c.dBm(t))
		}
		air.set(dBm...)
		time.Sleep(50 * time.Millisecond)
	}
	var frames []float64
	for _, a := range air.arrivedSince(began) {
		frames = append(frames, a.at.Sub(began).Seconds())
	}
	var chunks [sites][]float64
	for _, e := range chunksSince(began) {
		chunks[e.AP] = append(chunks[e.AP], e.Start.Sub(began).Seconds())
	}
	return r.score(frames, chunks)
}

// chunksSince gives the tablet's own record of the chunk bytes that sites have brought.
func chunksSince(since time.Time) (entries []activity.Entry) {
	must(activity.Read(activityLog, func(e activity.Entry) {
		if e.Bytes > 0 && e.AP >= 0 && e.Start.After(since) {
			entries = append(entries, e)
		}
	}))
	return entries
}
