package catalogue

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

const (
	// mergeWait is how long a device waits for another's merge, which mostly brings the same.
	mergeWait = 5 * time.Second
	// tracksAtOnce keeps the purges of one revision to a part of some 50 kB.
	tracksAtOnce = 2000
	ageLimitName = "limit"
)

// Settings is the record in which a mounted part keeps the age limit, among the tablets' other settings.
type Settings struct {
	Key string
	// AgeIn gives the limit in a value, which may be empty, and a count that rises with each change.
	AgeIn func(value []byte) (age *int, count int64, err error)
	// WithAge gives the value with another limit.
	WithAge func(value []byte, age int) ([]byte, error)
}

// Merge takes in the entries of an earlier era, as far as the backup lacked them. They may come in any order, and any number
// of times. It returns once the mirror's list covers them all. Settings may be nil.
func (w *Withheld) Merge(ctx context.Context, authority *trust.Authority, settings *Settings, entries []withheld.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	select {
	case w.merging <- struct{}{}:
		defer func() { <-w.merging }()
	case <-time.After(mergeWait):
		return wire.ErrOverloaded
	case <-ctx.Done():
		return ctx.Err()
	}
	latest := map[withheld.Key]withheld.Entry{}
	for _, e := range entries {
		if other, isListed := latest[e.Key]; !isListed || other.Since.Less(e.Since) {
			latest[e.Key] = e
		}
	}
	entries = slices.Collect(maps.Values(latest))
	// Titles come first, since devices stop handing back what the list has. They come again for one that was published meanwhile.
	for _, step := range []func() error{
		func() error { return w.credentials.Reinstate(ctx, authority, entries, false) },
		func() error { return w.mergeTitles(ctx, latest) },
		func() error { return w.keepPurges(ctx, entries) },
		func() error { return w.keepLostTerms(ctx, entries) },
		func() error { return w.mergeTitles(ctx, latest) },
		func() error { return w.SettleAgeLimit(ctx, settings, latest[withheld.Key{Kind: withheld.AgeLimit}]) },
	} {
		err := step()
		if err == nil {
			err = w.mirror.Sync(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Withheld) mergeTitles(ctx context.Context, lost map[withheld.Key]withheld.Entry) error {
	names := map[string]bool{}
	for key := range lost {
		manifest, _ := w.library.ManifestOf(key.Track)
		if version, exists := w.library.VersionOf(manifest); exists {
			names[version.Name()] = true
		}
		w.mirror.mu.RLock()
		for _, name := range w.library.marked[key.Track] {
			names[name] = true
		}
		w.mirror.mu.RUnlock()
	}
	for name := range names {
		if w.library.editOf(name).merged(lost) == nil { // What the mirror has, etcd has.
			continue
		}
		err := w.mirror.Update(ctx, func() error {
			edit := w.library.editOf(name)
			writes := edit.merged(lost)
			if writes == nil {
				return nil
			}
			return edit.write(ctx, nil, writes(ctx)...)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// merged changes an edit by what some lost entries say of its versions. It gives the other writes that this needs, or nil if
// they say nothing new.
func (e *Edit) merged(lost map[withheld.Key]withheld.Entry) func(context.Context) []clientv3.Op {
	stored := e.Title
	stored.Changes-- // The edit has counted itself, and an earlier release's terms are stamped by that count.
	c, was := e.catalogue, termsOf(stored)
	terms, purgeBelow, current := was, uint64(0), e.before()
	if len(current.Tracks) == 0 {
		return nil
	}
	ofCurrent := lost[withheld.Key{Kind: withheld.Terms, Track: current.Tracks[0]}]
	for number := c.Oldest(e.Name); number > 0 && number <= e.Version; number++ {
		tracks := c.Tracks(originapi.Title{Name: e.Name, Version: number})
		if len(tracks) == 0 {
			continue
		}
		if _, isPurged := lost[withheld.Key{Kind: withheld.Purge, Track: tracks[0]}]; isPurged {
			purgeBelow = number + 1
		}
		theirs := lost[withheld.Key{Kind: withheld.Terms, Track: tracks[0]}]
		// An origin that had lost the current version could close the title only by an earlier one.
		hadLostCurrent := max(current.row.Era, trust.FirstEra) < theirs.Since.Era && ofCurrent.Since.Less(theirs.Since)
		theirs.Withdrawn = theirs.Withdrawn && (number == e.Version || hadLostCurrent)
		if was.Since.Less(theirs.Since) && !theirs.Since.Less(terms.Since) {
			terms.Since = was.Since // A title's versions have one stamp.
			terms, _ = terms.Tightened(theirs)
		}
	}
	if was.Since.Era < c.mirror.Era() { // Otherwise the operator has had a later word.
		if purge, isPurged := lost[withheld.Key{Kind: withheld.Purge, Track: current.Tracks[0]}]; isPurged {
			terms = terms.Within(purge.From, purge.Until)
		}
		terms.Withdrawn = terms.Withdrawn || c.wasPurgedUnseen(current, lost)
	}
	if terms == was && purgeBelow == 0 {
		return nil
	}
	e.TermsSince, was.Since = terms.Since, terms.Since
	return func(ctx context.Context) (writes []clientv3.Op) {
		if terms == was && purgeBelow == 0 {
			e.Changes-- // No operator's change is the less right for this one.
			return nil
		}
		if terms != was {
			writes = append(writes, e.logged(ctx, "reinstate", "the withdrawal or dates of version %d, which a restore had undone", e.Version))
		}
		if terms != was && purgeBelow <= e.Version {
			writes = append(writes, e.noteClosed())
		}
		if terms.From != was.From {
			e.From = time.Unix(terms.From, 0).UTC()
		}
		if terms.Until != was.Until {
			e.Until = time.Unix(terms.Until, 0).UTC()
		}
		if terms.Withdrawn {
			e.State = originapi.Withdrawn
		}
		if purgeBelow > 0 {
			writes = append(writes, e.logged(ctx, "reinstate", "the purge of versions before %d, which a restore had undone", purgeBelow))
			writes = append(writes, e.forget(purgeBelow)...)
		}
		return writes
	}
}

// wasPurgedUnseen reports whether an origin that had lost a version has purged its title, and this one has yet to hear so.
// The version is then withdrawn and not deleted, since that purge may have been meant only for replaced ones.
func (c *Library) wasPurgedUnseen(v TitleVersion, lost map[withheld.Key]withheld.Entry) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	through := func(id chunk.TrackID) uint32 { return lost[withheld.Key{Kind: withheld.Purge, Track: id}].Since.Era }
	mark, kept := markOf(v.Name()), withheld.Marks(v.Name(), v.Tracks)[0]
	return through(mark) > max(c.purgedThrough[mark], c.purgedThrough[kept], through(kept)) && v.row.Era <= through(mark)
}

// keepPurges records the purges that the catalogue has no version for.
func (w *Withheld) keepPurges(ctx context.Context, entries []withheld.Entry) error {
	type group struct {
		era   uint32
		dates purgeDates
	}
	groups := map[group][]chunk.TrackID{}
	w.mirror.mu.RLock()
	for _, e := range entries {
		if e.Kind == withheld.Purge && w.library.purgedThrough[e.Track] < e.Since.Era {
			g := group{e.Since.Era, purgeDates{From: e.From, Until: e.Until}}
			groups[g] = append(groups[g], e.Track)
		}
	}
	w.mirror.mu.RUnlock()
	_, latest := w.mirror.Present()
	for g, tracks := range groups {
		slices.Sort(tracks)
		atOnce := tracksAtOnce
		if g.era != withheld.Forever { // A title's marks belong in one revision.
			atOnce = len(tracks)
		}
		for some := range slices.Chunk(tracks, atOnce) {
			name := fmt.Sprintf("%s-%d", purgeName(some[0]), g.era)
			record := purgeRecord{Tracks: some, Era: g.era, At: latest.Unix(), Dates: g.dates}
			err := w.mirror.writeAll(ctx, nil, []clientv3.Op{w.library.purges.put(name, record)})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// keepLostTerms records the terms that the catalogue has no version for. Another restore may bring that back.
func (w *Withheld) keepLostTerms(ctx context.Context, entries []withheld.Entry) error {
	var writes []clientv3.Op
	w.mirror.mu.RLock()
	for _, e := range entries {
		name := purgeName(e.Track)
		if e.Kind == withheld.Terms && !w.library.knowsTrack(e.Track) && w.lostTerms.rows[name].value.Since.Less(e.Since) {
			writes = append(writes, w.lostTerms.put(name, e))
		}
	}
	w.mirror.mu.RUnlock()
	return w.mirror.writeAll(ctx, nil, writes)
}

// RecallDates gives a version that a restore had lost, and that is being published again, the dates which devices have
// handed back for it, with its terms or with its purge. Dates that are given now stand, and so do those that the title has had since.
func (w *Withheld) RecallDates(e *Edit, tracks []chunk.TrackID, given originapi.Licence) {
	if len(tracks) == 0 {
		return
	}
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	lost := w.lostTerms.rows[purgeName(tracks[0])].value
	terms, isNews := termsOf(w.library.title(e.Name)).Tightened(lost)
	if dates, isPurged := w.library.purgedDates[tracks[0]]; isPurged && (terms.Since.Era < w.mirror.now().Era || e.State == originapi.Unknown) {
		terms, isNews = terms.Within(dates.From, dates.Until), true
	}
	if isNews && given.From == nil && terms.From != 0 {
		e.From = time.Unix(terms.From, 0).UTC()
	}
	if isNews && given.Until == nil && terms.Until != 0 {
		e.Until = time.Unix(terms.Until, 0).UTC()
	}
}

// AgeLimit gives the write that lists an operator's new limit, which is nil for none. It belongs in one transaction with the settings.
func (w *Withheld) AgeLimit(age *int, count int64) clientv3.Op {
	since := withheld.Stamp{Era: w.mirror.Era(), Count: count}
	return w.ageLimit.put(ageLimitName, withheld.Entry{Key: withheld.Key{Kind: withheld.AgeLimit}, Since: since, Age: age})
}

// SettleAgeLimit lists a limit that an earlier release has set, and lowers it to a lost one, which may be zero.
func (w *Withheld) SettleAgeLimit(ctx context.Context, settings *Settings, lost withheld.Entry) error {
	if settings == nil {
		return nil
	}
	return w.mirror.Update(ctx, func() error {
		w.mirror.mu.RLock()
		listed, conditions := w.ageLimit.rows[ageLimitName].value, []clientv3.Cmp{w.ageLimit.unchanged(ageLimitName)}
		w.mirror.mu.RUnlock()
		stored, err := w.mirror.get(ctx, settings.Key)
		if err != nil {
			return err
		}
		age, count, err := settings.AgeIn(stored.Value)
		if err != nil {
			return err
		}
		ours, isUnlisted := listed, !isSameAge(age, listed.Age)
		if isUnlisted {
			ours.Age, ours.Since = age, withheld.Stamp{Era: max(listed.Since.Era, trust.FirstEra), Count: count}
		}
		ours, isNews := ours.Tightened(lost)
		if !isUnlisted && !isNews {
			return nil
		}
		ours.Kind = withheld.AgeLimit
		writes := []clientv3.Op{w.ageLimit.put(ageLimitName, ours)}
		if !isSameAge(ours.Age, age) {
			value, err := settings.WithAge(stored.Value, *ours.Age)
			if err != nil {
				return err
			}
			detail := fmt.Sprintf("the age limit of %d, which a restore had undone", *ours.Age)
			writes = append(writes, clientv3.OpPut(settings.Key, string(value)), w.log.logged(ctx, "reinstate", detail))
		}
		return w.mirror.write(ctx, append(conditions, clientv3.Compare(clientv3.ModRevision(settings.Key), "=", stored.ModRevision)), writes...)
	})
}

func isSameAge(a, b *int) bool { return a == b || a != nil && b != nil && *a == *b }
