package catalogue

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

const (
	// tracksAtOnce keeps the purges of one revision to a part of some 50 kB.
	tracksAtOnce = 2000
	ageLimitName = "limit"
)

// Settings is the record in which a mounted part keeps the age limit, among the tablets' other settings.
type Settings struct {
	Key string
	// AgeIn gives a group's limit, or that for all, in a value, which may be empty, and a count that rises with each change.
	AgeIn func(value []byte, group string) (age *int, count int64, err error)
	// WithAge gives the value with another limit.
	WithAge func(value []byte, group string, age int) ([]byte, error)
}

// Merge takes in the entries of an earlier era, as far as the backup lacked them. They may come in any order, and any number
// of times. It returns once the mirror's list covers them all, and touches no store. Settings may be nil.
func (w *Withheld) Merge(ctx context.Context, authority *trust.Authority, settings *Settings, entries []withheld.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	select {
	case w.merging <- struct{}{}:
		defer func() { <-w.merging }()
	case <-ctx.Done():
		return ctx.Err()
	}
	err := w.credentials.Reinstate(ctx, authority, entries, false)
	if err != nil {
		return err
	}
	entries = w.unmerged(entries)
	if len(entries) == 0 {
		return nil
	}
	latest := withheld.LatestOf(entries)
	entries = slices.Collect(maps.Values(latest.Latest))
	// Titles come first, since devices stop handing back what the list has. They come again for one that was published meanwhile.
	for _, step := range []func() error{
		func() error { return w.mergeTitles(ctx, latest) },
		func() error { return w.keepPurges(ctx, entries) },
		func() error { return w.carry(ctx, latest) },
		func() error { return w.mirror.Sync(ctx) },
		func() error { return w.mergeTitles(ctx, latest) },
		func() error { return w.mergeAgeLimits(ctx, settings, entries) },
		func() error { return w.mirror.Sync(ctx) },
	} {
		err := step()
		if err != nil {
			return err
		}
	}
	for _, e := range entries {
		if e.Kind != withheld.AgeLimit || settings != nil {
			w.merged[e.Key] = e
		}
	}
	return nil
}

// unmerged leaves out credentials, and what this node has merged while the origin is closed. Later, a publish may give an entry
// something new to speak of.
func (w *Withheld) unmerged(entries []withheld.Entry) (left []withheld.Entry) {
	w.mirror.mu.RLock()
	defer w.mirror.mu.RUnlock()
	if !w.isClosed() {
		w.merged = map[withheld.Key]withheld.Entry{}
	}
	for _, e := range entries {
		merged, isMerged := w.merged[e.Key]
		isUnlisted := e.Kind == withheld.Purge && w.library.purgedThrough[e.Track] < e.Since.Era
		if e.Kind != withheld.Credential && (!isMerged || !merged.Covers(e) || isUnlisted) {
			left = append(left, e)
		}
	}
	return left
}

// mergeTitles commits as many titles in each transaction as fit. Each change of the list goes to every device.
func (w *Withheld) mergeTitles(ctx context.Context, lost withheld.Lost) error {
	titles, horizons := w.library.concerned(lost)
	due := slices.DeleteFunc(slices.Sorted(maps.Keys(titles)), func(name string) bool { // What the mirror has, etcd has.
		_, isNews := w.library.editOf(name).merged(lost, titles[name], horizons)
		return !isNews
	})
	for len(due) > 0 {
		var taken int
		err := w.mirror.Update(ctx, func() error {
			var all transaction
			taken = 0
			for _, name := range due {
				edit := w.library.editOf(name)
				terms, isNews := edit.merged(lost, titles[name], horizons)
				if isNews && !all.add(edit.unchanged, edit.reinstate(ctx, terms)) {
					break
				}
				taken++
			}
			if len(all.ops) == 0 {
				return nil
			}
			return w.mirror.write(ctx, all.conditions, all.ops...)
		})
		if err != nil {
			return err
		}
		due = due[taken:]
	}
	return nil
}

// A transaction joins the writes of some titles.
type transaction struct {
	conditions []clientv3.Cmp
	ops        []clientv3.Op
	bytes      int
}

