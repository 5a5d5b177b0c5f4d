package withheld

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// TitleID gives what stands for a title in the list, whichever of its versions a catalogue has. Tablets lack the secret,
// so it confirms no guess at a name.
func TitleID(secret, name string) chunk.TrackID {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte(name))
	return chunk.TrackID(binary.BigEndian.Uint64(mac.Sum(nil)))
}

// A Title is what one catalogue withholds of a title. Its methods give it as it is after a change.
type Title struct {
	ID chunk.TrackID
	// Withdrawn, From and Until are as in an Entry.
	Withdrawn   bool
	From, Until int64
	// Hold is set while a hand-back keeps it withdrawn.
	Hold Hold
	Stamps
	// WithdrawalAt is the At of the Withdrawal.
	WithdrawalAt int64
	// Recalls has the last Recall of each restored era, so that none hides another which a restore has lost. That of the first
	// era is among the Stamps, where release 6 kept any.
	Recalls []Word
	// Debut is set if a restored origin took the title as new. It may have lost versions with a lower rating, which it can't compare.
	Debut Stamp
	// Editions are the versions that are kept, the current one last. A title that is purged, or lost, has none.
	Editions []Edition
}

// An Edition is one version of a title.
type Edition struct {
	First  chunk.TrackID
	Tracks []chunk.TrackID
	Number uint64
	// Era is that of its first publish, and Dated the time of its last, in Unix seconds.
	Era   uint32
	Dated int64
	// Recalled is set once the title has been closed, and a later version is current. It never opens again.
	Recalled bool
	// IsRemake is set if it was made from the one before it, as by adding a last resort. Nobody has asked for that film
	// again, so the two are kept, withdrawn and purged as one.
	IsRemake bool
	// IsPurged is set if a purge of it was handed back while it was current. It never plays again, but its bytes are kept.
	IsPurged bool
}

// Ref stands for the version in a Word. Its first track would not do: after a restore, another version may get that number
// and that picture, with other sound or another rating.
func (e Edition) Ref() chunk.TrackID { return e.First + chunk.TrackID(max(e.Era, 1)-1) }

// Stamps say when an operator last spoke on each of a title's terms. A word on one is no word on another, which a
// restore may have lost.
type Stamps struct {
	_                                    struct{} `cbor:",toarray"`
	Withdrawal, Start, End, Recall, Cull Word
}

// A Word has the Since and the Ref of an Entry.
type Word struct {
	_     struct{} `cbor:",toarray"`
	Since Stamp
	Ref   chunk.TrackID
}

// A Date is a start or an end as a publish leaves it.
type Date struct {
	Unix    int64
	IsGiven bool
}

func (t Title) current() (e Edition) {
	if len(t.Editions) > 0 {
		e = t.Editions[len(t.Editions)-1]
	}
	return e
}

// Film gives the last version that an operator published, and its remakes.
func (t Title) Film() []Edition {
	first := max(len(t.Editions)-1, 0)
	for first > 0 && t.Editions[first].IsRemake {
		first--
	}
	return t.Editions[first:]
}

// original stands for the current version in every word, since a backup may lack the remakes.
func (t Title) original() (e Edition) {
	if film := t.Film(); len(film) > 0 {
		e = film[0]
	}
	return e
}

func debutOf(title chunk.TrackID) Key { return Key{Kind: Cull, Subject: "debut", Track: title} }

// Entries gives those that list the title.
func (t Title) Entries() (entries []Entry) {
	for _, e := range t.Editions {
		entry := Entry{Key: Key{Kind: Terms, Track: e.First}, Since: t.lastRecall(), Ref: t.ID, Withdrawn: t.Withdrawn || e.Recalled}
		switch {
		case e.IsPurged:
			entry = Purged(e.First, Forever)
		case e.Number > 1:
			entry.Kept = e.Tracks
		}
		entries = append(entries, entry)
	}
	add := func(kind Kind, word Word, e Entry) {
		if word.Since != (Stamp{}) {
			e.Key, e.Since, e.Ref = Key{Kind: kind, Track: t.ID}, word.Since, word.Ref
			entries = append(entries, e)
		}
	}
	add(Withdrawal, t.Withdrawal, Entry{Withdrawn: t.isTakenDown(), At: t.WithdrawalAt})
	add(StartDate, t.Start, Entry{From: t.From})
	add(EndDate, t.End, Entry{Until: t.Until})
	add(Recall, t.Recall, Entry{})
	add(Cull, t.Cull, Entry{})
	if t.Debut != (Stamp{}) {
		entries = append(entries, Entry{Key: debutOf(t.ID), Since: t.Debut})
	}
	for _, word := range t.Recalls {
		entries = append(entries, Entry{Key: Key{Kind: Recall, Subject: fmt.Sprint(word.Since.Era), Track: t.ID}, Since: word.Since, Ref: word.Ref})
	}
	return entries
}

