package fleet

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// usualChunkSeconds stands in for a length that only a lost manifest has.
const usualChunkSeconds = 4

// describeUnreadable gives the titles whose manifests are lost the tracks that the newest placement has of them.
// They then don't look withdrawn, and keep their copies until they are published again.
func describeUnreadable(listings []origin.Listing, newest *rollout.Layout) {
	for i := range listings {
		if newest != nil && len(listings[i].Unreadable) > 0 {
			listings[i].Tracks = tracksIn(newest.Table, listings[i].Unreadable)
		}
	}
}

func (c *catalogue) unreadableProblem(secret map[string]bool) string {
	if len(c.unreadable) == 0 {
		return ""
	}
	const mostNamed = 10
	named := slices.DeleteFunc(slices.Clone(c.unreadable), func(name string) bool { return secret[name] })
	return fmt.Sprintf("no node has the manifests of %s, such as %q: publish those again",
		english.Plural(len(c.unreadable), "title", ""), named[:min(len(named), mostNamed)])
}

func tracksIn(table *placement.Table, ids []chunk.TrackID) (tracks []origin.Track) {
	var smaller []int
	largest := -1
	for _, id := range ids {
		e := table.Entry(id)
		if e == nil {
			continue
		}
		spans := slices.Concat(e.Next, e.Spans)
		if len(spans) == 0 {
			continue
		}
		last, position := spans[len(spans)-1], len(tracks)
		tracks = append(tracks, origin.Track{
			Track: &chunk.Track{ID: id, Count: last.End, Bytes: e.Bytes, Seconds: usualChunkSeconds}, Share: 1, Largest: position,
		})
		if last.Rung > 0 {
			smaller = append(smaller, position)
		} else if largest < 0 || e.Bytes > tracks[largest].Bytes {
			largest = position
		}
	}
	for _, position := range smaller {
		if largest >= 0 {
			tracks[position].Largest, tracks[position].Share = largest, 0
		}
	}
	return tracks
}
