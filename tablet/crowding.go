package tablet

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/media/title"
)

// leastChunks is the room that a view needs: one chunk for its player, and the next on its way.
const leastChunks = 2

// A loader fetches its next chunk however small its part of the capacity is. So when there are too
// many views for the capacity, some must stop. One that is stopped starts again when its player asks.

// makeWayFor stops views that no player is waiting on, until all that are left have room for a track's chunks.
func (eng *engine) makeWayFor(v *View, track *title.Track) {
	meanChunk := track.Bytes() / int64(len(track.Chunks))
	for _, s := range eng.othersByNeed(v) {
		enough := int64(eng.sharers(v))*leastChunks*meanChunk <= eng.held.capacity
		if enough || len(s.feed.waiting) > 0 {
			return
		}
		s.stop()
	}
}

// sharers counts the views being played, with v.
func (eng *engine) sharers(v *View) int {
	views := map[*View]bool{v: true}
	for _, s := range eng.loaders {
		views[s.view] = true
	}
	return len(views)
}

// freeRoomFor stops other views, even ones that players wait on, until a chunk can be stored. A chunk that is being
// read keeps its room, so it may give up the lock to wait for that.
func (eng *engine) freeRoomFor(v *View, c title.Chunk) {
	eng.stopOthersFor(v, c)
	for !eng.held.findsRoom(c) && eng.held.reads > 0 && eng.await(eng.life, &eng.held.readEnded) == nil {
		eng.stopOthersFor(v, c)
	}
}

func (eng *engine) stopOthersFor(v *View, c title.Chunk) {
	for _, s := range eng.othersByNeed(v) {
		if eng.held.findsRoom(c) {
			return
		}
		s.stop()
	}
}

// giveUpChunk deletes the chunk that is needed least, and keeps others from taking its room. It reports
// false if the tablet holds none. The caller doesn't hold the lock.
func (eng *engine) giveUpChunk() bool {
	eng.storing.Lock()
	defer eng.storing.Unlock()
	defer eng.held.shelf.FinishRemoving()
	eng.mu.Lock()
	defer eng.mu.Unlock()
	if eng.stock.makeWay() {
		return true
	}
	spare := eng.held.oldestLoose()
	if spare == nil {
		spare = eng.furthestAhead()
	}
	if spare == nil {
		return false
	}
	eng.held.remove(spare)
	eng.held.shrink(spare.Size)
	eng.restartLoadersOn(spare)
	return true
}

// furthestAhead gives the chunk that a loader counts on and needs last, or nil.
func (eng *engine) furthestAhead() (furthest *holding) {
	most := int32(-1)
	for _, s := range eng.loaders {
		for part, held := range s.pinned {
			if part.Index-s.next > most {
				most, furthest = part.Index-s.next, held
			}
		}
	}
	return furthest
}

// othersByNeed lists the other views' loaders, with those first whose players seem to have gone.
func (eng *engine) othersByNeed(v *View) []*loader {
	others := slices.DeleteFunc(slices.Clone(eng.loaders), func(s *loader) bool { return s.view == v })
	slices.SortFunc(others, func(a, b *loader) int {
		return cmp.Or(cmp.Compare(len(a.feed.waiting), len(b.feed.waiting)), cmp.Compare(a.idle, b.idle))
	})
	return others
}

// HLS has no way to say that a player has gone, or has changed its variant. But a tablet's feeds share
// its links and its quota at the access point, so one that is left reading ahead holds up the next.

// attendTo follows an HLS player's request to a feed. It rests another picture of the same view, at the first request or at the
// second since that was last asked for. A seat's earlier views are only doubted until their next requests, since one seat
// may have many players.
func (eng *engine) attendTo(f *feed) {
	begins, before := f.loader == nil, f.asked
	f.asked = eng.now()
	for _, s := range slices.Clone(eng.loaders) {
		isOwn := s.view == f.view
		switch {
		case isOwn && f.replaces(s.feed) && (begins || s.feed.asked < before):
			s.feed.rest()
		case isOwn:
			s.fetch.Doubt(false)
		case begins && f.replaces(s.feed) && len(s.feed.waiting) == 0:
			s.fetch.Doubt(true)
		}
	}
	eng.turnsDue.Reset(0)
}

// isSuperseded reports a feed that a later one has most likely replaced.
func (f *feed) isSuperseded() bool {
	return slices.ContainsFunc(f.view.engine.loaders, func(s *loader) bool { return s.feed.asked > f.asked && s.feed.replaces(f) })
}

// replaces reports whether a feed is a later view of the same seat than another's, or another picture of the same view.
func (f *feed) replaces(other *feed) bool {
	if other.view == f.view {
		return other != f && other.rungs[0].IsPicture && f.rungs[0].IsPicture
	}
	return other.view.main == nil && other.view.chosen.Seat == f.view.chosen.Seat && other.view.id < f.view.id
}
