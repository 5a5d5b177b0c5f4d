package catalogue

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/originapi"
)

// The audit log is in etcd beside what it tells of, so it is replicated and backed up with that. It
// only grows, so a mirror holds just its index.
const (
	auditPrefix = root + "audit/"
	// auditPage keeps an answer to a few MB, even if each entry has a whole batch of names.
	auditPage = 250
)

// stamped says who acts and when. Call it within an Update, and without the lock.
func (c *Catalogue) stamped(actor Actor, action originapi.Action) originapi.Action {
	c.mu.RLock()
	now := c.now()
	c.mu.RUnlock()
	const randomLetters = 8 // They tell apart the actions that begin at one revision.
	action.ID = fmt.Sprintf("%08x-%012x-%s", now.Era, now.Revision, rand.Text()[:randomLetters])
	action.Time, action.Who = time.Now().UTC(), actor.Who
	action.From = actor.From
	return action
}

func putAction(action originapi.Action) clientv3.Op {
	key := auditPrefix + action.ID
	return clientv3.OpPut(key, encodeValue(key, action))
}

// logged gives the write that enters an action in the log. It belongs in the action's own transaction.
func (c *Catalogue) logged(ctx context.Context, what, detail string, objects ...string) clientv3.Op {
	return putAction(c.stamped(ActorOf(ctx), originapi.Action{What: what, Detail: detail, Objects: objects}))
}

// auditIndex has the log's entries in order. etcd counts all the keys of a range, whatever limit it is
// given, so a page must be asked for by both its ends.
type auditIndex []indexed

type indexed struct {
	id string
	// time is in nanoseconds of Unix time. It need not rise, since it is by the clock of any node.
	time int64
}

func (x auditIndex) find(id string) (place int, found bool) {
	return slices.BinarySearchFunc(x, id, func(entry indexed, id string) int { return strings.Compare(entry.id, id) })
}

// apply takes in a change of any key. No entry ever leaves the log, or changes its time.
func (x *auditIndex) apply(key string, value []byte, _ int64, deleted bool) error {
	id, ours := strings.CutPrefix(key, auditPrefix)
	if !ours || deleted {
		return nil
	}
	place, found := x.find(id)
	if found {
		return nil
	}
	var action struct {
		Time time.Time `json:"time"`
	}
	err := decodeValue(key, value, &action)
	if err == nil {
		*x = slices.Insert(*x, place, indexed{id: id, time: action.Time.UnixNano()})
	}
	return err
}

// page gives the ends of a page that begins with the first entry after an ID that is no older than since.
func (x auditIndex) page(after string, since time.Time) (first, last string, found bool) {
	place, _ := x.find(after + firstKey)
	rest := x[place:]
	start := slices.IndexFunc(rest, func(entry indexed) bool { return !time.Unix(0, entry.time).Before(since) })
	if start < 0 {
		return "", "", false
	}
	return rest[start].id, rest[min(start+auditPage, len(rest))-1].id, true
}

// Actions gives the entries that come next after the one with this ID, without those from before since. Call Sync first.
func (c *Catalogue) Actions(ctx context.Context, after string, since time.Time) ([]originapi.Action, error) {
	actions := []originapi.Action{}
	c.mu.RLock()
	first, last, found := c.audit.page(after, since)
	c.mu.RUnlock()
	if !found {
		return actions, nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	page, err := c.etcd.Get(ctx, auditPrefix+first, clientv3.WithRange(auditPrefix+last+firstKey))
	if err != nil {
		return nil, err
	}
	for _, record := range page.Kvs {
		action := originapi.Action{ID: strings.TrimPrefix(string(record.Key), auditPrefix)}
		err = decodeValue(string(record.Key), record.Value, &action)
		if err != nil {
			return nil, err
		}
		if !action.Time.Before(since) {
			actions = append(actions, action)
		}
	}
	return actions, nil
}
