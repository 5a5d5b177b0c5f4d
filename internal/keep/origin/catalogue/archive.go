package catalogue

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// Every node reads all of etcd at its start, at each check of its database and for each backup. So the audit log,
// which only grows, leaves etcd in parts. Each is a blob of gzipped lines of JSON, which one record names.

const (
	// PartEntries is traded between the records that stay in etcd, and the bytes that are read for one page.
	PartEntries = 5000
	// mostUnarchived leaves some nights of releases in etcd, since an entry is rewritten until its command has ended.
	mostUnarchived = 3 * PartEntries
	// mostPartBytes keeps a part of long entries within a blob.
	mostPartBytes = 8 << 20
)

// Archive keeps blobs for good.
type Archive interface {
	PutBlob(ctx context.Context, data []byte) (title.Hash, error)
	GetBlob(ctx context.Context, digest title.Hash) ([]byte, error)
}

// auditPart is named by the ID of its last entry.
type auditPart struct {
	Last    string
	Blob    title.Hash
	Entries int
	// Newest is the latest of their times.
	Newest time.Time
}

// unpacked is the part that was last read, since a reader wants each for many pages. It never changes.
type unpacked struct {
	blob    title.Hash
	actions []originapi.Action
}

// IsAuditPart reports whether a blob has entries of the audit log.
func (c *AuditLog) IsAuditPart(digest title.Hash) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return slices.ContainsFunc(c.partsAfter("", time.Time{}), func(part auditPart) bool { return part.Blob == digest })
}

// partsAfter gives, in order, those that may have an entry after an ID that is no older than since. It needs the lock.
func (c *AuditLog) partsAfter(after string, since time.Time) (parts []auditPart) {
	for last, part := range c.auditParts.rows {
		if last > after && !part.value.Newest.Before(since) {
			parts = append(parts, part.value)
		}
	}
	slices.SortFunc(parts, func(a, b auditPart) int { return strings.Compare(a.Last, b.Last) })
	return parts
}

// readPart gives one entry that says so in place of a part that a restore had to do without.
func (c *AuditLog) readPart(ctx context.Context, archive Archive, part auditPart) (actions []originapi.Action, err error) {
	if !c.isKept(part.Blob) {
		problem := fmt.Sprintf("the %d entries up to here are lost", part.Entries)
		return []originapi.Action{{ID: part.Last, Time: part.Newest, What: "audit", Problem: problem}}, nil
	}
	if last := c.lastPart.Load(); last != nil && last.blob == part.Blob {
		return last.actions, nil
	}
	packed, err := archive.GetBlob(ctx, part.Blob)
	if err != nil {
		return nil, fmt.Errorf("the audit log up to %s: %w", part.Newest.Format(time.RFC3339), err)
	}
	actions, err = unpack(packed)
	if err == nil {
		c.lastPart.Store(&unpacked{blob: part.Blob, actions: actions})
	}
	return actions, err
}

func unpack(packed []byte) (actions []originapi.Action, err error) {
	lines, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(lines); ; {
		var action originapi.Action
		err = decoder.Decode(&action)
		if errors.Is(err, io.EOF) {
			return actions, nil
		} else if err != nil {
			return nil, err
		}
		actions = append(actions, action)
	}
}

// ArchiveDue reports whether a part is due, and gives the ID of the archive's last entry.
func (c *AuditLog) ArchiveDue() (due bool, archived string) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return len(c.audit.entries) > mostUnarchived, c.audit.archived
}

// ArchivePart moves the oldest entries of the audit log to the archive, if it is due.
func (c *AuditLog) ArchivePart(ctx context.Context, archive Archive) (moved bool, err error) {
	err = c.mirror.Update(ctx, func() error {
		c.mirror.mu.RLock()
		moved = len(c.audit.entries) > mostUnarchived
		oldest, revision := slices.Clone(c.audit.entries[:min(PartEntries, len(c.audit.entries))]), c.mirror.revision
		c.mirror.mu.RUnlock()
		if !moved {
			return nil
		}
		actions, err := c.readEntries(ctx, oldest)
		if err != nil {
			return err
		}
		part, packed, err := pack(actions)
		if err != nil {
			return err
		}
		_, err = archive.PutBlob(ctx, packed)
		if err != nil {
			return err
		}
		return c.commitPart(ctx, part, revision)
	})
	return moved, err
}

