package faultsim

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	chunkBytes = 1000
	// backhaul is in bytes a second.
	backhaul = 2000
)

// registry is etcd and the origin's store. Both are linearizable, and reached over the network.
type registry struct {
	host
	state    []byte
	revision int
	era      uint32
	// leader holds the lease of the given term, until it expires.
	leader     *node
	term       int
	leaseUntil float64

	blobs      map[placement.Digest][]byte
	blobErrors bool

	tracks    []plan.Track
	lastTrack chunk.TrackID
	// purgedTo is the last of the tracks that nobody can fill, since the origin has deleted their hashes.
	purgedTo chunk.TrackID
	// purged has the tracks that the leader is told are purged, and missing the chunks that the origin has lost.
	purged                   map[chunk.TrackID]bool
	missing                  map[chunk.ID]bool
	catalogue, lastCatalogue uint64
	held                     bool
	retired                  []int32
	journeys                 []scenario.Vehicle
	diskBytes                int64
	// events have their times in the world's seconds.
	events []rollout.Announcement
}

var errStore = errors.New("the store is out of reach")

func (r *registry) Get(digest placement.Digest) ([]byte, error) {
	if r.blobErrors {
		return nil, errStore
	}
	return r.blobs[digest], nil
}

func (r *registry) Put(encoded []byte) error {
	if r.blobErrors {
		return errStore
	}
	r.blobs[sha256.Sum256(encoded)] = encoded
	return nil
}

// changeCatalogue gives it a digest that it has never had, even before a restore.
func (r *registry) changeCatalogue() {
	r.lastCatalogue = max(r.lastCatalogue, r.catalogue) + 1
	r.catalogue = r.lastCatalogue
}

func hashOf(id chunk.ID) history.Hash { return history.Hash(id.Track)<<32 | history.Hash(id.Index) }

func (w *world) publish() { w.publishOf(4 + w.Int32N(20)) }

func (w *world) publishOf(chunks int32) {
	r := &w.registry
	r.lastTrack++
	r.changeCatalogue()
	track := chunk.Track{ID: r.lastTrack, Count: chunks, Bytes: chunkBytes, Seconds: 4}
	r.tracks = append(slices.Clone(r.tracks), plan.Track{Track: track, Title: uint64(track.ID), Forecast: w.between(1, 20)})
	e := history.Event{Kind: history.Published, Title: fmt.Sprint("title", track.ID), Version: 1, Track: track.ID}
	for i := range track.Count {
		e.Hashes = append(e.Hashes, hashOf(chunk.ID{Track: track.ID, Index: i}))
	}
	w.record(e)
}

func (w *world) withdraw() {
	if r := &w.registry; len(r.tracks) > 1 {
		i := w.IntN(len(r.tracks))
		r.tracks = slices.Delete(slices.Clone(r.tracks), i, i+1)
		r.changeCatalogue()
	}
}

// drive makes the measured traffic: vehicles that go round a ring of access points.
func (w *world) drive() {
	w.registry.journeys = nil
	for range 4 {
		var v scenario.Vehicle
		for i, ap := 0, w.IntN(len(w.aps)); i < 30; i, ap = i+1, (ap+1+w.IntN(2))%len(w.aps) {
			v.Contacts = append(v.Contacts, scenario.Contact{AP: int32(ap), Enter: float32(i * 15), Leave: float32(i*15 + 12)})
		}
		w.registry.journeys = append(w.registry.journeys, v)
	}
}

func (w *world) input() (*plan.Input, error) {
	in := &plan.Input{Tracks: w.registry.tracks, Vehicles: w.registry.journeys, StartupS: 2, JoinS: 1, AnyCatalogue: w.inSteps, Reserve: w.reserve}
	for range w.aps {
		in.APs = append(in.APs, plan.AP{Disk: w.registry.diskBytes, Backhaul: backhaul})
	}
	return in, nil
}
