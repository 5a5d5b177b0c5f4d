package faultsim

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
)

// tablet visits access points with its record, and takes what they offer. The radio is not cut
// when the backhaul is.
type tablet struct {
	host
	*world
	id      uint64
	carried placement.Record
	tree    *placement.Tree
}

func (w *world) addTablet() {
	t := &tablet{host: w.newHost("tablet%d", len(w.tablets)), world: w, id: uint64(len(w.tablets))}
	t.up, w.tablets = true, append(w.tablets, t)
	w.every(&t.host, w.between(0.5, 1.5), t.visit)
}

func (t *tablet) visit() {
	if n := pick(t.world, t.nodes); n.up && t.chance(0.2) {
		if record, tree := n.news(); t.carried.Number.Less(record.Number) {
			t.carried, t.tree = record, tree
		}
	}
	ap, asked, carried := pick(t.world, t.aps), t.now, t.carried
	track := 1 + chunk.TrackID(t.IntN(int(t.registry.lastTrack)))
	var proof placement.Proof
	if t.tree != nil {
		proof = t.tree.Proof(ap.index)
	}
	t.send(&t.host, &ap.host, func() {
		if behind := ap.holder.Record().Number.Less(carried.Number); ap.holder.Contact(&carried, proof) && behind {
			t.note("switch on contact", ap.name, carried.Number)
		}
		record, offer := ap.holder.Record(), ap.holder.Offer(track)
		served := chunk.ID{Track: track, Index: t.Int32N(24)}
		isServed := ap.holder.Offers(served) && ap.read(served)
		t.send(&ap.host, &t.host, func() {
			if record.Number.Less(t.carried.Number) {
				return
			}
			if t.carried.Number.Less(record.Number) {
				t.carried, t.tree = record, nil
			}
			e := history.Event{Kind: history.Offered, Tablet: t.id, AP: ap.index, Number: record.Number, Track: track, Chunks: offer, Took: t.now - asked}
			if t.record(e); isServed {
				e.Kind, e.Chunks, e.Index, e.Hash = history.Served, nil, served.Index, hashOf(served)
				t.record(e)
			}
		})
	})
}
