package catalogue

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

// Package withheld decides what each change makes of a title's terms. This file reads those off the catalogue's records,
// and writes them back. Its methods of Library need the lock, but for DrawSecret.

// secretName is a row beside the lineage, for a cluster that was founded with none.
const secretName = "secret"

// A carriedRow has the entries of one ID that no other record gives: a purged or lost title's, a lost version's, or a horizon.
type carriedRow struct {
	Entries []withheld.Entry
	// At is when it was written, in Unix seconds.
	At int64
}

// endsBy reports whether a horizon at some time stands for the row.
func (r carriedRow) endsBy(horizon int64) bool {
	return r.At <= horizon && !slices.ContainsFunc(r.Entries, func(e withheld.Entry) bool { return e.Kind == withheld.Horizon || e.From > horizon })
}

// secret is in every backup, and is told to no tablet.
func (c *Library) secret() string {
	return cmp.Or(c.lineage.rows[strings.TrimPrefix(lineageKey, c.lineage.prefix)].value, c.lineage.rows[secretName].value)
}

// DrawSecret gives a cluster one, if it has none.
func (c *Library) DrawSecret(ctx context.Context) error {
	return c.mirror.writeEach(ctx, func(yield func(clientv3.Cmp, clientv3.Op) bool) {
		if c.secret() == "" {
			yield(c.lineage.unchanged(secretName), c.lineage.put(secretName, rand.Text()))
		}
	})
}

func (c *Library) idOf(name string) chunk.TrackID { return withheld.TitleID(c.secret(), name) }

func (c *Library) indexLineage(string, string, bool) {
	clear(c.byID)
	for name, entry := range c.titles.rows {
		setOrDelete(c.byID, c.idOf(name), name, entry.value.State != originapi.Unknown)
	}
}

// speaksFor reports whether the catalogue has a title, a version or a purge with an ID, so that nothing need be carried for it.
func (c *Library) speaksFor(id chunk.TrackID) bool {
	_, isKept := c.manifestOfTrack[id]
	return isKept || c.byID[id] != "" || c.purgedThrough[id] == withheld.Forever
}

// isNews reports whether an entry is later than any that is carried for its key.
func (c *Library) isNews(e withheld.Entry) bool {
	return !slices.ContainsFunc(c.carried.rows[rowName(e.Track)].value.Entries, func(ours withheld.Entry) bool {
		return ours.Key == e.Key && ours.Covers(e)
	})
}

func (c *Library) withCarried(t withheld.Title) withheld.Title {
	return t.Merged(withheld.LatestOf(c.carried.rows[rowName(t.ID)].value.Entries))
}

// IsLostAndTakenDown reports a title of which the catalogue has only a withdrawal that was handed back. It takes the lock.
func (c *Library) IsLostAndTakenDown(entry originapi.Title) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return entry.Version == 0 && c.termsOf(entry).Withdrawn
}

// hasTerms is false for a title that was published once with no dates, and so can have lifted nothing.
func (c *Library) hasTerms(t originapi.Title) bool {
	return t.Changes > 1 || !t.From.IsZero() || !t.Until.IsZero() || c.mirror.now().Era > trust.FirstEra
}

func (c *Library) termsOf(entry originapi.Title) withheld.Title {
	t := withheld.Title{ID: c.idOf(entry.Name), Withdrawn: entry.State != originapi.Live && entry.Version > 0, Hold: entry.Hold}
	t.From, t.Until = datesOf(entry)
	if entry.State == originapi.Unknown {
		if t.From != 0 || t.Until != 0 { // The dates outlast what is carried, and are listed only with a stamp.
			t.Start.Since.Era, t.End.Since.Era = trust.FirstEra, trust.FirstEra
		}
		return c.withCarried(t)
	}
	rowOf := func(number uint64) version { return c.versions.rows[versionName(entry.Name, number)].value }
	openSince := rowOf(entry.Version).OpenSince
	for number := entry.Version; len(rowOf(number).Tracks) > 0; number -= 1 + rowOf(number).Skipped {
		edition := editionOf(number, rowOf(number))
		edition.Recalled = number < openSince
		t.Editions = append(t.Editions, edition)
	}
	slices.Reverse(t.Editions)
	if entry.Stamps != nil {
		t.Stamps, t.WithdrawalAt, t.Recalls, t.Debut = *entry.Stamps, entry.WithdrawalAt, entry.Recalls, entry.Debut
	} else if entry.Changes > 1 || t.From != 0 || t.Until != 0 { // An earlier release wrote it, and may have changed any term.
		last := withheld.Stamp{Era: trust.FirstEra, Count: int64(entry.Changes)}
		t.Withdrawal.Since, t.Start.Since, t.End.Since = last, last, last
		t.Withdrawal.Ref = editionOf(entry.Version, rowOf(entry.Version)).Ref()
		if openSince > 1 {
			t.Recall.Since, t.Recall.Ref = withheld.Stamp{Era: trust.FirstEra, Count: int64(openSince)}, editionOf(openSince, rowOf(openSince)).Ref()
		}
	}
	return t
}

func editionOf(number uint64, row version) withheld.Edition {
	edition := withheld.Edition{
		Tracks: row.Tracks, Number: number, Era: max(row.Era, trust.FirstEra), Dated: row.Dated, IsRemake: row.IsRemake, IsPurged: row.IsPurged,
	}
	if len(row.Tracks) > 0 {
		edition.First = row.Tracks[0]
	}
	return edition
}

// datesOf rounds them inwards.
func datesOf(t originapi.Title) (from, until int64) {
	if !t.From.IsZero() {
		from = max(t.From.Add(time.Second-1).Unix(), 1)
	}
	if !t.Until.IsZero() {
		until = max(t.Until.Unix(), 1)
	}
	return from, until
}

func (e *Edit) setTerms(terms withheld.Title) {
	from, until := datesOf(e.Title)
	if terms.From != from {
		e.From = time.Unix(terms.From, 0).UTC()
	}
	if terms.Until != until {
		e.Until = time.Unix(terms.Until, 0).UTC()
	}
	switch {
	case e.State == originapi.Unknown:
	case terms.Withdrawn:
		e.State = originapi.Withdrawn
	default:
		e.State = originapi.Live
	}
	e.terms = terms
}

// stamp gives that of the edit's own change.
func (e *Edit) stamp() withheld.Stamp {
	return withheld.Stamp{Era: e.catalogue.mirror.Era(), Count: int64(e.Changes)}
}

// firstOf gives the number of the first of some of an edit's last versions. With none it is beyond them all.
func (e *Edit) firstOf(editions []withheld.Edition) uint64 {
	if len(editions) == 0 {
		return e.Version + 1
	}
	return editions[0].Number
}
