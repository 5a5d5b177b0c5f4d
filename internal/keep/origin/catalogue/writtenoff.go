package catalogue

import (
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// A restore or a salvage writes off the blobs that it lacks, so that nodes can be healed and backups whole. Each stays
// on record for as long as it would have been kept: a mend takes it back, and no pruning drops its last copy.
const writtenOffTable = "writtenoff"

// WithoutBlobs gives a snapshot in which some blobs are written off.
func WithoutBlobs(snapshot originapi.Snapshot, lost []title.Hash) originapi.Snapshot {
	kept, writtenOff := newTable[title.Hash]("blob", nil), newTable[title.Hash](writtenOffTable, nil)
	replacing := map[string]originapi.Record{}
	for _, digest := range lost {
		op := writtenOff.put(digest.String(), digest)
		replacing[kept.prefix+digest.String()] = originapi.Record{Key: op.KeyBytes(), Value: op.ValueBytes()}
	}
	snapshot.Blobs = slices.DeleteFunc(slices.Clone(snapshot.Blobs), func(digest title.Hash) bool { return slices.Contains(lost, digest) })
	snapshot.Records = slices.Clone(snapshot.Records)
	for i, record := range snapshot.Records {
		if next, isLost := replacing[string(record.Key)]; isLost {
			snapshot.Records[i] = next
		}
	}
	return snapshot
}

// WrittenOffIn lists the blobs that a snapshot's records have written off.
func WrittenOffIn(records []originapi.Record) ([]title.Hash, error) {
	found := map[title.Hash]bool{}
	writtenOff := newTable(writtenOffTable, func(_ string, digest title.Hash, _ bool) { found[digest] = true })
	for _, record := range records {
		err := writtenOff.apply(string(record.Key), record.Value, 0, false)
		if err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Keys(found)), nil
}

// WrittenOff lists those of the catalogue.
func (c *Shelves) WrittenOff() []title.Hash { return c.digestsIn(c.writtenOff) }

// IsWrittenOff reports such a blob.
func (c *Shelves) IsWrittenOff(digest title.Hash) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	_, exists := c.writtenOff.rows[digest.String()]
	return exists
}
