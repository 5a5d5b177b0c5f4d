package ap

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/withheld"
)

const (
	// clearanceLife is how long a connection goes before its pass is checked, or the origin asked, again. A hello
	// does that in the second half, so a tablet's requests never wait for it.
	clearanceLife = 10 * time.Minute
	// A vehicle has one connection for all its seats. It is cleared for mostVersions, which is a few for each seat, with
	// mostCleared tracks in all, which is one title of the largest kind for each. That takes about 120 kB.
	mostVersions, mostCleared = 4 * bidding.MostSeats, bidding.MostSeats * title.MaxTracks
)

// A permit lets a connection have one version for a time. Only embargo.timeLeft says whether it still holds.
type permit struct {
	// grant is what its pass says, and at when that was given.
	grant withheld.Grant
	at    int64
	// until is when the pass must be checked again, since its key may have been retired.
	until time.Time
}

func newPermit(pass originapi.Lookup, first chunk.TrackID) permit {
	return permit{grant: pass.Grant(first), at: pass.At, until: time.Now().Add(clearanceLife)}
}

// clearance is what one connection may be given.
type clearance struct {
	mu sync.Mutex
	// permits each rest on a pass.
	permits byVersion[permit]
	// foundOpen has when the origin said yes, unless a later question has failed. It will do for an offer, and for no byte.
	foundOpen byVersion[time.Time]
	// asking has the questions that the origin has yet to answer, the oldest first.
	asking map[chunk.TrackID][]*inquiry
	// trackless is the last pass that names no tracks, so that only the origin can judge it.
	trackless originapi.Pass
	// lookedUp is the manifest that the origin named in the connection's last look-up, which gave lookupPermit.
	lookedUp     title.Hash
	lookupPermit permit
	stock        stockPass
}

func newClearance() *clearance {
	return &clearance{asking: map[chunk.TrackID][]*inquiry{}}
}

func (cs *contacts) clearance(r *http.Request) *clearance {
	c, open := cs.of(r)
	if !open {
		return newClearance()
	}
	return c.clearance
}

func (c *clearance) permit(id chunk.TrackID) permit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.permits.get(id)
}

// add takes all the tracks of one version.
func (c *clearance) add(tracks []chunk.TrackID, p permit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.permits.set(tracks, p)
}

func (c *clearance) noteYes(tracks []chunk.TrackID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.foundOpen.set(tracks, time.Now())
}

func (c *clearance) showTrackless(pass originapi.Pass) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trackless = pass
}

func (c *clearance) wasOpenLately(id chunk.TrackID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.foundOpen.get(id)) < clearanceLife/2
}

// byVersion has one value for all the tracks of each version. Beyond its bounds, the one that has gone unused for longest goes.
type byVersion[V any] struct {
	entries []versionEntry[V] // least recently used first
	tracks  int
}

type versionEntry[V any] struct {
	tracks []chunk.TrackID
	value  V
}

// take removes the version that has a track, and gives it.
func (m *byVersion[V]) take(id chunk.TrackID) (taken versionEntry[V]) {
	for at, entry := range slices.Backward(m.entries) {
		if slices.Contains(entry.tracks, id) {
			m.entries, m.tracks = slices.Delete(m.entries, at, at+1), m.tracks-len(entry.tracks)
			return entry
		}
	}
	return taken
}

// get gives the zero value for an unknown track.
func (m *byVersion[V]) get(id chunk.TrackID) V {
	entry := m.take(id)
	m.add(entry)
	return entry.value
}

// set takes at least one track.
func (m *byVersion[V]) set(tracks []chunk.TrackID, value V) {
	m.take(tracks[0])
	m.add(versionEntry[V]{tracks, value})
	for len(m.entries) > mostVersions || m.tracks > mostCleared {
		m.tracks -= len(m.entries[0].tracks)
		m.entries = slices.Delete(m.entries, 0, 1)
	}
}

func (m *byVersion[V]) add(entry versionEntry[V]) {
	if len(entry.tracks) > 0 {
		m.entries, m.tracks = append(m.entries, entry), m.tracks+len(entry.tracks)
	}
}
