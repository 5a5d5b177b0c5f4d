package sim

import (
	"math"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

const (
	// noticeAfter is how long a dead access point goes unnoticed, in seconds.
	noticeAfter = 10
	// relayBuffer is the memory in which an access point with a full disk passes chunks on, in chunks.
	relayBuffer = 16
)

// Fixed is a control plane whose placement never changes. The peers run on it.
type Fixed struct {
	first   placement.Map
	city    *scenario.City
	tracks  []*chunk.Track // in order of ID
	spare   []int64
	now     float64
	downAt  map[int32]float64
	wipedAt []float64 // +Inf for a disk that is intact
}

// NewFixed returns a plane that offers m, and leaves the given share of each disk for spare chunks.
func NewFixed(city *scenario.City, m placement.Map, spare float64) *Fixed {
	f := &Fixed{first: m, city: city, downAt: map[int32]float64{}}
	for title := range city.Titles {
		f.tracks = append(f.tracks, plan.CityLadder(city, int32(title))...)
	}
	for _, ap := range city.APs {
		f.wipedAt = append(f.wipedAt, math.Inf(1))
		f.spare = append(f.spare, max(int64(spare*ap.StorageGB*1e9), relayBuffer*city.ChunkBytes))
	}
	return f
}

// Advance implements Plane.
func (f *Fixed) Advance(now float64, events []scenario.Event, _ *score.Shard) error {
	f.now = now
	for _, e := range events {
		switch e.Kind {
		case scenario.APDown:
			f.downAt[e.Target] = e.At
		case scenario.APWiped:
			f.wipedAt[e.Target] = min(f.wipedAt[e.Target], now)
			fallthrough
		case scenario.APUp:
			delete(f.downAt, e.Target)
		default:
		}
	}
	return nil
}

// Ladder implements Plane.
func (f *Fixed) Ladder(title int32) []*chunk.Track {
	return f.tracks[int(title)*f.city.Rungs():][:f.city.Rungs()]
}

// Title implements Plane.
func (f *Fixed) Title(track chunk.TrackID) (title int32, rung int) {
	slot := int(f.slot(track))
	return int32(slot / f.city.Rungs()), slot % f.city.Rungs()
}

// slot gives a track's place in tracks.
func (f *Fixed) slot(track chunk.TrackID) int32 { return int32(track - f.tracks[0].ID) }

// Version implements Plane.
func (f *Fixed) Version(ap int32) uint64 {
	if f.wipedAt[ap] <= f.now {
		return 1
	}
	return 0
}

// Held implements Plane.
func (f *Fixed) Held(ap int32, track *chunk.Track, into chunk.Set) {
	if f.wipedAt[ap] <= f.now {
		clear(into)
	} else {
		f.first.Held(ap, track, into)
	}
}

// Forecast implements Plane.
func (f *Fixed) Forecast() placement.Map { return f.first }

// Dark implements Plane.
func (f *Fixed) Dark(ap int32) bool {
	at, down := f.downAt[ap]
	return down && f.now >= at+noticeAfter
}

// News implements Plane.
func (f *Fixed) News(int32) int { return 0 }

// Disk implements Plane.
func (f *Fixed) Disk(ap int32) (int64, serve.FillClass, int64) { return f.spare[ap], serve.NoFill, 0 }

// Filled implements Plane.
func (f *Fixed) Filled(int32, float64, float64, int64, int64, *score.Shard) int64 { return 0 }

// Settled implements Plane.
func (f *Fixed) Settled() bool { return true }

// Finish implements Plane.
func (f *Fixed) Finish(now float64, rows *score.Shard) (score.Control, error) {
	var held []score.Row
	for ap := range int32(len(f.city.APs)) {
		for slot := 0; score.Audited(f.city.Row(ap)) && slot < len(f.tracks); slot++ {
			track, until := f.tracks[slot], min(now, f.wipedAt[ap])
			set := chunk.NewSet(track.Count)
			f.first.Held(ap, track, set)
			for index := range set.All() {
				held = f.audit(held[:0], ap, chunk.ID{Track: track.ID, Index: index}, 0, until)
				rows.Add(held[0])
			}
		}
	}
	return score.Control{}, nil
}

// audit appends the row for a copy that was held, if the log must account for that disk.
func (f *Fixed) audit(rows []score.Row, ap int32, id chunk.ID, from, to float64) []score.Row {
	if !score.Audited(f.city.Row(ap)) {
		return rows
	}
	title, rung := f.Title(id.Track)
	return append(rows, score.Row{
		Kind: score.Holds, AP: ap, Title: title, Rendition: uint8(rung), Chunk: id.Index, Start: from, End: to, Bytes: f.city.RungBytes(rung),
	})
}
