package withheld

import (
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// A restored origin can't tell a takedown from a routine purge, nor know that it has heard the last word. So what devices
// hand back never takes a title's current film. It holds the title: withdrawn, with its bytes kept, until an operator decides.
// journal/held-titles.md has the options.

// A Hold is the set of reasons for which a title is held, and is 0 for one that is not. It is stored.
type Hold uint8

// The reasons.
const (
	// HoldOutdated is for a film that was purged or culled, or whose backup has it withdrawn though that was lifted.
	HoldOutdated Hold = 1 << iota
	// HoldWithdrawn is for a title whose last known word is a withdrawal. It alone ends by itself, once a later word lifts that.
	HoldWithdrawn
	// HoldRecalled is for a film that was replaced while the title was closed, or by one with a stricter rating.
	HoldRecalled
	// HoldForgotten is for a film that a horizon has passed. Any word on the title may have left the list with its purge.
	HoldForgotten
)

// Has reports whether any of some reasons is among the hold's.
func (h Hold) Has(reasons Hold) bool { return h&reasons != 0 }

// Held holds a title that has a film. One that an operator had withdrawn does not open by itself.
func (t Title) Held(reasons Hold) Title {
	if len(t.Editions) == 0 {
		return t
	}
	if t.Withdrawn && t.Hold == 0 {
		reasons |= HoldWithdrawn | HoldOutdated
	}
	t.Withdrawn, t.Hold = true, t.Hold|reasons
	return t
}

// Lost is what devices have handed back.
type Lost struct {
	// Latest has the latest entry for each key.
	Latest map[Key]Entry
	// recalls has those of restored eras, by their titles.
	recalls map[chunk.TrackID][]Word
}

// LatestOf takes entries in any order.
func LatestOf(entries []Entry) Lost {
	lost := Lost{Latest: map[Key]Entry{}, recalls: map[chunk.TrackID][]Word{}}
	for _, e := range entries {
		if other, isListed := lost.Latest[e.Key]; isListed {
			e = other.Joined(e)
		}
		lost.Latest[e.Key] = e
	}
	for _, e := range lost.Latest {
		if e.Kind == Recall && e.Subject != "" {
			lost.recalls[e.Track] = append(lost.recalls[e.Track], Word{Since: e.Since, Ref: e.Ref})
		}
	}
	return lost
}

// Merged takes in the words that a restored origin has lost. It opens nothing that the catalogue itself has closed, since
// the change that opened the title may have come with a new version, which is lost too. A withdrawal or a recall also holds
// a version that was published in ignorance of it, which may have that very film or its rating.
func (t Title) Merged(lost Lost) Title {
	current := t.original()
	isNews := func(ours *Word, e Entry) bool {
		if !ours.Since.Less(e.Since) {
			return false
		}
		*ours = Word{Since: e.Since, Ref: e.Ref}
		return true
	}
	word := func(kind Kind) Entry { return lost.Latest[Key{Kind: kind, Track: t.ID}] }
	if e := word(StartDate); isNews(&t.Start, e) {
		t.From = max(t.From, e.From)
	}
	if e := word(EndDate); isNews(&t.End, e) && e.Until != 0 && (t.Until == 0 || e.Until < t.Until) {
		t.Until = e.Until
	}
	if e := word(Recall); isNews(&t.Recall, e) && e.Ref != current.Ref() {
		t = t.Held(HoldRecalled)
	}
	recall := func(word Word) {
		var isLater bool
		if t, isLater = t.withRecall(word); isLater && word.Ref != current.Ref() {
			t = t.Held(HoldRecalled)
		}
	}
	for _, word := range lost.recalls[t.ID] {
		recall(word)
	}
	if e := word(Cull); isNews(&t.Cull, e) && e.Ref != current.Ref() && current.Era <= e.Since.Era {
		t = t.Held(HoldOutdated)
	}
	if e := lost.Latest[debutOf(t.ID)]; t.Debut.Less(e.Since) {
		if t.Debut = e.Since; current.Era < e.Since.Era {
			t = t.Held(HoldRecalled)
		}
	}
	for _, edition := range t.Editions { // A version's entry has the stamp of its title's recall, and may come without that.
		e := lost.Latest[Key{Kind: Terms, Track: edition.First}]
		if e.Ref = edition.Ref(); e.Withdrawn {
			e.Ref = 0
		}
		if t.Recall.Since.Less(e.Since) {
			recall(Word{Since: e.Since, Ref: e.Ref})
		}
	}
	return t.withWithdrawal(word(Withdrawal))
}

// withWithdrawal takes in a lost withdrawal, or the lifting of one.
func (t Title) withWithdrawal(lost Entry) Title {
	ours := Entry{Since: t.Withdrawal.Since, At: t.WithdrawalAt, Ref: t.Withdrawal.Ref, Withdrawn: t.isTakenDown()}
	if ours.Covers(lost) {
		return t
	}
	e := ours.Joined(lost)
	t.Withdrawal, t.WithdrawalAt = Word{Since: e.Since, Ref: e.Ref}, e.At
	switch {
	case e.Withdrawn:
		t = t.Held(HoldWithdrawn)
		t.Withdrawn = true
	case t.Withdrawn && len(t.Editions) > 0:
		t = t.Held(0)
		t.Hold &^= HoldWithdrawn
		t.Withdrawn = t.Hold != 0
	}
	return t
}

// Bereft takes in the purges of a title's versions, by their own entries or by some horizons. It drops those that have been
// replaced, and holds the title for its current Film. A horizon of a later era than a version's may lack that for having
// lost it, and so purges nothing.
func (t Title) Bereft(lost Lost, horizons []Entry) Title {
	editions, firstOfFilm, isPurged := slices.Clone(t.Editions), len(t.Editions)-len(t.Film()), false
	t.Editions = editions
	for i, e := range editions {
		var reasons Hold
		if _, isListed := lost.Latest[Key{Kind: Purge, Track: e.First}]; isListed {
			reasons = HoldOutdated
		}
		isPurged = isPurged && e.IsRemake || reasons != 0
		for _, h := range horizons {
			if e.Era <= h.Since.Era && h.lacks(e.First, e.Dated) {
				reasons, isPurged = reasons|HoldForgotten, isPurged || e.Era == h.Since.Era
			}
		}
		switch {
		case i < firstOfFilm && isPurged:
			t.Editions = editions[i+1:]
		case i >= firstOfFilm && (isPurged || reasons != 0):
			editions[i].IsPurged = e.IsPurged || isPurged
			t = t.Held(reasons)
		}
	}
	return t
}
