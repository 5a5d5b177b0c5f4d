package ap

import (
	"bytes"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/purge"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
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
	// first is the version's first track, and era that of the pass or word which the permit rests on.
	first chunk.TrackID
	era   uint32
	// title is zero if the origin has just vouched for the version.
	title purge.Mark
	// signed is what its pass says.
	signed signedVersion
	// until is when it is due for another check, and passEnd when its pass runs out.
	until, passEnd time.Time
}

// newPermit gives one that has ended if there are no tracks.
func newPermit(tracks []chunk.TrackID, era uint32, passEnd time.Time) permit {
	if len(tracks) == 0 {
		return permit{}
	}
	return permit{first: tracks[0], era: era, until: time.Now().Add(clearanceLife), passEnd: passEnd}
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
	// doubted has the passes that only the origin can judge, by their tracks. trackless is the last that names none.
	doubted   map[chunk.TrackID]*doubtedPass
	trackless originapi.Pass
	// lookedUp is the manifest that the origin named in the connection's last look-up, which gave lookupPermit.
	lookedUp     title.Hash
	lookupPermit permit
}

type doubtedPass struct {
	pass   originapi.Pass
	signed signedVersion
	// permit holds while the origin can't judge. It is zero if the pass is known to be out of date.
	permit permit
	// isGood says that it is within its life. Its view had begun, so no verdict waits long for the origin.
	isGood bool
}

func newClearance() *clearance {
	return &clearance{
		permits: map[chunk.TrackID]permit{}, foundOpen: map[chunk.TrackID]time.Time{},
		asking: map[chunk.TrackID][]*inquiry{}, doubted: map[chunk.TrackID]*doubtedPass{},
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

// noteYes takes the origin's yes to a question that showed a pass, or the zero value. An open title gets a yes whatever
// is shown, so it lasts only for a pass that would do for a closed one.
func (c *clearance) noteYes(shown doubtedPass, tracks []chunk.TrackID, era uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	setAll(c.foundOpen, tracks, time.Now())
	if shown.isGood && time.Now().Before(shown.permit.passEnd) {
		vouched := newPermit(tracks, era, shown.permit.passEnd)
		vouched.signed = shown.signed
		setAll(c.permits, tracks, vouched)
	}
}

func (c *clearance) wasOpenLately(id chunk.TrackID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.foundOpen[id]) < clearanceLife/2
}

func (c *clearance) doubt(doubted *doubtedPass, tracks []chunk.TrackID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.doubted)+len(tracks) > mostCleared {
		clear(c.doubted)
	}
	if len(tracks) == 0 {
		c.trackless = doubted.pass
	}
	for _, id := range tracks {
		earlier := c.doubted[id]
		staysRefused := earlier != nil && earlier.isGood && earlier.permit == permit{} && bytes.Equal(earlier.pass, doubted.pass)
		if !staysRefused {
			c.doubted[id] = doubted
		}
	}
}

// doubtedFor gives the zero value if the connection has shown no such pass for a track.
func (c *clearance) doubtedFor(id chunk.TrackID) doubtedPass {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.doubted[id] == nil {
		return doubtedPass{}
	}
	return *c.doubted[id]
}
