package withheld_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	. "velmora.example/roadside.git/internal/model/withheld"
)

// The model's operators and its restored origin change titles by the same methods as a real catalogue.

// anyTitle may be one that the origin has purged, has lost or never had.
func (w *world) anyTitle() Title {
	id := TitleID("secret", fmt.Sprint(w.random.IntN(4)))
	t := w.titles[id]
	t.ID = id
	return t
}

func (w *world) anyVersion() (t Title, current Edition) {
	if t = w.anyTitle(); len(t.Editions) > 0 {
		current = t.Editions[len(t.Editions)-1]
	}
	return t, current
}

func (w *world) keeps(title, first chunk.TrackID) bool {
	return slices.ContainsFunc(w.titles[title].Editions, func(e Edition) bool { return e.First == first })
}

// put commits a title, with the purges of the versions that it has lost.
func (w *world) put(t Title, also ...Entry) {
	for _, e := range w.titles[t.ID].Editions {
		if !slices.ContainsFunc(t.Editions, func(kept Edition) bool { return kept.First == e.First }) {
			also = append(also, Purged(e.First, Forever))
		}
	}
	w.titles[t.ID] = t
	w.commit(append(t.Entries(), also...)...)
}

// say notes a word that has just been committed.
func (w *world) say(kind Kind, of chunk.TrackID, e Entry) {
	if key := (Key{Kind: kind, Track: of}); kind != Purge || w.words[key].move == 0 {
		w.words[key] = word{e, w.version, w.move}
	}
}

func (w *world) publish() {
	w.publishAs(w.anyTitle(), Edition{First: chunk.TrackID(w.random.Uint64()), Era: w.version.Era, Dated: w.move + 1})
}

func (w *world) publishAs(t Title, e Edition) {
	date := func(had int64) Date {
		if w.random.IntN(4) > 0 {
			return Date{Unix: had}
		}
		return Date{Unix: pick(w, []int64{0, 900 + w.random.Int64N(200)}), IsGiven: true}
	}
	from, until := date(t.From), date(t.Until)
	isClosed := withholds(Entry{Withdrawn: t.Withdrawn, From: t.From, Until: t.Until}, w.now) || withholds(Entry{From: from.Unix, Until: until.Unix}, w.now)
	w.put(t.Published(e, from, until, isClosed && t.Hold == 0, w.stamp()))
	t.Withdrawn = t.Withdrawn && (t.Hold == 0 || t.Hold.Has(HoldWithdrawn))
	isWord := t.Withdrawn || len(t.Editions) == 0 || from.Unix != t.From || until.Unix != t.Until
	if isWord && from.IsGiven {
		w.say(StartDate, t.ID, Entry{From: from.Unix})
	}
	if isWord && until.IsGiven {
		w.say(EndDate, t.ID, Entry{Until: until.Unix})
	}
	if t.Withdrawn {
		w.say(Withdrawal, t.ID, Entry{})
		for _, replaced := range t.Editions {
			w.say(Recall, replaced.First, Entry{Withdrawn: w.originalOf(replaced).First != w.originalOf(e).First})
		}
	}
}

func (w *world) originalOf(e Edition) Edition {
	for w.sources[e.First].First != 0 {
		e = w.sources[e.First]
	}
	return e
}

// remake adds a last resort.
func (w *world) remake() {
	if t, current := w.anyVersion(); current.First != 0 && !t.Withdrawn {
		next := Edition{First: chunk.TrackID(w.random.Uint64()), Era: w.version.Era, Dated: w.move + 1}
		w.sources[next.First] = current
		w.put(t.Remade(next))
	}
}

func (w *world) changeTerms() {
	switch t, current := w.anyVersion(); {
	case current.First == 0:
	case w.random.IntN(4) == 0:
		w.put(t.Withdrew(w.stamp()))
		w.say(Withdrawal, t.ID, Entry{Withdrawn: true})
	case t.Hold != 0: // It is let back.
		w.publishAs(t, Edition{First: chunk.TrackID(w.random.Uint64()), Era: w.version.Era, Dated: w.move + 1})
	default:
		w.publishAs(t, current)
	}
}

func (w *world) purge() {
	t := w.anyTitle()
	left := t.Purged(w.version.Era > 1, w.stamp())
	w.put(left)
	for _, e := range t.Editions[:len(t.Editions)-len(left.Editions)] {
		w.say(Purge, e.First, Entry{})
	}
	if len(left.Editions) == 0 {
		w.say(Withdrawal, t.ID, Entry{Withdrawn: true})
	}
}

