package sim

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

// A staging is on its way to the access point ahead. It arrives at the start of the next step,
// and the answer a step later, which is slower than over a real backhaul.
type staging struct {
	bidding.Staging
	track  *chunk.Track
	sentAt float64
	sender stagingSender
	// via is the station that passed it on.
	via int32
}

// stagingSender is the way back, which holds only while the vehicle stays in that contact and view.
type stagingSender struct{ vehicle, contact, view int32 }

func (v *seat) sender() stagingSender { return stagingSender{v.index, v.contact, v.view} }

type stagingAnswer struct {
	bidding.Staged
	sender stagingSender
}

func (w *world) deliverStaging() {
	for _, k := range w.workers {
		for _, m := range k.stagings {
			w.stations[m.AP].stagings = append(w.stations[m.AP].stagings, m)
		}
		for _, a := range k.answers {
			v := &w.vehicles[a.sender.vehicle].seats[w.live.Views[a.sender.view].Seat]
			v.staged = append(v.staged, a)
		}
		k.stagings, k.answers = k.stagings[:0], k.answers[:0]
	}
}

func (s *station) answerStaging(k *worker) {
	slices.SortStableFunc(s.stagings, func(a, b staging) int {
		return cmp.Or(cmp.Compare(a.sentAt, b.sentAt), cmp.Compare(a.sender.vehicle, b.sender.vehicle))
	})
	for _, m := range s.stagings {
		if !s.reachesNeighbours() {
			break
		}
		if m.via != s.ap && !s.sources.Own.Meets(s.sources.Links(m.via)) {
			continue
		}
		placed := chunk.NewSet(m.track.Count)
		k.plane.Held(s.ap, m.track, placed)
		m.Arrive -= float32(k.now - m.sentAt)
		if !s.borrowManifest(k, m.via, m.Track) {
			m.Wants = nil
		}
		answer := s.scheduler.Stage(k.now, bidding.Tablet(m.sender.vehicle), s.sources.Stageable(k.now, m.Staging), m.track, placed)
		k.answers, s.stale = append(k.answers, stagingAnswer{answer, m.sender}), true
	}
	clear(s.stagings)
	s.stagings = s.stagings[:0]
}

// readStaged hands the answers to the view, in an order that does not depend on who ran what.
func (v *seat) readStaged() {
	slices.SortStableFunc(v.staged, func(a, b stagingAnswer) int { return cmp.Compare(a.AP, b.AP) })
	for _, a := range v.staged {
		if v.joined && v.fetch != nil && a.sender == v.sender() {
			v.fetch.Staged(a.Staged)
		}
	}
	v.staged = v.staged[:0]
}
