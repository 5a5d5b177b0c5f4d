package catalogue

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/purge"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
)

// A purgeRecord is committed with a purge, and stays for as long as a pass may name one of its versions.
type purgeRecord struct {
	// Tracks has the first of each version, or else a title's purge.Marks.
	Tracks []chunk.TrackID
	Era    uint32
	// At is in Unix seconds.
	At int64
}

func (c *library) indexPurge(_ string, record purgeRecord, present bool) {
	if !present {
		return
	}
	for _, first := range record.Tracks {
		c.OnPurge(originapi.Purge{Track: first, Era: record.Era})
	}
}

// notePurged gives the writes that record the versions which Purge forgets, and those which a restore may have lost.
func (e *Edit) notePurged() (writes []clientv3.Op) {
	c := e.catalogue
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, latest := c.Present()
	record := purgeRecord{Era: c.now().Era, At: latest.Unix()}
	for number := range e.Purgeable() {
		tracks := c.versions.rows[versionName(e.Name, number)].value.Tracks
		if len(tracks) > 0 {
			record.Tracks = append(record.Tracks, tracks[0])
		}
	}
	if len(record.Tracks) > 0 {
		writes = append(writes, c.putPurge(record.Tracks[0], record))
	}
	if record.Era == trust.FirstEra {
		return writes
	}
	kept := c.versions.rows[versionName(e.Name, e.Purgeable())].value.Tracks
	lost := purgeRecord{Tracks: purge.Marks(e.Name, kept), Era: record.Era - 1, At: record.At}
	return append(writes, c.putPurge(chunk.TrackID(purge.MarkOf(e.Name)), lost))
}

func (c *library) putPurge(key chunk.TrackID, record purgeRecord) clientv3.Op {
	return c.purges.put(purgeName(key), record)
}

func purgeName(key chunk.TrackID) string { return fmt.Sprintf("%016x", uint64(key)) }

// PurgedInEra reports whether a title has had a purge since the last restore, for as long as that is on record.
func (c *library) PurgedInEra(name string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	lost, isRecorded := c.purges.rows[purgeName(chunk.TrackID(purge.MarkOf(name)))]
	return isRecorded && lost.value.Era+1 == c.now().Era
}

// ForgetOldPurges deletes the records of those that no pass has outlasted.
func (c *library) ForgetOldPurges(ctx context.Context) error {
	var removals []clientv3.Op
	earliest, _ := c.Present()
	oldest := earliest.Add(-originapi.PurgeLife).Unix()
	c.mu.RLock()
	for name, record := range c.purges.rows {
		if record.value.At < oldest {
			removals = append(removals, c.purges.remove(name))
		}
	}
	c.mu.RUnlock()
	return c.writeAll(ctx, nil, removals)
}

// Lineage names the line of clusters to which the purges belong. It is never empty.
func (c *library) Lineage() string {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return cmp.Or(c.lineage.rows[strings.TrimPrefix(lineageKey, c.lineage.prefix)].value, "unnamed")
}

// RetellPurges gives OnPurge all that the mirror has, even if that is none.
func (c *library) RetellPurges() {
	c.mu.RLock()
	defer c.mu.RUnlock()
	c.OnPurge()
	for name, record := range c.purges.rows {
		c.indexPurge(name, record.value, true)
	}
}