// forgetPurges lets a horizon stand for all but the latest.
func (w *world) forgetPurges() {
	until, kept, isListed := w.move-10, []chunk.TrackID{}, map[chunk.TrackID]bool{}
	for _, t := range w.titles {
		for _, e := range t.Editions {
			kept, isListed[e.First] = append(kept, e.First), e.IsPurged
		}
	}
	dropped := w.entries[HorizonOf(w.version, 0, 0, nil).Key].Dropped
	for track, at := range w.purgedAt {
		if at <= until && !isListed[track] {
			dropped = max(dropped, w.entries[Key{Kind: Purge, Track: track}].Revision)
			delete(w.purgedAt, track)
			delete(w.entries, Key{Kind: Purge, Track: track})
		}
	}
	w.horizon = until
	w.commit(HorizonOf(w.version, until, dropped, kept))
}

// merge is the restored origin's half. It takes each part by itself, as one that is handed them by many devices may.
func (w *world) merge(parts []*Part) {
	for _, p := range parts {
		lost, titles := LatestOf(p.Entries), maps.Clone(w.titles)
		var horizons, carried []Entry
		for _, e := range p.Entries {
			ours, isListed := w.entries[e.Key]
			if isListed && !ours.Since.Less(e.Since) {
				continue
			}
			switch e.Kind {
			case Withdrawal, StartDate, EndDate, Recall, Cull:
				t := titles[e.Track]
				t.ID = e.Track
				titles[e.Track] = t
			case AgeLimit:
				ours.Key = e.Key
				ours, _ = ours.Tightened(e)
				carried = append(carried, ours)
			case Horizon:
				horizons, carried = append(horizons, e), append(carried, e)
			default:
				carried = append(carried, e)
			}
		}
		for _, id := range slices.Sorted(maps.Keys(titles)) {
			if merged := titles[id].Merged(lost).Bereft(lost, horizons); !reflect.DeepEqual(merged, w.titles[id]) {
				had := w.titles[id].Editions
				require.Len(w.t, merged.Film(), len(w.titles[id].Film()), "a hand-back has deleted a current film")
				require.False(w.t, merged.Withdrawn && !w.titles[id].Withdrawn && len(had) > 0 && merged.Hold == 0, "a hand-back has withdrawn a title, and not held it")
				w.put(merged)
				for i, e := range had {
					isGone := i < len(had)-len(merged.Editions) || merged.Editions[i-len(had)+len(merged.Editions)].IsPurged
					if isGone && w.words[Key{Kind: Purge, Track: w.sources[e.First].First}].move != 0 {
						w.say(Purge, e.First, Entry{})
					}
				}
			}
		}
		carried = slices.DeleteFunc(carried, func(e Entry) bool {
			return e.Kind == Terms && (w.keeps(e.Ref, e.Track) || w.purgedAt[e.Track] != 0)
		})
		if len(carried) > 0 {
			w.commit(carried...)
		}
	}
}

func (d *device) hasHeard(said word) bool {
	return said.move != 0 && d.reached[said.list.Era] >= said.list.Revision
}

// checkHonoured goes by what operators have said, and by no stamp.
func (w *world) checkHonoured(d *device, t Title) {
	heard := func(kind Kind, of chunk.TrackID) (said word) {
		if said = w.words[Key{Kind: kind, Track: of}]; !d.hasHeard(said) {
			return word{}
		}
		return said
	}
	require.GreaterOrEqual(w.t, t.From, heard(StartDate, t.ID).From, "an embargo is lost")
	end := heard(EndDate, t.ID).Until
	require.True(w.t, end == 0 || t.Until != 0 && t.Until <= end, "an end date is lost")
	if len(t.Editions) > 0 && !t.Withdrawn {
		current, withdrawal := t.Editions[len(t.Editions)-1], heard(Withdrawal, t.ID)
		film := w.originalOf(current)
		require.False(w.t, withdrawal.Withdrawn && film.Dated < withdrawal.move, "a withdrawal is lost")
		require.False(w.t, heard(Recall, film.First).Withdrawn, "a version that was replaced while it was withdrawn is back")
		purge := heard(Purge, film.First)
		isPublishedAgain := purge.move <= w.horizon && purge.move < w.words[Key{Kind: Recall, Track: film.First}].move
		require.True(w.t, purge.move == 0 || isPublishedAgain, "a purge is lost")
	}
}
