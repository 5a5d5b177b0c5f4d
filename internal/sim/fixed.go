package sim

import (
	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/score"
	"velmora.example/roadside.git/internal/serve"
)

const (
	// noticeAfter is how long a dead access point goes unnoticed, in seconds.
	noticeAfter = 10
	// relayBuffer is the memory in which an access point with a full disk passes chunks on, in chunks.
	relayBuffer = 64
)

// Fixed is a control plane whose placement never changes. The peers run on it.
type Fixed struct {
	placement.Map
	city   *scenario.City
	tracks []chunk.Track
	spare  []int64
	now    float64
	downAt map[int32]float64
}

// NewFixed returns a plane that offers m, and leaves the given share of each disk for spare chunks.
func NewFixed(city *scenario.City, m placement.Map, spare float64) *Fixed {
	f := &Fixed{Map: m, city: city, downAt: map[int32]float64{}}
	for title := range city.Titles {
		f.tracks = append(f.tracks, plan.CityTrack(city, int32(title)))
	}
	for _, ap := range city.APs {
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
		case scenario.APUp, scenario.APWiped:
			delete(f.downAt, e.Target)
		default:
		}
	}
	return nil
}

// Track implements Plane.
func (f *Fixed) Track(title int32) *chunk.Track { return &f.tracks[title] }

// Title implements Plane.
func (f *Fixed) Title(track chunk.TrackID) int32 { return int32(track - f.tracks[0].ID) }

// Version implements Plane.
func (f *Fixed) Version(int32) uint64 { return 0 }

// Forecast implements Plane.
func (f *Fixed) Forecast() placement.Map { return f }

// Dark implements Plane.
func (f *Fixed) Dark(ap int32) bool {
	at, down := f.downAt[ap]
	return down && f.now >= at+noticeAfter
}

// Disk implements Plane.
func (f *Fixed) Disk(ap int32) (int64, serve.FillClass, int64) { return f.spare[ap], serve.NoFill, 0 }

// Filled implements Plane.
func (f *Fixed) Filled(int32, float64, float64, int64, int64, *score.Shard) {}

// Settled implements Plane.
func (f *Fixed) Settled() bool { return true }

// Finish implements Plane.
func (f *Fixed) Finish(now float64, rows *score.Shard) (score.Control, error) {
	eachAudited(f.city, f.Map, f.tracks, func(ap, title, index int32) {
		rows.Add(score.Row{Kind: score.Holds, AP: ap, Title: title, Chunk: index, End: now, Bytes: f.city.ChunkBytes})
	})
	return score.Control{}, nil
}

// eachAudited visits every copy on the access points whose disks the log must account for.
func eachAudited(city *scenario.City, m placement.Map, tracks []chunk.Track, visit func(ap, title, index int32)) {
	for title := range tracks {
		held := chunk.NewSet(tracks[title].Count)
		for ap := range int32(len(city.APs)) {
			if !score.Audited(ap) {
				continue
			}
			m.Held(ap, &tracks[title], held)
			for index := range held.All() {
				visit(ap, int32(title), index)
			}
		}
	}
}
