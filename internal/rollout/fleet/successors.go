package fleet

import (
	"context"
	"net/http"
	"slices"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
)

// leastUnchanged is the share of its chunks that a track must have kept to be a successor. One with
// fewer is better placed as a new title, for which a chain makes room.
const leastUnchanged = 0.25

// successors pairs the tracks that have left the catalogue since a table was made with their titles' new ones.
func (p *planInputs) successors(table *placement.Table, c *catalogue, toPlace []plan.Track) (successors []plan.Successor) {
	isToPlace := make(map[chunk.TrackID]bool, len(toPlace))
	for _, track := range toPlace {
		isToPlace[track.ID] = true
	}
	unplaced := map[string][]chunk.TrackID{}
	for _, listing := range c.titles {
		isPlaced := func(track origin.Track) bool { return table.Entry(track.ID) != nil }
		if listing.Version == 1 || slices.ContainsFunc(listing.Tracks, isPlaced) {
			continue
		}
		for _, track := range listing.Tracks {
			if isToPlace[track.ID] {
				unplaced[listing.Name] = append(unplaced[listing.Name], track.ID)
			}
		}
	}
	if len(unplaced) == 0 {
		return nil
	}
	for _, e := range table.Entries() {
		if c.tracks[e.Track].title != nil {
			continue
		}
		former := p.readTrack(e.Track)
		if former == nil {
			continue
		}
		successor, found := p.successorAmong(unplaced[former.Title], former)
		if found {
			successors = append(successors, successor)
			unplaced[former.Title] = slices.DeleteFunc(unplaced[former.Title], func(id chunk.TrackID) bool { return id == successor.Track })
		}
	}
	return successors
}

// successorAmong gives the track that has kept the most of a former one's chunks, whatever its playlist is now called.
func (p *planInputs) successorAmong(ids []chunk.TrackID, former *title.Track) (successor plan.Successor, found bool) {
	most := 0
	for _, id := range ids {
		track := p.readTrack(id)
		if track == nil {
			continue
		}
		changed := changedChunks(former, track)
		kept := len(track.Chunks) - len(changed)
		if kept > most && float64(kept) >= leastUnchanged*float64(len(track.Chunks)) {
			most = kept
			successor = plan.Successor{Former: former.ID, Track: id, Changed: changed}
		}
	}
	return successor, most > 0
}

func changedChunks(former, track *title.Track) (changed []int32) {
	for i, c := range track.Chunks {
		if i >= len(former.Chunks) || former.Chunks[i].Hash != c.Hash {
			changed = append(changed, int32(i))
		}
	}
	return changed
}

// readTrack gives nil for a track that is purged or can't be read. That costs its copies, and must not stop a plan.
func (p *planInputs) readTrack(id chunk.TrackID) *title.Track {
	ctx, cancel := context.WithTimeout(p.ctx, etcdWait)
	defer cancel()
	track, err := p.node.host.Track(ctx, id)
	if err != nil && wire.Status(err) != http.StatusNotFound && p.ctx.Err() == nil {
		p.node.host.Log.Warn("a track can't be compared with its other version, so it is placed anew", "track", id, "error", err)
	}
	return track
}
