package catalogue

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/withheld"
)

const (
	// KeptPurges is how many purges the list names: a week of a city that replaces 1,500 titles each night. A horizon
	// stands for the rest.
	KeptPurges = 10_000
	// mostKept versions make a horizon that fits a record of etcd's, and a hand-back.
	mostKept = 100_000
)

// A purgeRecord is committed with a purge.
type purgeRecord struct {
	// Tracks has the first of each version, or else a title's withheld.Marks.
	Tracks []chunk.TrackID
	// Era is the last whose grants it voids.
	Era uint32
	// At is in Unix seconds.
	At int64
}

func (c *Library) indexPurge(_ string, record purgeRecord, present bool) {
	for _, track := range record.Tracks {
		setOrDelete(c.purgedThrough, track, max(c.purgedThrough[track], record.Era), present)
	}
}

// IsPurged reports whether the version with a first track has been purged for good, though a restore may have lost its number.
func (c *Library) IsPurged(first chunk.TrackID) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.purgedThrough[first] == withheld.Forever
}

// forget gives the writes that purge the versions which an edit's terms no longer have. With the current one go the
// title, and some versions that a restore has lost.
func (e *Edit) forget(lost []withheld.Entry) []clientv3.Op {
	c := e.catalogue
	_, latest := c.mirror.Present()
	below := e.firstOf(e.terms.Editions)
	record := purgeRecord{Era: withheld.Forever, At: latest.Unix()}
	for number := range below {
		tracks := c.Tracks(originapi.Title{Name: e.Name, Version: number})
		record.Tracks = append(record.Tracks, tracks[:min(len(tracks), 1)]...)
	}
	prefix := c.versions.prefix
	writes := []clientv3.Op{clientv3.OpDelete(prefix+versionName(e.Name, 0), clientv3.WithRange(prefix+versionName(e.Name, below))), c.stores.requestSweep(Titles)}
	if below > e.Version {
		e.Title = originapi.Title{Name: e.Name, State: originapi.Unknown, Version: e.Version, Changes: e.Changes, From: e.From, Until: e.Until}
		for _, terms := range lost {
			record.Tracks = append(record.Tracks, terms.Track)
		}
		writes = append(writes, c.carried.put(rowName(e.terms.ID), carriedRow{Entries: e.terms.Entries(), At: record.At}))
	}
	if len(record.Tracks) > 0 {
		writes = append(writes, c.purges.put(rowName(record.Tracks[0]), record))
	}
	return writes
}

// LostVersions gives the entries of a title's versions that only the list has.
func (c *Library) LostVersions(name string) (lost []withheld.Entry) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	if c.mirror.now().Era == trust.FirstEra {
		return nil
	}
	id := c.idOf(name)
	for _, row := range c.carried.rows {
		for _, terms := range row.value.Entries {
			if terms.Kind == withheld.Terms && terms.Ref == id && !c.speaksFor(terms.Track) {
				lost = append(lost, terms)
			}
		}
	}
	return lost
}

// markLost gives the write that purges the versions which a restore may have lost. A mark confirms a guess at a name, so a
// title that is under embargo and has never been open gets none. It has no passes either.
func (e *Edit) markLost() []clientv3.Op {
	c := e.catalogue
	earliest, latest := c.mirror.Present()
	era := c.mirror.Era()
	if era == trust.FirstEra || e.IsUnderEmbargoAt(earliest) && e.before().LastOpen(earliest) == 0 {
		return nil
	}
	var kept []chunk.TrackID
	for _, edition := range e.terms.Purged(false, e.stamp()).Editions {
		kept = append(kept, edition.First)
	}
	record := purgeRecord{Tracks: withheld.Marks(e.Name, kept), Era: era - 1, At: latest.Unix()}
	return []clientv3.Op{c.purges.put(rowName(chunk.TrackID(withheld.MarkOf(e.Name))), record)}
}

func rowName(id chunk.TrackID) string { return fmt.Sprintf("%016x", uint64(id)) }

// ForgetOldPurges lets a horizon stand for the oldest while over so many tracks are listed, but for none that a pass may
// have outlasted. What is carried from before the horizon goes too.
func (w *Withheld) ForgetOldPurges(ctx context.Context, keep int) error {
	c := w.library
	if _, isDue := w.nextHorizon(keep); !isDue {
		return nil
	}
	var horizon withheld.Entry
	err := c.mirror.Update(ctx, func() error {
		next, isDue := w.nextHorizon(keep)
		if !isDue {
			return nil
		}
		horizon = next.Entry
		return c.mirror.write(ctx, []clientv3.Cmp{next.unchanged}, c.carried.put(rowName(horizon.Track), carriedRow{Entries: []withheld.Entry{horizon}}))
	})
	if err != nil {
		return err
	}
	return c.mirror.writeEach(ctx, func(yield func(clientv3.Cmp, clientv3.Op) bool) {
		for name, row := range c.purges.rows {
			if row.value.At <= horizon.Until && row.revision <= horizon.Since.Count && !yield(c.purges.unchanged(name), c.purges.remove(name)) {
				return
			}
		}
		for name, row := range c.carried.rows {
			if row.value.endsBy(horizon.Until) && row.revision <= horizon.Since.Count && !yield(c.carried.unchanged(name), c.carried.remove(name)) {
				return
			}
		}
	})
}

type nextHorizon struct {
	withheld.Entry
	unchanged clientv3.Cmp
}

// nextHorizon is due once it passes a tenth of keep, since every device is sent each whole.
func (w *Withheld) nextHorizon(keep int) (next nextHorizon, isDue bool) {
	c := w.library
	earliest, _ := c.mirror.Present()
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	excess := len(c.purgedThrough) - keep
	if excess <= keep/10 || len(c.versions.rows) > mostKept {
		return next, false
	}
	passed, until := 0, int64(0)
	for _, row := range slices.SortedFunc(maps.Values(c.purges.rows), func(a, b row[purgeRecord]) int { return cmp.Compare(a.value.At, b.value.At) }) {
		if passed < excess && row.value.At < earliest.Add(-originapi.PurgeLife).Unix() {
			passed, until = passed+len(row.value.Tracks), row.value.At
		}
	}
	if passed <= keep/10 {
		return next, false
	}
	name := rowName(chunk.TrackID(w.version().Era))
	var dropped int64
	for _, last := range c.carried.rows[name].value.Entries {
		until, dropped = max(until, last.Until), last.Dropped
	}
	for _, row := range c.purges.rows {
		if row.value.At <= until {
			dropped = max(dropped, row.revision)
		}
	}
	var kept []chunk.TrackID
	for _, row := range c.versions.rows {
		kept = append(kept, row.value.Tracks[:min(len(row.value.Tracks), 1)]...)
	}
	return nextHorizon{withheld.HorizonOf(w.version(), until, dropped, kept), c.carried.unchanged(name)}, true
}

// Lineage names the line of clusters to which the purges belong. It is never empty.
func (c *Library) Lineage() string {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.lineageWord()
}

func (c *Library) lineageWord() string {
	return cmp.Or(c.lineage.rows[strings.TrimPrefix(lineageKey, c.lineage.prefix)].value, "unnamed")
}
