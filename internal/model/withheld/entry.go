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
	"math"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// Cluster tells apart origins that have the same keys. A restored origin keeps its backup's. It is 0 if unknown.
type Cluster uint64

// ClusterOf takes the word that was drawn when a cluster was founded.
func ClusterOf(lineage string) Cluster { return Cluster(hashOf("cluster " + lineage)) }

// Version names one state of a cluster's list. The zero value is that of a device which has none.
type Version struct {
	_       struct{} `cbor:",toarray"`
	Cluster Cluster
	// Era rises with each restore, and Revision with each change within an era.
	Era      uint32
	Revision int64
}

// Less orders the versions of one cluster.
func (v Version) Less(w Version) bool {
	return Stamp{Era: v.Era, Count: v.Revision}.Less(Stamp{Era: w.Era, Count: w.Revision})
}

// String implements fmt.Stringer.
func (v Version) String() string { return fmt.Sprintf("%d.%d", v.Era, v.Revision) }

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
	// Terms say when a view of a Track may begin.
	Terms
	// AgeLimit is the highest rating that tablets play.
	AgeLimit
)

// A Key names what an entry is about.
type Key struct {
	Kind Kind `cbor:"1,keyasint"`
	// Subject is a role and a name, such as "ap/north-12".
	Subject string `cbor:"2,keyasint,omitempty"`
	// Track is a version's first. It is a hash of the version's content too, so it confirms no guess at a title's name.
	Track chunk.TrackID `cbor:"3,keyasint,omitempty"`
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
	// From and Until are in Unix seconds, and 0 for no limit. A purge has those that its title had then.
	From  int64 `cbor:"8,keyasint,omitempty"`
	Until int64 `cbor:"9,keyasint,omitempty"`
	// Age is nil for no limit.
	Age *int `cbor:"10,keyasint,omitempty"`
}

// Forever is the era up to which a version's purge holds: no restore brings the version back.
const Forever = math.MaxUint32

// Purged gives the entry that voids what was granted of a track, or a mark, up to an era.
func Purged(track chunk.TrackID, era uint32) Entry {
	return Entry{Key: Key{Kind: Purge, Track: track}, Since: Stamp{Era: era}}
}

// EndsViews reports an entry of a kind that may end a view which has begun.
func (e Entry) EndsViews() bool { return e.Kind == Credential || e.Kind == Purge }

// Tightened gives the terms or the age limit that a restored origin holds once it has been handed an entry which it lost.
// It reports false if its own is no older. Nothing is ever opened by this: the change that opened it may have come with a
// new version, which the restore has lost too.
func (e Entry) Tightened(lost Entry) (Entry, bool) {
	if !e.Since.Less(lost.Since) {
		return e, false
	}
	e = e.Within(lost.From, lost.Until)
	e.Since, e.Withdrawn = lost.Since, e.Withdrawn || lost.Withdrawn
	if e.Age == nil || lost.Age != nil && *lost.Age < *e.Age {
		e.Age = lost.Age
	}
	return e, true
}

// Within gives the entry with the later of two start dates, and the earlier of two end dates.
func (e Entry) Within(from, until int64) Entry {
	e.From = laterOf(e.From, from)
	if e.Until == 0 || until != 0 && until < e.Until {
		e.Until = until
	}
	return e
}

func laterOf(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return max(a, b)
}

// A restored origin can't name the versions that it has lost, though sites hold them and tablets have their passes. So its
// purge also voids the title's grants of all earlier eras, but for a version that stays. Both facts are marks: purges of
// an ID that no track has.

// A Mark stands for a title.
type Mark chunk.TrackID

// MarkOf takes a title's name, in any spelling.
func MarkOf(name string) Mark { return Mark(hashOf("title " + title.Spelling(name))) }

func keptMark(first chunk.TrackID) chunk.TrackID {
	return chunk.TrackID(hashOf(fmt.Sprintf("kept %d", first)))
}

// Marks gives the IDs that purge a title, but for the version with some tracks, if there are any. They belong in one revision.
func Marks(name string, kept []chunk.TrackID) (marks []chunk.TrackID) {
	if len(kept) > 0 {
		marks = append(marks, keptMark(kept[0]))
	}
	return append(marks, chunk.TrackID(MarkOf(name)))
}

func hashOf(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}