// Published makes a version current, which it may be already. The caller says whether the title is closed, before or
// after. A publish that changes no term, such as a nightly run on a restored origin, is no word on any. Nor is
// the end of a hold, so that what devices have yet to hand back still counts. A held title's next version must be a new one.
func (t Title) Published(next Edition, from, until Date, isClosed bool, now Stamp) Title {
	wasHeld := t.Hold != 0
	t.Withdrawn, t.Hold = t.isTakenDown(), 0
	isWord := t.Withdrawn || len(t.Editions) == 0 || from.Unix != t.From || until.Unix != t.Until
	if isWord && from.IsGiven || from.Unix != t.From {
		t.From, t.Start.Since = from.Unix, now
	}
	if isWord && until.IsGiven || until.Unix != t.Until {
		t.Until, t.End.Since = until.Unix, now
	}
	wasPurged := t.Withdrawn && len(t.Editions) == 0
	if len(t.Editions) == 0 && !wasPurged && now.Era > 1 {
		t.Debut = now
	}
	if t.current().First != next.First {
		t.Editions = append(slices.Clip(t.Editions), next)
	}
	if wasPurged || len(t.Editions) > 1 && (t.Withdrawn || isClosed && !t.Editions[len(t.Editions)-2].Recalled) {
		t = t.recalling(now)
	}
	if t.Withdrawn {
		t.Withdrawn, t.Withdrawal = false, Word{Since: now}
	}
	if wasHeld {
		t = t.closingEarlier()
	}
	return t
}

// Remade makes a remake current. That is no word on any term.
func (t Title) Remade(next Edition) Title {
	next.IsRemake = true
	t.Editions = append(slices.Clip(t.Editions), next)
	return t
}

func (t Title) closingEarlier() Title {
	t.Editions = slices.Clone(t.Editions)
	for i := range len(t.Editions) - 1 {
		t.Editions[i].Recalled = true
	}
	return t
}

// recalling closes every version but the current one, whether or not this catalogue has it.
func (t Title) recalling(now Stamp) Title {
	t = t.closingEarlier()
	if word := (Word{Since: now, Ref: t.original().Ref()}); t.Withdrawn || t.original().Era == now.Era {
		t, _ = t.withRecall(word)
	} else {
		t.Cull = word
	}
	return t
}

// withRecall notes a word as the last of its era, and reports false if a later one is known.
func (t Title) withRecall(word Word) (_ Title, isNews bool) {
	if word.Since.Era <= 1 {
		if isNews = t.Recall.Since.Less(word.Since); isNews {
			t.Recall = word
		}
		return t, isNews
	}
	place, exists := slices.BinarySearchFunc(t.Recalls, word.Since.Era, func(w Word, era uint32) int { return cmp.Compare(w.Since.Era, era) })
	if exists && !t.Recalls[place].Since.Less(word.Since) {
		return t, false
	}
	t.Recalls = slices.Clone(t.Recalls)
	if exists {
		t.Recalls[place] = word
	} else {
		t.Recalls = slices.Insert(t.Recalls, place, word)
	}
	return t, true
}

func (t Title) lastRecall() Stamp {
	if n := len(t.Recalls); n > 0 && t.Recall.Since.Less(t.Recalls[n-1].Since) {
		return t.Recalls[n-1].Since
	}
	return t.Recall.Since
}

// Withdrew withdraws the title. One that is held stays so, but a purge then takes it.
func (t Title) Withdrew(now Stamp) Title {
	t.Withdrawn, t.Withdrawal = true, Word{Since: now, Ref: t.original().Ref()}
	if t.Hold != 0 {
		t.Hold |= HoldWithdrawn
	}
	return t
}

// isTakenDown reports whether the last word on the title's withdrawal has withdrawn it.
func (t Title) isTakenDown() bool { return t.Withdrawn && (t.Hold == 0 || t.Hold.Has(HoldWithdrawn)) }

// Purged keeps only the current Film, and not that if an operator has withdrawn it. For a held title, that must have been
// since the restore. The versions that a restore has lost can't be listed as purged, so they are culled.
func (t Title) Purged(isRestored bool, now Stamp) Title {
	if len(t.Editions) == 0 || t.isTakenDown() && (t.Hold == 0 || t.Withdrawal.Since.Era == now.Era) {
		t = t.Withdrew(now)
		t.Editions, t.Hold = nil, 0
		return t
	}
	t.Editions = t.Film()
	if isRestored {
		t.Cull = Word{Since: now, Ref: t.original().Ref()}
	}
	return t
}