// add reports false if there is no room. It leaves out a write of a key that it has, as each title's request for a sweep is.
func (t *transaction) add(conditions []clientv3.Cmp, ops []clientv3.Op) bool {
	size := t.bytes
	ops = slices.DeleteFunc(ops, func(op clientv3.Op) bool {
		size += len(op.KeyBytes()) + len(op.ValueBytes())
		return slices.ContainsFunc(t.ops, func(had clientv3.Op) bool { return bytes.Equal(had.KeyBytes(), op.KeyBytes()) })
	})
	if len(t.ops) > 0 && (len(t.ops)+len(ops) > maxOps || size > maxWriteBytes) {
		return false
	}
	t.conditions, t.ops, t.bytes = append(t.conditions, conditions...), append(t.ops, ops...), size
	return true
}

// concerned gives the titles that some lost entries may speak of, and the horizons among those that are news. With each
// title come the IDs that its versions' entries give it, which differ from its own if the backup lacked the secret.
func (c *Library) concerned(lost withheld.Lost) (titles map[string][]chunk.TrackID, horizons []withheld.Entry) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	titles = map[string][]chunk.TrackID{}
	for _, e := range lost.Latest {
		name, _, isKept := strings.Cut(c.manifests[c.manifestOfTrack[e.Track]], "\x00")
		if isKept {
			titles[name] = append(titles[name], e.Ref)
		} else if name, exists := c.byID[e.Track]; exists {
			titles[name] = append(titles[name], e.Track)
		} else if e.Kind == withheld.Horizon && c.isNews(e) {
			horizons = append(horizons, e)
		}
	}
	if len(horizons) > 0 {
		for id, name := range c.byID {
			titles[name] = append(titles[name], id)
		}
	}
	return titles, horizons
}

// merged gives an edit's terms with what some lost entries say of them under any of some IDs.
func (e *Edit) merged(lost withheld.Lost, ids []chunk.TrackID, horizons []withheld.Entry) (terms withheld.Title, isNews bool) {
	terms = e.terms
	for _, terms.ID = range slices.Backward(slices.Compact(slices.Sorted(slices.Values(ids)))) { // A purge gives 0, which comes last.
		terms = terms.Merged(lost)
	}
	terms.ID = e.terms.ID
	terms = terms.Bereft(lost, horizons)
	isSame := func(a, b withheld.Edition) bool { return a.IsPurged == b.IsPurged }
	hasNewWord := terms.Stamps != e.terms.Stamps || terms.WithdrawalAt != e.terms.WithdrawalAt ||
		terms.Debut != e.terms.Debut || !slices.Equal(terms.Recalls, e.terms.Recalls)
	isNews = hasNewWord || terms.Hold != e.terms.Hold || !slices.EqualFunc(terms.Editions, e.terms.Editions, isSame)
	return terms, isNews && e.State != originapi.Unknown
}

// reinstate gives the writes of the entry with merged terms.
func (e *Edit) reinstate(ctx context.Context, terms withheld.Title) (writes []clientv3.Op) {
	was, undone := e.terms, []string{}
	e.setTerms(terms)
	switch terms.Hold {
	case was.Hold:
	case 0:
		undone = append(undone, fmt.Sprintf("the lifting of the withdrawal of version %d", e.Version))
	default:
		undone = append(undone, fmt.Sprintf("the end of version %d, now held as %s", e.Version, originapi.HeldFor(terms.Hold)))
	}
	if terms.From != was.From || terms.Until != was.Until {
		undone = append(undone, fmt.Sprintf("the dates of version %d", e.Version))
	}
	if len(terms.Editions) < len(was.Editions) {
		undone = append(undone, fmt.Sprintf("the purge of versions before %d", e.firstOf(terms.Editions)))
		writes = e.forget(nil)
	}
	if len(undone) == 0 {
		e.Changes-- // No operator's change is the less right for this one.
	} else {
		writes = append(writes, e.catalogue.log.logged(ctx, "reinstate", strings.Join(undone, ", and ")+", which a restore had undone", e.Name))
	}
	for _, edition := range terms.Film() {
		if edition.IsPurged && edition.Number != e.Version {
			e.catalogue.mirror.mu.RLock()
			row := e.catalogue.titleVersion(e.Name, edition.Number).row
			e.catalogue.mirror.mu.RUnlock()
			row.IsPurged = true
			writes = append(writes, e.catalogue.versions.put(versionName(e.Name, edition.Number), row))
		}
	}
	return append(writes, e.noteClosed(), e.put())
}

