package withheld

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// A Grant is the origin's word that a view of one version may begin: a look-up's answer, or a lease's entry. The view
// then shows it as its pass.
type Grant struct {
	// Title may be zero for a version that the origin has in this era.
	Title Mark
	// First is the version's first track.
	First chunk.TrackID
	// Given is the origin's list when it gave the grant. That of an earlier release has only the Era.
	Given Version
	// At is the origin's time then, in Unix seconds. It may be zero for a version that the origin has now.
	At int64
}

// A Verdict says why no view may begin.
type Verdict uint8

// The verdicts.
const (
	Open Verdict = iota
	IsPurged
	IsWithdrawn
	IsEarly
	IsLate
)

// Ends reports whether a purge has voided a grant. Nothing of its version may then be served or played, even if it is held.
func (l *List) Ends(g Grant) bool { return l.EndsAfter(g, nil) }

// EndsAfter is Ends for a grant that has outlasted the lists of some versions. A horizon can't tell a version that a restore has
// lost from a purged one, so it has no say on a grant that has outlasted every purge for which it stands.
func (l *List) EndsAfter(g Grant, outlasted []Version) bool {
	for _, key := range l.horizons {
		h, isListed := l.entries[key.slot()]
		isNoNews := func(v Version) bool { return v.Cluster == l.cluster && v.Era == h.Since.Era && v.Revision >= h.Dropped }
		if isListed && g.At != 0 && g.Given.stamp().Less(h.Since) && h.lacks(g.First, g.At) && !slices.ContainsFunc(outlasted, isNoNews) {
			return true
		}
	}
	era := g.Given.Era
	return l.voids(g.First, era) || l.voids(chunk.TrackID(g.Title), era) && !l.voids(keptMark(g.First), era)
}

func (l *List) voids(track chunk.TrackID, era uint32) bool {
	purge, isListed := l.entries[Key{Kind: Purge, Track: track}.slot()]
	return isListed && era <= purge.Since.Era
}

// Bars judges a new view, at the origin's time in Unix seconds.
func (l *List) Bars(g Grant, now int64) Verdict {
	if l.Ends(g) {
		return IsPurged
	}
	terms, isListed := l.entries[Key{Kind: Terms, Track: g.First}.slot()]
	if !isListed {
		return Open
	}
	for _, key := range [...]Key{terms.Key, {Kind: Withdrawal, Track: terms.Ref}, {Kind: EndDate, Track: terms.Ref}, {Kind: StartDate, Track: terms.Ref}} {
		switch e := l.unknownTo(g.Given, key); {
		case e == nil:
		case e.Withdrawn:
			return IsWithdrawn
		case e.Until != 0 && now >= e.Until:
			return IsLate
		case now < e.From:
			return IsEarly
		}
	}
	return Open
}

// AgeLimit gives the limit for a new view, unless there is none, or the settings that came with a grant have the last word.
// A tablet in a group has the lower of that group's and everybody's.
func (l *List) AgeLimit(given Version, group string) (lowest *int) {
	for _, key := range [...]Key{AgeLimitOf(""), AgeLimitOf(group)} {
		limit := l.unknownTo(given, key)
		if limit != nil && limit.Age != nil && (lowest == nil || *limit.Age < *lowest) {
			lowest = limit.Age
		}
	}
	return lowest
}

// Revokes reports whether a credential has been ended. An origin node gives the version up to which its own catalogue has
// the last word, and a device gives zero.
func (l *List) Revokes(subject, serial string, known Version) bool {
	entry := l.unknownTo(known, Key{Kind: Credential, Subject: subject})
	return entry != nil && entry.Serial != serial
}

// Proof gives the part that has a subject's entry, or nil.
func (l *List) Proof(subject string) *Part {
	return l.entries[Key{Kind: Credential, Subject: subject}.slot()].part
}

// unknownTo gives a key's entry, unless an answer of the origin's has allowed for it. So a list that is behind holds up no
// view. An answer of a later era vouches for nothing, since its origin may have lost the entry. Nor does one of another
// branch or cluster.
func (l *List) unknownTo(answer Version, key Key) *Entry {
	h, isListed := l.entries[key.slot()]
	if !isListed {
		return nil
	}
	if answer.Cluster == 0 || answer.Era != h.part.To.Era || answer.Revision < h.Revision {
		return h.Entry
	}
	if relation := l.Compare(answer); relation == Forked || relation == Foreign {
		return h.Entry
	}
	return nil
}
