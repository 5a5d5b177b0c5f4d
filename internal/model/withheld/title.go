package withheld

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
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
	Stamps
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
	// IsReissue is set if it has a track of the one before it, as after a change of details. Age is then its rating.
	IsReissue bool
	Age       *int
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

// Entries gives those that list the title.
func (t Title) Entries() (entries []Entry) {
	for i, e := range t.Editions {
		entries = append(entries, Entry{Key: Key{Kind: Terms, Track: e.First}, Since: t.Recall.Since, Ref: t.ID, Withdrawn: t.Withdrawn || e.Recalled})
		if i > 0 || e.IsReissue {
			entries[i].Kept = e.Tracks
		}
		if i == 0 && e.IsReissue {
			entries[i].Reissue = &Reissue{Number: e.Number, Era: e.Era, Dated: e.Dated, Age: e.Age}
		}
	}
	add := func(kind Kind, word Word, e Entry) {
		if word.Since != (Stamp{}) {
			e.Key, e.Since, e.Ref = Key{Kind: kind, Track: t.ID}, word.Since, word.Ref
			entries = append(entries, e)
		}
	}
	add(Withdrawal, t.Withdrawal, Entry{Withdrawn: t.Withdrawn})
	add(StartDate, t.Start, Entry{From: t.From})
	add(EndDate, t.End, Entry{Until: t.Until})
	add(Recall, t.Recall, Entry{})
	add(Cull, t.Cull, Entry{})
	return entries
}

// Published makes a version current, which it may be already. The caller says whether the title is closed, before or
// after. A publish that changes no term, such as a nightly run on a restored origin, is no word on any.
func (t Title) Published(next Edition, from, until Date, isClosed bool, now Stamp) Title {
	isWord := t.Withdrawn || len(t.Editions) == 0 || from.Unix != t.From || until.Unix != t.Until
	if isWord && from.IsGiven || from.Unix != t.From {
		t.From, t.Start.Since = from.Unix, now
	}
	if isWord && until.IsGiven || until.Unix != t.Until {
		t.Until, t.End.Since = until.Unix, now
	}
	wasPurged := t.Withdrawn && len(t.Editions) == 0
	if t.current().First != next.First {
		t.Editions = append(slices.Clip(t.Editions), next)
	}
	if wasPurged || len(t.Editions) > 1 && (t.Withdrawn || isClosed && !t.Editions[len(t.Editions)-2].Recalled) {
		t = t.recalling(now)
	}
	if t.Withdrawn {
		t.Withdrawn, t.Withdrawal = false, Word{Since: now}
	}
	return t
}

// Remade makes a remake current. That is no word on any term.
func (t Title) Remade(next Edition) Title {
	next.IsRemake = true
	t.Editions = append(slices.Clip(t.Editions), next)
	return t
}

// recalling closes every version but the current one, whether or not this catalogue has it.
func (t Title) recalling(now Stamp) Title {
	t.Editions = slices.Clone(t.Editions)
	for i := range len(t.Editions) - 1 {
		t.Editions[i].Recalled = true
	}
	if word := (Word{Since: now, Ref: t.original().Ref()}); t.Withdrawn || t.original().Era == now.Era {
		t.Recall = word
	} else {
		t.Cull = word
	}
	return t
}

// Withdrew withdraws the title.
func (t Title) Withdrew(now Stamp) Title {
	t.Withdrawn, t.Withdrawal = true, Word{Since: now, Ref: t.original().Ref()}
	return t
}

// Purged keeps only a current Film that is not withdrawn. The versions that a restore has lost can't be listed as
// purged, so they are recalled.
func (t Title) Purged(isRestored bool, now Stamp) Title {
	if t.Withdrawn || len(t.Editions) == 0 {
		t = t.Withdrew(now)
		t.Editions = nil
		return t
	}
	t.Editions = t.Film()
	if isRestored {
		t = t.recalling(now)
	}
	return t
}

// Lost has the latest entry for each key, of those that devices have handed back.
type Lost map[Key]Entry

// LatestOf takes entries in any order.
func LatestOf(entries []Entry) Lost {
	lost := Lost{}
	for _, e := range entries {
		if other, isListed := lost[e.Key]; !isListed || other.Since.Less(e.Since) {
			lost[e.Key] = e
		}
	}
	return lost
}

// Merged takes in the words that a restored origin has lost. It opens nothing, since the change that opened the
// title may have come with a new version, which is lost too.
func (t Title) Merged(lost Lost, now Stamp) Title {
	current, hasHadLaterWord := t.original(), t.Withdrawal.Since.Era == now.Era
	word := func(kind Kind, ours *Word) (e Entry, isNews bool) {
		e = lost[Key{Kind: kind, Track: t.ID}]
		if isNews = ours.Since.Less(e.Since); isNews {
			*ours = Word{Since: e.Since, Ref: e.Ref}
		}
		return e, isNews
	}
	if e, isNews := word(StartDate, &t.Start); isNews {
		t.From = max(t.From, e.From)
	}
	if e, isNews := word(EndDate, &t.End); isNews && e.Until != 0 && (t.Until == 0 || e.Until < t.Until) {
		t.Until = e.Until
	}
	recall := func(ours *Word, e Entry) {
		if ours.Since.Less(e.Since) {
			*ours = Word{Since: e.Since, Ref: e.Ref}
			isRecalled := current.First != 0 && current.Ref() != e.Ref && current.Era <= e.Since.Era
			t.Withdrawn = t.Withdrawn || isRecalled && !hasHadLaterWord
		}
	}
	recall(&t.Recall, lost[Key{Kind: Recall, Track: t.ID}])
	recall(&t.Cull, lost[Key{Kind: Cull, Track: t.ID}])
	for _, e := range t.Editions { // A version's entry has the stamp of its title's recall, and may come without that.
		terms := lost[Key{Kind: Terms, Track: e.First}]
		if terms.Ref = e.Ref(); terms.Withdrawn {
			terms.Ref = 0
		}
		recall(&t.Recall, terms)
	}
	if e, isNews := word(Withdrawal, &t.Withdrawal); isNews && e.Withdrawn {
		if current.Era == now.Era && current.Ref() != e.Ref { // Its publish would have lifted the withdrawal.
			return t.recalling(now)
		}
		t.Withdrawn = true
	}
	return t
}

// Bereft drops the versions that an origin had purged before a restore, by their own entries or by some horizons. A
// horizon of a later era than a version's may lack it for having lost it, so that only withdraws it.
func (t Title) Bereft(lost Lost, horizons []Entry) Title {
	editions, isPurged, isGone := t.Editions, false, false
	for i, e := range editions {
		_, isListed := lost[Key{Kind: Purge, Track: e.First}]
		isGone, isPurged = isGone && e.IsRemake, isPurged && e.IsRemake || isListed
		for _, h := range horizons {
			if e.Era <= h.Since.Era && h.lacks(e.First, e.Dated) {
				isGone, isPurged = true, isPurged || e.Era == h.Since.Era
			}
		}
		isGone = isGone || isPurged
		t.Withdrawn = t.Withdrawn || isGone && i == len(editions)-1
		if isPurged {
			t.Editions = editions[i+1:]
		}
	}
	return t
}
