package catalogue

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

// The audit log is in etcd beside what it tells of, so it is replicated and backed up with that. A mirror holds
// just its index. Older entries move to the archive.
//
// An entry's ID is the era, the revision that committed it, and some random letters. So the IDs are in the order of
// the commits, and a reader that has got to one has missed nothing. That revision is not known when the key is
// chosen, so the key has the last one that its node had seen, and a mark that says so. A key without the mark is the ID.
// A key sorts after the ID of each entry that its node had seen, for which it has a dot, and before its own.
const (
	auditPrefix = root + "audit/"
	unplaced    = "~"
	// auditPage keeps an answer to a few MB, even if each entry has a whole batch of names.
	auditPage = 250
)

// AuditLog says who changed what.
type AuditLog struct {
	mirror     *mirror
	audit      auditIndex
	auditParts *table[auditPart]
	lastPart   atomic.Pointer[unpacked]
	isKept     func(blob title.Hash) bool
}

func newAuditLog(m *mirror, isKept func(blob title.Hash) bool) *AuditLog {
	c := &AuditLog{mirror: m, isKept: isKept}
	m.takers = append(m.takers, c.audit.add)
	c.auditParts = mirrored(m, "auditpart", func(last string, _ auditPart, _ bool) { c.audit.dropThrough(last) })
	return c
}

// stamped says who acts and when, and gives the name of the entry's key as its ID. Call it without the lock.
func (c *AuditLog) stamped(actor Actor, action originapi.Action) originapi.Action {
	c.mirror.mu.RLock()
	now := c.mirror.now()
	c.mirror.mu.RUnlock()
	const randomLetters = 8 // They tell apart the actions that begin at one revision.
	action.ID = fmt.Sprintf("%08x-%012x.-%s%s", now.Era, now.Revision-1, rand.Text()[:randomLetters], unplaced)
	action.Time, action.Who = c.mirror.Clock().UTC(), actor.Who
	action.From = actor.From
	return action
}

func putAction(action originapi.Action) clientv3.Op {
	key := auditPrefix + action.ID
	return clientv3.OpPut(key, encodeValue(key, action))
}

// logged gives the write that enters an action in the log. It belongs in the action's own transaction.
func (c *AuditLog) logged(ctx context.Context, what, detail string, objects ...string) clientv3.Op {
	return putAction(c.stamped(ActorOf(ctx), originapi.Action{What: what, Detail: detail, Objects: objects}))
}

// idOf gives the ID of an entry's record.
func idOf(record *mvccpb.KeyValue) string {
	name, marked := strings.CutSuffix(strings.TrimPrefix(string(record.Key), auditPrefix), unplaced)
	if !marked {
		return name
	}
	era, rest, _ := strings.Cut(name, "-")
	_, letters, _ := strings.Cut(rest, "-")
	return fmt.Sprintf("%s-%012x-%s", era, record.CreateRevision, letters)
}

func isUnplaced(key []byte) bool {
	return strings.HasPrefix(string(key), auditPrefix) && strings.HasSuffix(string(key), unplaced)
}

// forBackup gives any intact record as a backup has it. Revisions don't outlive a restore, so an entry's key becomes its ID.
func forBackup(record *mvccpb.KeyValue) originapi.Record {
	if !isUnplaced(record.Key) {
		return originapi.Record{Key: record.Key, Value: record.Value}
	}
	return moved(record.Value, auditPrefix+idOf(record))
}

// forRestore gives any record of a backup as it is to be stored. An earlier release's backup may have the marks.
func forRestore(record originapi.Record) originapi.Record {
	if !isUnplaced(record.Key) || !intact(string(record.Key), record.Value) {
		return record
	}
	return moved(record.Value, strings.TrimSuffix(string(record.Key), unplaced))
}

// auditIndex has the entries that are not in the archive, in order. etcd counts all the keys of a range, whatever
// limit it is given, so a page must be asked for by both its ends.
type auditIndex struct {
	entries []indexed
	// archived is the ID of the archive's last entry.
	archived string
}

