package catalogue

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/chunk"
)

// A purgeRecord is committed with a purge, and stays for as long as a pass may name one of its versions.
type purgeRecord struct {
	// Tracks has the first of each version.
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

// notePurged gives the write that records the versions which Purge forgets, if there are any.
func (e *Edit) notePurged() []clientv3.Op {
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
	if len(record.Tracks) == 0 {
		return nil
	}
	return []clientv3.Op{c.purges.put(fmt.Sprintf("%016x", uint64(record.Tracks[0])), record)}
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
