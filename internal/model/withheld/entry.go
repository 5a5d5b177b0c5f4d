// Package withheld answers "may this tablet have this version?" for the origin, the sites and the tablets alike.
//
// The origin signs one list of all that withholds: revocations, purges, withdrawals, dates and the age limit. Every
// device keeps a [List], and passes its signed parts on. Only a purge or a revocation ends a view that has begun. The
// other entries stop new views. What a restore makes the origin forget stays in force on the devices, which hand it back.
//
// The package does no I/O, reads no clock and checks no signature. docs/security.md has the rules for operators.
package withheld

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// A Stamp orders the changes of one entry. Unlike a revision, it outlives a restore.
type Stamp struct {
	_     struct{} `cbor:",toarray"`
	Era   uint32
	Count int64
}

// Less reports whether s is the earlier.
func (s Stamp) Less(t Stamp) bool {
	return cmp.Or(cmp.Compare(s.Era, t.Era), cmp.Compare(s.Count, t.Count)) < 0
}

// Kind says what an entry is about.
type Kind uint8

// The kinds. A device keeps and passes on those that it doesn't know.
const (
	// Credential ends all of a Subject's credentials but the one with the Serial.
	Credential Kind = iota + 1
	// Purge voids the grants of a Track up to the era of its Since.
	Purge
	// Terms tie a version's Track to its title, which is the Ref, and say whether that version is withdrawn.
	Terms
	// AgeLimit is the highest rating that tablets play. With a Subject, it is that group's.
	AgeLimit
	// Withdrawal, StartDate and EndDate say when a view of a title may begin. Their Track is its TitleID. The Ref of a
	// withdrawal is the version that was current.
	Withdrawal
	StartDate
	EndDate
	// Recall and Cull withdraw all that a title has had so far but the version in Ref. Devices only carry them, for a backup
	// that has another. A Recall says that the others must not be shown. A Cull says only that they are out of date, as
	// after a routine purge, and so hides no Recall that a restore has lost. Nor does a restored era's Recall, whose Subject is that era.
	Recall
	Cull
	// Horizon stands for the purges that an era's list no longer has: every version from before Until that is not Kept.
	Horizon
)

// A Key names what an entry is about.
type Key struct {
	Kind Kind `cbor:"1,keyasint"`
	// Subject is a role and a name, such as "ap/north-12".
	Subject string `cbor:"2,keyasint,omitempty"`
	// Track is a version's first. It is a hash of the version's content too, so it confirms no guess at a title's name.
	// Some kinds have another ID here.
	Track chunk.TrackID `cbor:"3,keyasint,omitempty"`
}

// AgeLimitOf gives the key of a group's age limit, or with no name that of all tablets'.
func AgeLimitOf(group string) Key { return Key{Kind: AgeLimit, Subject: group} }

var subjectSeed = maphash.MakeSeed()

// slot is a key in one word, which a map finds five times as fast. Two collide as rarely as two tracks' IDs.
type slot uint64

func (k Key) slot() slot {
	s := uint64(k.Track) ^ uint64(k.Kind)<<56
	if k.Subject != "" {
		s ^= maphash.String(subjectSeed, k.Subject)
	}
	return slot(s)
}

// An Entry is the origin's last word on one Key. One that withholds nothing lifts the one before.
type Entry struct {
	Key
	// Revision is that of the list which first had it.
	Revision int64 `cbor:"4,keyasint,omitempty"`
	Since    Stamp `cbor:"5,keyasint,omitzero"`

	// Serial is empty if the subject has no good credential.
	Serial    string `cbor:"6,keyasint,omitempty"`
	Withdrawn bool   `cbor:"7,keyasint,omitempty"`
	// From and Until are in Unix seconds, and 0 for no limit.
	From  int64 `cbor:"8,keyasint,omitempty"`
	Until int64 `cbor:"9,keyasint,omitempty"`
	// Age is nil for no limit.
	Age *int          `cbor:"10,keyasint,omitempty"`
	Ref chunk.TrackID `cbor:"11,keyasint,omitempty"`
	// Kept is a horizon's versions, in order. The Terms of all but a first version have its tracks here: a restore may
	// bring back only an earlier one, whose chunks the sites then hold under these. The key 13 is not free.
	Kept []chunk.TrackID `cbor:"12,keyasint,omitempty"`
	// Dropped is the revision of the latest purge that a horizon stands for.
	Dropped int64 `cbor:"14,keyasint,omitempty"`
	// At is the time of a Credential's or a Withdrawal's change, in Unix milliseconds. It is 0 if unknown.
	At int64 `cbor:"15,keyasint,omitempty"`
}

// Forever is the era up to which a version's purge holds: no restore brings the version back.
const Forever = math.MaxUint32

// Purged gives the entry that voids what was granted of a track, or a mark, up to an era.
func Purged(track chunk.TrackID, era uint32) Entry {
	return Entry{Key: Key{Kind: Purge, Track: track}, Since: Stamp{Era: era}}
}

// HorizonOf gives the entry that lets a list of some version drop the purges up to a time. None of them is of a
// later revision than dropped. It takes over the slice.
func HorizonOf(list Version, until, dropped int64, kept []chunk.TrackID) Entry {
	slices.Sort(kept)
	return Entry{Key: Key{Kind: Horizon, Track: chunk.TrackID(list.Era)}, Since: list.stamp(), Until: until, Dropped: dropped, Kept: kept}
}

// lacks reports whether a horizon has passed a version that was there at some time.
func (e *Entry) lacks(first chunk.TrackID, at int64) bool {
	if at > e.Until {
		return false
	}
	_, isKept := slices.BinarySearch(e.Kept, first)
	return !isKept
}

// EndsViews reports an entry of a kind that may end a view which has begun.
func (e Entry) EndsViews() bool { return e.Kind == Credential || e.Kind == Purge || e.Kind == Horizon }

// Tightened gives the age limit that a restored origin holds once it has been handed one which it lost. It reports false
// if its own is no older. It never raises the limit.
func (e Entry) Tightened(lost Entry) (Entry, bool) {
	if !e.Since.Less(lost.Since) {
		return e, false
	}
	e.Since = lost.Since
	if e.Age == nil || lost.Age != nil && *lost.Age < *e.Age {
		e.Age = lost.Age
	}
	return e, true
}

// A restored origin can't name the versions that it has lost, though sites hold them and tablets have their passes. So its
// purge also voids the title's grants of all earlier eras, but for a version that stays. Both facts are marks: purges of
// an ID that no track has.

// A Mark stands for a title, as a TitleID does, but anybody can make it from the name.
type Mark chunk.TrackID

// MarkOf takes a title's name, in any spelling.
func MarkOf(name string) Mark { return Mark(hashOf("title " + title.Spelling(name))) }

func keptMark(first chunk.TrackID) chunk.TrackID {
	return chunk.TrackID(hashOf(fmt.Sprintf("kept %d", first)))
}

// Marks gives the IDs that purge a title, but for the versions with some first tracks. They belong in one revision.
func Marks(name string, kept []chunk.TrackID) (marks []chunk.TrackID) {
	for _, first := range kept {
		marks = append(marks, keptMark(first))
	}
	return append(marks, chunk.TrackID(MarkOf(name)))
}

func hashOf(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}
