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

// KeptPurges is how many purges the list remembers, and so how far back a restore can go and undo none. That is twenty
// nights of a city that replaces 1,500 titles in each, and takes under 1 MB on a device.
const KeptPurges = 30_000

// A purgeRecord is committed with a purge.
type purgeRecord struct {
	// Tracks has the first of each version, or else a title's withheld.Marks.
	Tracks []chunk.TrackID
	// Era is the last whose grants it voids.
	Era uint32
	// At is in Unix seconds.
	At int64
	// The dates were the title's. They outlast its versions, so a restore must not lose them.
	Dates purgeDates `cbor:",omitzero"`
}

// purgeDates are as in a withheld.Entry.
type purgeDates struct {
	_           struct{} `cbor:",toarray"`
	From, Until int64
}

func (c *Library) indexPurge(_ string, record purgeRecord, present bool) {
	for _, track := range record.Tracks {
		setOrDelete(c.purgedThrough, track, max(c.purgedThrough[track], record.Era), present)
		setOrDelete(c.purgedDates, track, record.Dates, present && record.Dates != purgeDates{})
	}
}

// IsPurged reports whether the version with a first track has been purged for good, though a restore may have lost its number.
func (c *Library) IsPurged(first chunk.TrackID) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.purgedThrough[first] == withheld.Forever
}

// knowsTrack reports one whose version is kept, or has been purged. It needs the lock.
func (c *Library) knowsTrack(first chunk.TrackID) bool {
	_, isKept := c.manifestOfTrack[first]
	return isKept || c.purgedThrough[first] == withheld.Forever
}

// forget gives the writes that purge an edit's versions below one. With the current one goes the title.
func (e *Edit) forget(below uint64) []clientv3.Op {
	c := e.catalogue
	_, latest := c.mirror.Present()
	terms := termsOf(e.Title)
	record := purgeRecord{Era: withheld.Forever, At: latest.Unix(), Dates: purgeDates{From: terms.From, Until: terms.Until}}
	for number := range below {
		tracks := c.Tracks(originapi.Title{Name: e.Name, Version: number})
		record.Tracks = append(record.Tracks, tracks[:min(len(tracks), 1)]...)
	}
	prefix := c.versions.prefix
	writes := []clientv3.Op{clientv3.OpDelete(prefix+versionName(e.Name, 0), clientv3.WithRange(prefix+versionName(e.Name, below))), c.stores.requestSweep(Titles)}
	if len(record.Tracks) > 0 {
		writes = append(writes, c.purges.put(purgeName(record.Tracks[0]), record))
	}
	if below > e.Version {
		e.Title = originapi.Title{Name: e.Name, State: originapi.Unknown, Version: e.Version, Changes: e.Changes, From: e.From, Until: e.Until}
	}
	return writes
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
	kept := c.Tracks(originapi.Title{Name: e.Name, Version: e.Purgeable()})
	record := purgeRecord{Tracks: withheld.Marks(e.Name, kept), Era: era - 1, At: latest.Unix()}
	return []clientv3.Op{c.purges.put(purgeName(markOf(e.Name)), record)}
}

func markOf(name string) chunk.TrackID { return chunk.TrackID(withheld.MarkOf(name)) }

func purgeName(key chunk.TrackID) string { return fmt.Sprintf("%016x", uint64(key)) }

// ForgetOldPurges deletes the oldest records while over so many tracks are listed, but none that a pass may have outlasted.
func (c *Library) ForgetOldPurges(ctx context.Context, keep int) error {
	var removals []clientv3.Op
	earliest, _ := c.mirror.Present()
	oldest := earliest.Add(-originapi.PurgeLife).Unix()
	c.mirror.mu.RLock()
	if excess := len(c.purgedThrough) - keep; excess > keep/100 {
		var last int64
		for _, record := range c.purges.rows {
			last = max(last, record.revision)
		}
		byAge := func(a, b string) int { return cmp.Compare(c.purges.rows[a].value.At, c.purges.rows[b].value.At) }
		for _, name := range slices.SortedFunc(maps.Keys(c.purges.rows), byAge) {
			// Whatever the clocks said, the last record stays, since the list's version may be its revision.
			if record := c.purges.rows[name]; excess > 0 && record.value.At < oldest && record.revision < last {
				removals, excess = append(removals, c.purges.remove(name)), excess-len(record.value.Tracks)
			}
		}
	}
	c.mirror.mu.RUnlock()
	return c.mirror.writeAll(ctx, nil, removals)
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
