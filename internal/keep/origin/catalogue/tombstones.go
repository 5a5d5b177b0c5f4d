package catalogue

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// A purged title must not get a version number again, nor take a command that was meant for its earlier life. But
// every node reads all of etcd again and again, and half a million titles are purged in a year. So their rows are
// compacted: each becomes a tombstone of 12 bytes, with no name, and one record is a batch of many tombstones.

const (
	// mostUncompacted rows cost little.
	mostUncompacted = 1000
	// batchTombstones is traded between the number of records, and the bytes that one compaction rewrites.
	batchTombstones = 2000
)

type tombstone struct {
	_ struct{} `cbor:",toarray"`
	// Name is the start of the name's hash. Where two share one, a title's numbers skip some.
	Name             uint64
	Version, Changes uint64
}

// tombstoneDates are those of a compacted title that had any. They have a table of their own, which is named as the batches are.
type tombstoneDates struct {
	_ struct{} `cbor:",toarray"`
	// Name and Changes are the tombstone's.
	Name, Changes uint64
	// From and Until are in Unix seconds, rounded inwards, or nil.
	From, Until *int64
}

func secondsOf(date time.Time, roundUp time.Duration) *int64 {
	if date.IsZero() {
		return nil
	}
	return new(date.Add(roundUp).Unix())
}

func dateOf(seconds *int64) time.Time {
	if seconds == nil {
		return time.Time{}
	}
	return time.Unix(*seconds, 0).UTC()
}

func tombstoneName(name string) uint64 {
	sum := title.Sum([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// tombstoneIndex is guarded by its mirror's lock.
type tombstoneIndex struct {
	// batches are numbered from 0, and only the last is added to.
	batches     *table[[]tombstone]
	byName      map[uint64]tombstone
	dates       *table[[]tombstoneDates]
	datesByName map[uint64]tombstoneDates
	// uncompacted has the names of the purged titles that still have rows.
	uncompacted map[string]bool
}

func newTombstoneIndex(m *mirror) tombstoneIndex {
	y := tombstoneIndex{byName: map[uint64]tombstone{}, datesByName: map[uint64]tombstoneDates{}, uncompacted: map[string]bool{}}
	// The tables keep the names that they are stored under.
	y.dates = mirrored(m, "gravedates", func(_ string, batch []tombstoneDates, present bool) {
		for _, d := range batch {
			if present && d.Changes >= y.datesByName[d.Name].Changes {
				y.datesByName[d.Name] = d
			}
		}
	})
	y.batches = mirrored(m, "graves", func(_ string, batch []tombstone, present bool) {
		if !present {
			return
		}
		for _, g := range batch {
			earlier := y.byName[g.Name]
			y.byName[g.Name] = tombstone{Name: g.Name, Version: max(g.Version, earlier.Version), Changes: max(g.Changes, earlier.Changes)}
		}
	})
	return y
}

// entry is that of a title with no row.
func (y tombstoneIndex) entry(name string) originapi.Title {
	g := y.byName[tombstoneName(name)]
	entry := originapi.Title{Name: name, State: originapi.Unknown, Version: g.Version, Changes: g.Changes}
	dates := y.datesByName[g.Name]
	if dates.Changes == g.Changes { // Otherwise they are of an earlier compaction.
		entry.From, entry.Until = dateOf(dates.From), dateOf(dates.Until)
	}
	return entry
}

// openBatch names the batch that the next compaction writes.
func (y tombstoneIndex) openBatch() string {
	name := func(number int) string { return fmt.Sprintf("%08d", number) }
	last := max(len(y.batches.rows)-1, 0)
	if len(y.batches.rows[name(last)].value) < batchTombstones {
		return name(last)
	}
	return name(last + 1)
}

// unchanged holds until the next compaction.
func (y tombstoneIndex) unchanged() clientv3.Cmp { return y.batches.unchanged(y.openBatch()) }

// CompactionDue reports whether so many purged titles have rows that CompactPurged is worth its while.
func (c *Library) CompactionDue() bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return len(c.tombstones.uncompacted) > mostUncompacted
}

// CompactPurged replaces some purged titles' rows by tombstones, and reports whether as many more are left. No title's entry
// changes. Every node must be of a release that reads tombstones.
func (c *Library) CompactPurged(ctx context.Context) (more bool, err error) {
	const atOnce = maxOps - 2
	err = c.mirror.Update(ctx, func() error {
		c.mirror.mu.RLock()
		name := c.tombstones.openBatch()
		batch := slices.Clone(c.tombstones.batches.rows[name].value)
		dates := slices.Clone(c.tombstones.dates.rows[name].value)
		conditions := []clientv3.Cmp{c.tombstones.unchanged()}
		var removals []clientv3.Op
		for purged := range c.tombstones.uncompacted {
			entry := c.title(purged)
			batch = append(batch, tombstone{Name: tombstoneName(purged), Version: entry.Version, Changes: entry.Changes})
			from, until := secondsOf(entry.From, time.Second-1), secondsOf(entry.Until, 0)
			if from != nil || until != nil {
				dates = append(dates, tombstoneDates{Name: tombstoneName(purged), Changes: entry.Changes, From: from, Until: until})
			}
			conditions, removals = append(conditions, c.titles.unchanged(purged)), append(removals, c.titles.remove(purged))
			if len(removals) == atOnce {
				break
			}
		}
		more = len(c.tombstones.uncompacted) >= 2*atOnce
		c.mirror.mu.RUnlock()
		if len(removals) == 0 {
			return nil
		}
		writes := append(removals, c.tombstones.batches.put(name, batch))
		if len(dates) > 0 {
			writes = append(writes, c.tombstones.dates.put(name, dates))
		}
		return c.mirror.write(ctx, conditions, writes...)
	})
	return more, err
}
