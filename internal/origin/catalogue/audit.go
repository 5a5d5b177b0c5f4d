package catalogue

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/originapi"
)

// The audit log is in etcd beside what it tells of, so it is replicated and backed up with that. It
// only grows, so no mirror holds it.
const (
	auditPrefix = root + "audit/"
	// auditPage keeps an answer to a few MB, even if each entry has a whole batch of names.
	auditPage = 250
)

// Actor is who asks for a change, and from which address.
type Actor struct{ Who, From string }

type actorKey struct{}

// WithActor has the changes that are made under the new context logged as the actor's.
func WithActor(ctx context.Context, actor Actor) context.Context {
	return context.WithValue(ctx, actorKey{}, actor)
}

// ActorOf gives what WithActor was given.
func ActorOf(ctx context.Context) Actor {
	actor, _ := ctx.Value(actorKey{}).(Actor)
	return actor
}

// stamped says who acts and when. Call it within an Update, and without the lock.
func (c *Catalogue) stamped(ctx context.Context, action originapi.Action) originapi.Action {
	c.mu.RLock()
	now := c.now()
	c.mu.RUnlock()
	actor := ActorOf(ctx)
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
	return putAction(c.stamped(ctx, originapi.Action{What: what, Detail: detail, Objects: objects}))
}

// Audited makes a change that is not the catalogue's own. The entry is committed first, so that no
// change goes unlogged, and its outcome is filled in afterwards.
func (c *Catalogue) Audited(ctx context.Context, what, detail string, change func() error) error {
	action := originapi.Action{What: what, Detail: detail, Problem: originapi.Unsettled}
	err := c.Update(ctx, func() error {
		if action.ID == "" {
			action = c.stamped(ctx, action)
		}
		return c.write(ctx, nil, putAction(action))
	})
	if err != nil {
		return err
	}
	err = change()
	action.Problem = ""
	if err != nil {
		action.Problem = strings.ToValidUTF8(err.Error(), "?")
	}
	_ = c.write(context.WithoutCancel(ctx), nil, putAction(action)) // If this fails, the entry says that it does not know.
	return err
}

// Actions gives the entries that come next after the one with this ID.
func (c *Catalogue) Actions(ctx context.Context, after string) ([]originapi.Action, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	end := clientv3.GetPrefixRangeEnd(auditPrefix)
	page, err := c.etcd.Get(ctx, auditPrefix+after+firstKey, clientv3.WithRange(end), clientv3.WithLimit(auditPage))
	if err != nil {
		return nil, err
	}
	actions := make([]originapi.Action, len(page.Kvs))
	for i, record := range page.Kvs {
		err = decodeValue(string(record.Key), record.Value, &actions[i])
		if err != nil {
			return nil, err
		}
		actions[i].ID = strings.TrimPrefix(string(record.Key), auditPrefix)
	}
	return actions, nil
}
