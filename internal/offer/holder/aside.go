package holder

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// asideSeconds pass between the origin's word that it lacks a track, and the next try of any such track.
const asideSeconds = 1

// Unknown says that the origin has answered that it lacks a fill's track, as after a purge. Call it in place of Failed and Denied.
func (h *Holder) Unknown(now float64, f Fill) {
	h.queue.unknown(now, f)
	h.Denied()
}

// aside keeps the chunks of tracks that the origin lacks out of the others' way. With no hash, no source can give them.
// The tracks are tried again in turn, since a restore or a mended manifest brings one back.
type aside struct {
	// held has a key for each such track, and those of its chunks that have come to the head of their backlogs.
	held  map[chunk.TrackID][]flight
	turns []chunk.TrackID
	dueAt float64
	// tried is the track that was last given back by itself, until a chunk of it has come.
	tried *chunk.TrackID
}

func (a *aside) add(now float64, track chunk.TrackID) {
	a.dueAt = now + asideSeconds
	if _, has := a.held[track]; has {
		return
	}
	if a.held == nil {
		a.held = map[chunk.TrackID][]flight{}
	}
	a.held[track], a.turns = nil, append(a.turns, track)
}

// skim takes the chunks of such tracks from the head of a backlog.
func (a *aside) skim(s *backlog) {
	for len(s.wants) > 0 {
		track := s.head().id.Track
		held, has := a.held[track]
		if !has {
			return
		}
		a.held[track] = append(held, flight{want: s.pop(), backlog: s})
	}
}

// retry gives the chunks of the next track back to their backlogs, if that is due.
func (a *aside) retry(now float64) {
	for len(a.turns) > 0 && now >= a.dueAt {
		track := a.turns[0]
		if len(a.held[track]) > 0 {
			a.dueAt, a.tried = now+asideSeconds, &track
		}
		a.giveBackNext()
	}
}

// filled gives all the tracks back if that one had been set aside, since a restore or a mend brings back many.
func (a *aside) filled(track chunk.TrackID) {
	if a.tried == nil || *a.tried != track {
		return
	}
	a.tried = nil
	for len(a.turns) > 0 {
		a.giveBackNext()
	}
}

func (a *aside) giveBackNext() {
	track := a.turns[0]
	for _, f := range slices.Backward(a.held[track]) {
		f.backlog.wants = append(f.backlog.wants, f.want)
	}
	delete(a.held, track)
	a.turns = a.turns[1:]
}

// empty drops the chunks, whose backlogs are being made anew, and reports whether there were any. The tracks stay.
func (a *aside) empty() (hadAny bool) {
	for track, held := range a.held {
		a.held[track], hadAny = nil, hadAny || len(held) > 0
	}
	return hadAny
}
