package ap

import (
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
)

const (
	// clearanceLife is how long a connection goes before its pass is checked, or the origin asked, again. A hello
	// does that in the second half, so a tablet's requests never wait for it.
	clearanceLife = 10 * time.Minute
	// mostCleared bounds a connection's tracks. It is room for four titles of the largest kind.
	mostCleared = 4 * title.MaxTracks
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
	permits map[chunk.TrackID]permit
	// foundOpen has when the origin said yes, unless a later question has failed. It will do for an offer, and for no byte.
	foundOpen map[chunk.TrackID]time.Time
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
	return &clearance{
		permits: map[chunk.TrackID]permit{}, foundOpen: map[chunk.TrackID]time.Time{},
		asking: map[chunk.TrackID][]*inquiry{},
	}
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
	return c.permits[id]
}

// add takes all the tracks of one version.
func (c *clearance) add(tracks []chunk.TrackID, p permit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	setAll(c.permits, tracks, p)
}

// setAll keeps a map within mostCleared.
func setAll[V any](byTrack map[chunk.TrackID]V, tracks []chunk.TrackID, value V) {
	if len(byTrack)+len(tracks) > mostCleared {
		clear(byTrack)
	}
	for _, id := range tracks {
		byTrack[id] = value
	}
}

func (c *clearance) noteYes(tracks []chunk.TrackID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	setAll(c.foundOpen, tracks, time.Now())
}

func (c *clearance) showTrackless(pass originapi.Pass) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trackless = pass
}

func (c *clearance) wasOpenLately(id chunk.TrackID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.foundOpen[id]) < clearanceLife/2
}
