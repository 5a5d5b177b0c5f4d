package drill

import (
	"cmp"
	"context"
	"slices"

	"velmora.example/roadside.git/internal/lab/screen"
	"velmora.example/roadside.git/internal/lab/trace"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// renditions gives the rungs that the drill publishes.
func (o *Options) renditions() trace.Renditions {
	if o.Rendition != nil {
		return trace.Renditions{First: *o.Rendition, Count: 1}
	}
	return trace.Renditions{Count: o.City.Rungs()}
}

// Renditions gives the rungs of the scenario's ladder that are published.
func (d *Drill) Renditions() trace.Renditions { return d.options.renditions() }

func (o *Options) checkRendition() error {
	if o.Rendition == nil {
		return nil
	}
	return o.City.CheckRendition(*o.Rendition)
}

// ChunkSizes gives the size of a chunk in each published rung.
func (d *Drill) ChunkSizes() []int { return d.options.chunkSizes() }

// streetFilm gives what each chunk of a ladder begins with, if the shipped tablets are to mix it. They hand
// rungs that share an init section over unchanged, so a passenger can compare the bytes.
func (o *Options) streetFilm(ctx context.Context) ([]publish.Reel, error) {
	rungs := o.renditions().Count
	if o.Street == nil || rungs == 1 {
		return nil, nil
	}
	longest := slices.MaxFunc(o.City.Titles, func(a, b scenario.Title) int { return cmp.Compare(a.Chunks, b.Chunks) })
	one, err := screen.NewLadder(&scenario.Physics{ChunkS: o.City.ChunkS}).Film(ctx, int(longest.Chunks))
	return slices.Repeat(one, rungs), err
}

func (o *Options) chunkSizes() (sizes []int) {
	published := o.renditions()
	for rung := range published.Count {
		sizes = append(sizes, int(o.City.RungBytes(published.First+rung)))
	}
	return sizes
}

// viewChunk is a chunk of one view, in any rendition.
type viewChunk struct{ view, index int32 }

// feedPlayers plays each view from the times at which its passenger had the chunks, and logs the handovers.
func (j *judge) feedPlayers() {
	wholeAt := j.wholeTimes()
	for _, a := range j.arrivals {
		player, ready := j.scorer.Player(a.View), a.Seconds
		index, _, _ := player.Need()
		if j.run.Renditions.Count > 1 {
			c := viewChunk{a.View, index}
			j.hand(c, j.rendition(a.Rung), a.Seconds)
			ready = player.Ready(wholeAt[c], a.Seconds)
		}
		player.Play(ready, int(j.rendition(a.Rung)))
	}
}

// wholeTimes gives the time at which each chunk was first whole in some rendition. If only one was
// published, a tablet has nothing to hold out for, and the chunk is handed over then.
func (j *judge) wholeTimes() map[viewChunk]float64 {
	type part struct {
		viewChunk
		rendition uint8
	}
	slices.SortStableFunc(j.pieces, func(a, b score.Row) int { return cmp.Compare(a.End, b.End) })
	got, wholeAt := map[part]int64{}, map[viewChunk]float64{}
	for _, row := range j.pieces {
		p := part{viewChunk{row.View, row.Chunk}, row.Rendition}
		got[p] += row.Bytes
		_, wasWhole := wholeAt[p.viewChunk]
		if wasWhole || got[p] < j.city.RungBytes(int(p.rendition)) {
			continue
		}
		wholeAt[p.viewChunk] = row.End
		if p.index == j.live.Views[p.view].First {
			j.scorer.Player(p.view).Arrived(row.End)
		}
		if j.run.Renditions.Count == 1 {
			j.hand(p.viewChunk, p.rendition, row.End)
		}
	}
	return wholeAt
}

func (j *judge) hand(c viewChunk, rendition uint8, at float64) {
	title := j.live.Views[c.view].Title
	j.shard.Add(score.Row{Kind: score.Handed, View: c.view, Title: title, Chunk: c.index, Rendition: rendition, Start: at, End: at})
}