type indexed struct {
	id, key string
	// time is in nanoseconds of Unix time. It need not rise, since it is by the clock of any node.
	time int64
}

func (x *auditIndex) find(id string) (place int, found bool) {
	return slices.BinarySearchFunc(x.entries, id, func(entry indexed, id string) int { return strings.Compare(entry.id, id) })
}

func (x *auditIndex) after(id string) []indexed {
	place, _ := x.find(id + firstKey)
	return x.entries[place:]
}

// add takes in a change of any key. No entry changes its time.
func (x *auditIndex) add(record *mvccpb.KeyValue, deleted bool) error {
	key := string(record.Key)
	if deleted || !strings.HasPrefix(key, auditPrefix) {
		return nil
	}
	id := idOf(record)
	place, found := x.find(id)
	if found || id <= x.archived {
		return nil
	}
	var action struct {
		Time time.Time `json:"time"`
	}
	err := decodeValue(key, record.Value, &action)
	if err == nil {
		x.entries = slices.Insert(x.entries, place, indexed{id: id, key: key, time: action.Time.UnixNano()})
	}
	return err
}

// dropThrough forgets the entries up to an ID, which the archive has.
func (x *auditIndex) dropThrough(id string) {
	x.archived = max(x.archived, id)
	x.entries = x.after(id)
}

// page begins with the first entry after an ID that is no older than since.
func (x *auditIndex) page(after string, since time.Time) []indexed {
	rest := x.after(after)
	start := slices.IndexFunc(rest, func(entry indexed) bool { return !time.Unix(0, entry.time).Before(since) })
	if start < 0 {
		return nil
	}
	return slices.Clone(rest[start:min(start+auditPage, len(rest))])
}

// Actions gives the entries that come next after the one with this ID, without those from before since.
func (c *AuditLog) Actions(ctx context.Context, archive Archive, after string, since time.Time) (actions []originapi.Action, err error) {
	err = c.mirror.Update(ctx, func() error {
		c.mirror.mu.RLock()
		parts, page := c.partsAfter(after, since), c.audit.page(after, since)
		c.mirror.mu.RUnlock()
		for _, part := range parts {
			actions, err = c.readPart(ctx, archive, part)
			actions = wanted(actions, after, since)
			if err != nil || len(actions) > 0 {
				return err
			}
		}
		actions, err = c.readEntries(ctx, page)
		actions = wanted(actions, after, since)
		return err
	})
	return actions, err
}

// wanted gives at most a page, which is never nil.
func wanted(actions []originapi.Action, after string, since time.Time) []originapi.Action {
	page := []originapi.Action{}
	for _, action := range actions {
		if action.ID > after && !action.Time.Before(since) && len(page) < auditPage {
			page = append(page, action)
		}
	}
	return page
}

// readEntries reads entries that are in etcd, within an Update.
func (c *AuditLog) readEntries(ctx context.Context, entries []indexed) ([]originapi.Action, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	first, last := slices.MinFunc(entries, byKey).key, slices.MaxFunc(entries, byKey).key
	found, err := c.mirror.etcd.Get(ctx, first, clientv3.WithRange(last+firstKey))
	if err != nil {
		return nil, c.mirror.noMajority(err)
	}
	values := make(map[string][]byte, len(found.Kvs))
	for _, record := range found.Kvs {
		values[string(record.Key)] = record.Value
	}
	actions := make([]originapi.Action, len(entries))
	for i, entry := range entries {
		value, there := values[entry.key]
		if !there {
			return nil, fmt.Errorf("%w: the audit log is being archived", ErrRetry)
		}
		actions[i].ID = entry.id
		err = decodeValue(entry.key, value, &actions[i])
		if err != nil {
			return nil, err
		}
	}
	return actions, nil
}

func byKey(a, b indexed) int { return strings.Compare(a.key, b.key) }