// keepPurges records the purges that the catalogue has no version for.
func (w *Withheld) keepPurges(ctx context.Context, entries []withheld.Entry) error {
	groups := map[uint32][]chunk.TrackID{}
	w.mirror.mu.RLock()
	for _, e := range entries {
		if e.Kind == withheld.Purge && w.library.purgedThrough[e.Track] < e.Since.Era {
			groups[e.Since.Era] = append(groups[e.Since.Era], e.Track)
		}
	}
	w.mirror.mu.RUnlock()
	_, latest := w.mirror.Present()
	for era, tracks := range groups {
		slices.Sort(tracks)
		atOnce := tracksAtOnce
		if era != withheld.Forever { // A title's marks belong in one revision.
			atOnce = len(tracks)
		}
		for some := range slices.Chunk(tracks, atOnce) {
			name := fmt.Sprintf("%s-%d", rowName(some[0]), era)
			record := purgeRecord{Tracks: some, Era: era, At: latest.Unix()}
			err := w.mirror.writeAll(ctx, nil, []clientv3.Op{w.library.purges.put(name, record)})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// carry records the lost entries that no title or version in the catalogue stands for. Another restore may bring those back.
func (w *Withheld) carry(ctx context.Context, lost withheld.Lost) error {
	c := w.library
	_, latest := w.mirror.Present()
	return w.mirror.writeEach(ctx, func(yield func(clientv3.Cmp, clientv3.Op) bool) {
		done := map[chunk.TrackID]bool{}
		for _, e := range lost.Latest {
			if e.Track == 0 || e.Kind == withheld.Purge || e.Kind > withheld.Horizon || done[e.Track] || c.speaksFor(e.Track) || !c.isNews(e) {
				continue
			}
			row := carriedRow{Entries: []withheld.Entry{e}, At: latest.Unix()}
			if e.Kind != withheld.Terms && e.Kind != withheld.Horizon {
				row.Entries = c.withCarried(withheld.Title{ID: e.Track}).Merged(lost).Entries()
			}
			done[e.Track] = true
			if !yield(c.carried.unchanged(rowName(e.Track)), c.carried.put(rowName(e.Track), row)) {
				return
			}
		}
	})
}

// AgeLimit gives the write that lists an operator's new limit, which is nil for none. It belongs in one transaction with the settings.
func (w *Withheld) AgeLimit(group string, age *int, count int64) clientv3.Op {
	since := withheld.Stamp{Era: w.mirror.Era(), Count: count}
	return w.ageLimit.put(ageLimitRow(group), withheld.Entry{Key: withheld.AgeLimitOf(group), Since: since, Age: age})
}

func ageLimitRow(group string) string { return path.Join(ageLimitName, group) }

func (w *Withheld) mergeAgeLimits(ctx context.Context, settings *Settings, entries []withheld.Entry) (err error) {
	for _, lost := range entries {
		if lost.Kind == withheld.AgeLimit && err == nil {
			err = w.SettleAgeLimit(ctx, settings, lost)
		}
	}
	return err
}

// SettleAgeLimit lists a limit that an earlier release has set, and lowers it to a lost one, which may be zero.
func (w *Withheld) SettleAgeLimit(ctx context.Context, settings *Settings, lost withheld.Entry) error {
	if settings == nil {
		return nil
	}
	group, row := lost.Subject, ageLimitRow(lost.Subject)
	return w.mirror.Update(ctx, func() error {
		w.mirror.mu.RLock()
		listed, conditions := w.ageLimit.rows[row].value, []clientv3.Cmp{w.ageLimit.unchanged(row)}
		w.mirror.mu.RUnlock()
		stored, err := w.mirror.get(ctx, settings.Key)
		if err != nil {
			return err
		}
		age, count, err := settings.AgeIn(stored.Value, group)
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
		ours.Key = withheld.AgeLimitOf(group)
		writes := []clientv3.Op{w.ageLimit.put(row, ours)}
		if !isSameAge(ours.Age, age) {
			value, err := settings.WithAge(stored.Value, group, *ours.Age)
			if err != nil {
				return err
			}
			detail := fmt.Sprintf("the age limit of %d, which a restore had undone", *ours.Age)
			if group != "" {
				detail += ", for the group " + group
			}
			writes = append(writes, clientv3.OpPut(settings.Key, string(value)), w.log.logged(ctx, "reinstate", detail))
		}
		return w.mirror.write(ctx, append(conditions, clientv3.Compare(clientv3.ModRevision(settings.Key), "=", stored.ModRevision)), writes...)
	})
}

func isSameAge(a, b *int) bool { return a == b || a != nil && b != nil && *a == *b }
