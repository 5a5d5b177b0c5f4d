package catalogue

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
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
	// AgeIn gives a group's limit, or that for all, in a value, which may be empty, and a count that rises with each change.
	AgeIn func(value []byte, group string) (age *int, count int64, err error)
	// WithAge gives the value with another limit.
	WithAge func(value []byte, group string, age int) ([]byte, error)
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
	latest := withheld.LatestOf(entries)
	entries = slices.Collect(maps.Values(latest))
	// Titles come first, since devices stop handing back what the list has. They come again for one that was published meanwhile.
	for _, step := range []func() error{
		func() error { return w.credentials.Reinstate(ctx, authority, entries, false) },
		func() error { return w.mergeTitles(ctx, latest) },
		func() error { return w.keepPurges(ctx, entries) },
		func() error { return w.carry(ctx, latest) },
		func() error { return w.mergeTitles(ctx, latest) },
		func() error { return w.mergeAgeLimits(ctx, settings, entries) },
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

// Succession begins the making of a lost version from an earlier one, within an Update. The entry has a Reissue. It gives nil
// unless the title's current version is earlier than that one. A publish since the restore may have taken a purged number,
// so it is saved too, but not a remake, which is purged with its original.
func (c *Library) Succession(lost withheld.Entry) *Edit {
	c.mirror.mu.RLock()
	name, exists := c.byID[lost.Ref]
	isSettled := !exists || c.speaksFor(lost.Track)
	c.mirror.mu.RUnlock()
	if isSettled {
		return nil
	}
	e := c.editOf(name)
	if e.State == originapi.Unknown || e.Version >= lost.Reissue.Number || e.IsOfThisEra() && e.before().row.IsRemake {
		return nil
	}
	return e
}

// IsOfThisEra reports whether the entry's version was published since the last restore.
func (e *Edit) IsOfThisEra() bool { return e.before().row.Era == e.catalogue.mirror.Era() }

// Succeed commits the entry's version as a lost one. That is no word on any term, so all that is handed back holds for it as
// it would have. The caller must have found its manifest on a majority of nodes since it raised the fence.
func (e *Edit) Succeed(ctx context.Context, fence Fence, reissue withheld.Reissue, tracks []chunk.TrackID) error {
	e.catalogue.mirror.mu.RLock()
	former := e.catalogue.titleVersion(e.Name, e.former)
	e.catalogue.mirror.mu.RUnlock()
	if former.row.Era == e.catalogue.mirror.Era() { // The operator's publish still stands against the lost words.
		reissue.Era, reissue.Dated = former.row.Era, former.row.Dated
	}
	row := version{
		Manifest: e.Manifest, Tracks: tracks, OpenSince: former.openSince, WasOpen: former.LastOpen(e.earliestNow()),
		Era: reissue.Era, Dated: reissue.Dated, IsReissue: true, Age: reissue.Age, Skipped: e.skipped(),
	}
	return e.write(ctx, []clientv3.Cmp{fence.holds}, e.catalogue.versions.put(versionName(e.Name, e.Version), row),
		e.logged(ctx, "reinstate", "version %d, which a restore had lost, from an earlier one with the same film", e.Version))
}

func (w *Withheld) mergeTitles(ctx context.Context, lost withheld.Lost) error {
	titles, horizons := w.library.concerned(lost)
	for name, ids := range titles {
		if _, isNews := w.library.editOf(name).merged(lost, ids, horizons); !isNews { // What the mirror has, etcd has.
			continue
		}
		err := w.mirror.Update(ctx, func() error {
			edit := w.library.editOf(name)
			terms, isNews := edit.merged(lost, ids, horizons)
			if !isNews {
				return nil
			}
			return edit.reinstate(ctx, terms)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// concerned gives the titles that some lost entries may speak of, and the horizons among those that are news. With each
// title come the IDs that its versions' entries give it, which differ from its own if the backup lacked the secret.
func (c *Library) concerned(lost withheld.Lost) (titles map[string][]chunk.TrackID, horizons []withheld.Entry) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	titles = map[string][]chunk.TrackID{}
	for _, e := range lost {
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
		terms = terms.Merged(lost, e.stamp())
	}
	terms.ID = e.terms.ID
	terms = terms.Bereft(lost, horizons)
	return terms, e.State != originapi.Unknown && (terms.Stamps != e.terms.Stamps || terms.Withdrawn != e.terms.Withdrawn || len(terms.Editions) < len(e.terms.Editions))
}

// reinstate commits the entry with merged terms.
func (e *Edit) reinstate(ctx context.Context, terms withheld.Title) error {
	var writes []clientv3.Op
	was := e.terms
	e.setTerms(terms)
	if terms.Withdrawn != was.Withdrawn || terms.From != was.From || terms.Until != was.Until {
		writes = append(writes, e.logged(ctx, "reinstate", "the withdrawal or dates of version %d, which a restore had undone", e.Version))
	}
	isPurged := len(terms.Editions) < len(was.Editions)
	if len(writes) == 0 && !isPurged && terms.Recall.Since != e.stamp() {
		e.Changes-- // No operator's change is the less right for this one.
	}
	if len(terms.Editions) > 0 {
		writes = append(writes, e.noteClosed())
	}
	if isPurged {
		writes = append(writes, e.logged(ctx, "reinstate", "the purge of versions before %d, which a restore had undone", e.firstOf(terms.Editions)))
		writes = append(writes, e.forget(nil)...)
	}
	return e.write(ctx, nil, writes...)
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
		for _, e := range lost {
			if e.Track == 0 || e.Kind == withheld.Purge || e.Kind > withheld.Horizon || done[e.Track] || c.speaksFor(e.Track) || !c.isNews(e) {
				continue
			}
			row := carriedRow{Entries: []withheld.Entry{e}, At: latest.Unix()}
			if e.Kind != withheld.Terms && e.Kind != withheld.Horizon {
				row.Entries = c.withCarried(withheld.Title{ID: e.Track}).Merged(lost, withheld.Stamp{Era: w.mirror.now().Era}).Entries()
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
