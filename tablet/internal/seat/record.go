package seat

import (
	"crypto/rand"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/media/title"
)

// recordFile is the first of a passenger's files to be written, and the first to be deleted.
const recordFile = "seat"

// A stem begins the names of a passenger's files. It says whose they are and which of two is the later, even if none
// of them can be read. Release 6 wrote only the ID.
type stem struct {
	id    string
	key   title.Hash
	taken time.Time
}

func newStem(key title.Hash, taken time.Time) string {
	return fmt.Sprintf("%s_%d_%s", rand.Text(), taken.UnixMilli(), key)
}

func parseStem(text string) stem {
	id, rest, _ := strings.Cut(text, "_")
	digits, hash, _ := strings.Cut(rest, "_")
	taken, _ := strconv.ParseInt(digits, 10, 64) // The record has both too.
	key, _ := title.ParseHash(hash)
	return stem{id, key, time.UnixMilli(taken)}
}

// A record is what a seat's file has.
type record struct {
	// Key is the hash of the one that its passenger shows.
	Key       title.Hash   `cbor:"1,keyasint"`
	AgeLimit  *int         `cbor:"2,keyasint,omitempty"`
	Addresses []netip.Addr `cbor:"3,keyasint,omitempty"`
	// Taken and Seen are in milliseconds since 1970.
	Taken int64 `cbor:"4,keyasint"`
	Seen  int64 `cbor:"5,keyasint"`
	// Playing says that it had a turn.
	Playing bool `cbor:"6,keyasint,omitempty"`
	// SeenByOrigin is Seen on the origin's clock, or 0 if the box had not heard that.
	SeenByOrigin int64 `cbor:"7,keyasint,omitempty"`
	HasWatched   bool  `cbor:"8,keyasint,omitempty"`
	IsUnkept     bool  `cbor:"9,keyasint,omitempty"`
}

// seenWithin is how far the spool's word for when a passenger was last seen may be behind.
const seenWithin = 10 * time.Minute

func (r *record) isAsGoodAs(now *record) bool {
	isNear := func(a, b int64) bool { return max(a-b, b-a) < seenWithin.Milliseconds() }
	return r != nil && slices.Equal(r.Addresses, now.Addresses) && r.AgeLimit == now.AgeLimit && r.Playing == now.Playing &&
		r.HasWatched == now.HasWatched && r.IsUnkept == now.IsUnkept && isNear(r.Seen, now.Seen) && isNear(r.SeenByOrigin, now.SeenByOrigin)
}

func (all *Seats) recordOf(s *Seat) *record {
	origins := all.cfg.OriginsTime()
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Now()
	silence := now.Sub(s.seen) // The date may have been set since.
	r := &record{
		Key: s.key, AgeLimit: s.ChosenAgeLimit(), Addresses: s.addresses, Taken: s.taken.UnixMilli(), Seen: now.Add(-silence).UnixMilli(),
		Playing: s.isPlaying(now), HasWatched: s.hasWatched, IsUnkept: s.isUnkept.Load(),
	}
	switch earlier := s.earlier.Load(); {
	case s == all.Own:
		return &record{AgeLimit: r.AgeLimit}
	case earlier != nil && earlier.isAheadOf(now):
		r.Seen, r.SeenByOrigin = earlier.Seen, earlier.SeenByOrigin
	case !origins.IsZero():
		r.SeenByOrigin = origins.Add(-silence).UnixMilli()
	}
	return r
}

// save writes a seat's file if it lacks anything. One that fails is tried again.
func (all *Seats) save(s *Seat) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	now := all.recordOf(s)
	err := s.files.deleteDoomed() // A higher limit must not bring back the views that a lower one has ended.
	if err == nil && (s.isUnread.Load() || s.saved.isAsGoodAs(now)) {
		return nil
	}
	if err == nil && s.saved == nil {
		err = s.files.makeFolder()
	}
	s.saved = nil // A write that fails may yet have happened.
	if err == nil {
		err = s.files.keep(recordFile, now)
	}
	if err != nil {
		all.saver.Changed()
		return fmt.Errorf("the seat can't be saved: %w", err)
	}
	s.saved = now
	return nil
}