// pack makes a part of as many of the entries as fit.
func pack(actions []originapi.Action) (part auditPart, packed []byte, err error) {
	var buffer bytes.Buffer
	lines := gzip.NewWriter(&buffer)
	encoder := json.NewEncoder(lines)
	for _, action := range actions {
		err = encoder.Encode(action)
		if err != nil {
			return part, nil, err
		}
		part.Last = action.ID
		part.Entries++
		if action.Time.After(part.Newest) {
			part.Newest = action.Time
		}
		if buffer.Len() > mostPartBytes {
			break
		}
	}
	err = lines.Close()
	part.Blob = title.Sum(buffer.Bytes())
	return part, buffer.Bytes(), err
}

// commitPart names a part that was read at a revision, and deletes the keys below all that are not in the archive.
// Keys are not quite in the order of IDs, so a few that it has may stay until the next part.
func (c *AuditLog) commitPart(ctx context.Context, part auditPart, revision int64) error {
	c.mirror.mu.RLock()
	end := slices.MinFunc(c.audit.after(part.Last), byKey).key // Every part leaves an entry.
	c.mirror.mu.RUnlock()
	unchanged := []clientv3.Cmp{
		clientv3.Compare(clientv3.ModRevision(c.auditParts.prefix), "<", revision+1).WithPrefix(),
		clientv3.Compare(clientv3.ModRevision(auditPrefix), "<", revision+1).WithRange(end),
	}
	return c.mirror.write(ctx, unchanged, c.auditParts.put(part.Last, part), clientv3.OpDelete(auditPrefix, clientv3.WithRange(end)))
}

// Archived gives a snapshot whose audit log is no longer than etcd should hold, as that of an earlier release
// may be. It passes the new parts to keep.
func Archived(snapshot originapi.Snapshot, keep func(blob []byte) error) (originapi.Snapshot, error) {
	var others, entries []originapi.Record
	var archived string
	parts, blobs := newTable("auditpart", func(last string, _ auditPart, _ bool) { archived = max(archived, last) }), newTable[title.Hash]("blob", nil)
	for _, record := range snapshot.Records {
		if bytes.HasPrefix(record.Key, []byte(auditPrefix)) {
			entries = append(entries, forRestore(record))
			continue
		}
		others = append(others, record)
		err := parts.apply(string(record.Key), record.Value, 0, false)
		if err != nil {
			return snapshot, err
		}
	}
	entries = slices.DeleteFunc(entries, func(r originapi.Record) bool { return string(r.Key) <= auditPrefix+archived })
	slices.SortFunc(entries, func(a, b originapi.Record) int { return bytes.Compare(a.Key, b.Key) })
	for len(entries) > mostUnarchived {
		part, packed, err := packRecords(entries[:PartEntries])
		if err == nil {
			err = keep(packed)
		}
		if err != nil {
			return snapshot, err
		}
		entries, snapshot.Blobs = entries[part.Entries:], append(slices.Clip(snapshot.Blobs), part.Blob)
		for _, op := range []clientv3.Op{parts.put(part.Last, part), blobs.put(part.Blob.String(), part.Blob)} {
			others = append(others, originapi.Record{Key: op.KeyBytes(), Value: op.ValueBytes()})
		}
	}
	snapshot.Records = append(others, entries...)
	return snapshot, nil
}

func packRecords(records []originapi.Record) (auditPart, []byte, error) {
	actions := make([]originapi.Action, len(records))
	for i, record := range records {
		actions[i].ID = strings.TrimPrefix(string(record.Key), auditPrefix)
		err := decodeValue(string(record.Key), record.Value, &actions[i])
		if err != nil {
			return auditPart{}, nil, err
		}
	}
	return pack(actions)
}
