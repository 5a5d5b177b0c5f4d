package plan

import (
	"cmp"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/stock"
)

// What a chunk in every tablet's stock saves, in misses. journal/stock.md says how these were fitted.
const (
	// airtimeWorth is for not crossing the radio. More favours the ends of popular titles, as a crowded city wants.
	airtimeWorth = 0.1
	// startWorth is for a view's first chunk, which is often due out of range. Half of that is gone startS into the title.
	startWorth, startS = 2, 10
	// A view meets its first sites siteS apart, and later some of them again.
	siteS, newSites = 20, 0.85
	// firstSite is the chance that it begins in range.
	firstSite = 0.8
)

const (
	// A track is listed for the plays that it had in the last list until they have changed by playsSlack times.
	// Less would have tablets fetch again what they have just dropped.
	playsSlack = 1.4
	// longestRun is in chunks. A longer one makes the list smaller and its order coarser.
	longestRun = 32
)

// A stockRun is a candidate for the list.
type stockRun struct {
	stock.Run
	// plays is the chance that a view plays it, for each of its bytes a second, and sites how many that view has then met.
	bytes, plays, sites float64
	worth               float64
}

// StockList gives the order in which tablets are to stock the input's tracks. It stays near the last list, if there is one.
//
// It goes by a model without a map. A view has met so many sites when it needs a chunk, and a chunk is on as many
// sites as pay the disks' rent. A stocked chunk saves that rent, the misses that are left, and its airtime.
func (in *Input) StockList(last *stock.List) (*stock.List, error) {
	d := in.Demand()
	var tracks []stock.Track
	var runs []stockRun
	ladders := in.mostPlayedRungs(d)
	least := leastRanked(ladders)
	for _, ladder := range ladders {
		t, plays := ladder.track, float32(ladder.plays)
		before := last.Track(t.ID).Plays
		if before < plays*playsSlack && plays < before*playsSlack {
			plays = before
		}
		runs = d.appendRuns(runs, int32(len(tracks)), t, float64(plays)*t.Seconds/float64(max(t.Bytes, least)))
		tracks = append(tracks, stock.Track{ID: t.ID, Bytes: t.Bytes, Plays: plays})
	}
	rent := rentOf(runs, in.meanDisk())
	for i := range runs {
		runs[i].worth += runs[i].cost(rent)
	}
	// A list has each track's runs in order, so none may be worth more than the one before it.
	for i := 1; i < len(runs); i++ {
		if runs[i].Track == runs[i-1].Track {
			runs[i].worth = min(runs[i].worth, runs[i-1].worth)
		}
	}
	slices.SortFunc(runs, func(a, b stockRun) int {
		return cmp.Or(cmp.Compare(b.worth, a.worth), cmp.Compare(a.End, b.End), cmp.Compare(a.Track, b.Track))
	})
	return listOf(tracks, runs)
}

// leastRanked gives the size that a smaller chunk is ranked as: half that of the chunk which the mean byte is in.
// By its own size, the sound of every title would come before most pictures, and use up the list's chunks.
func leastRanked(ladders []playedLadder) int64 {
	var bytes, weighted float64
	for _, l := range ladders {
		own := float64(l.track.Bytes) * float64(l.track.Count)
		bytes, weighted = bytes+own, weighted+own*float64(l.track.Bytes)
	}
	return int64(weighted / max(bytes, 1) / 2)
}

type playedLadder struct {
	track *Track
	// own is that track's share of all plays, and plays its ladder's.
	own, plays float64
}

// mostPlayedRungs gives one track of each ladder.
func (in *Input) mostPlayedRungs(d *Demand) (ladders []playedLadder) {
	slots := map[chunk.TrackID]int{}
	for i := range in.Tracks {
		t := &in.Tracks[i]
		if t.Bytes == 0 {
			continue
		}
		slot, known := slots[cmp.Or(t.Full, t.ID)]
		if !known {
			slot, slots[cmp.Or(t.Full, t.ID)] = len(ladders), len(ladders)
			ladders = append(ladders, playedLadder{own: -1})
		}
		l, own := &ladders[slot], d.Popularity[i]
		l.plays += own
		if in.RungUse == nil && t.Full == 0 { // Smaller rungs are played only for want of it.
			own = math.Inf(1)
		}
		if own > l.own {
			l.track, l.own = t, own
		}
	}
	return ladders
}

// appendRuns cuts a track into runs, which are worth what they save beside disks and misses. perByte is its share of all plays, for each of its bytes a second.
func (d *Demand) appendRuns(runs []stockRun, position int32, t *Track, perByte float64) []stockRun {
	for from := int32(0); from < t.Count; {
		end := min(from+min(max(from/3, 1), longestRun), t.Count)
		begins, ends := t.Start(from), t.Start(end-1)+t.Seconds
		fresh, resumed := d.chances(begins, ends, t.length())
		slack := (fresh*begins + resumed*d.within(begins)/2) / max(fresh+resumed, 1e-12)
		outOfRange := startWorth / (1 + begins*begins/(startS*startS))
		runs = append(runs, stockRun{
			Run: stock.Run{Track: position, End: end}, bytes: float64(end-from) * float64(t.Bytes),
			plays: perByte * (fresh + resumed), sites: firstSite + math.Pow(slack/siteS, newSites),
			worth: perByte * ((fresh+resumed)*airtimeWorth + fresh*outOfRange),
		})
		from = end
	}
	return runs
}

// density gives the share of the sites that hold a run at some rent.
func (r *stockRun) density(rent float64) float64 {
	if r.plays*r.sites <= rent {
		return 0
	}
	return min(math.Log(r.plays*r.sites/rent)/r.sites, 1)
}

// cost gives a run's rent and misses, if no tablet has it.
func (r *stockRun) cost(rent float64) float64 {
	density := r.density(rent)
	return rent*density + r.plays*math.Exp(-density*r.sites)
}

// rentOf gives the rent at which the runs just fill a disk.
func rentOf(runs []stockRun, disk float64) float64 {
	return math.Exp(float64(bisect(-50, 0, func(level float32) bool {
		held, rent := 0.0, math.Exp(float64(level))
		for i := range runs {
			held += runs[i].density(rent) * runs[i].bytes
		}
		return held < disk
	})))
}

func (in *Input) meanDisk() float64 {
	var bytes, disks float64
	for _, ap := range in.APs {
		if ap.Disk > 0 {
			bytes, disks = bytes+float64(ap.Disk), disks+1
		}
	}
	return bytes / max(disks, 1)
}

// listOf takes the first runs, for the largest stock, and the tracks that they name.
func listOf(tracks []stock.Track, runs []stockRun) (*stock.List, error) {
	var named []stock.Track
	var taken []stock.Run
	positions, chunks, bytes := map[int32]int32{}, 0.0, stock.MaxBytes
	for _, r := range runs {
		bytes -= r.bytes
		chunks += r.bytes / float64(tracks[r.Track].Bytes)
		if bytes < 0 || chunks > stock.MaxChunks || len(taken) == stock.MaxRuns {
			break
		}
		position, known := positions[r.Track]
		if !known {
			position = int32(len(named))
			positions[r.Track], named = position, append(named, tracks[r.Track])
		}
		taken = append(taken, stock.Run{Track: position, End: r.End})
	}
	return stock.NewList(named, taken)
}
