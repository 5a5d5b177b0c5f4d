package catalogue

import (
	"context"
	"net/http"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/wire"
)

// Actor is who asks for something, and from which address.
type Actor struct {
	Who, From string
	// Serial is that of the actor's credential. An earlier release passes requests on without it.
	Serial string
}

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

// Term gives a condition that holds while a node leads, or an error if the node knows that it no longer does.
type Term func() (clientv3.Cmp, error)

// errGuardFailed comes of a current mirror only if the term is over, or the credential has been ended that very moment.
var errGuardFailed = wire.Errorf(http.StatusServiceUnavailable, "this node no longer leads, or the credential has just changed")

// guards gives the conditions under which an actor may be answered: its credential is good, and the term, if any, lasts.
func (c *Commands) guards(actor Actor, term Term) ([]clientv3.Cmp, error) {
	c.mirror.mu.RLock()
	good, listed := c.callers.serials.rows[actor.Who]
	standing := c.callers.serials.unchanged(actor.Who)
	c.mirror.mu.RUnlock()
	replaced := actor.Serial != "" && actor.Serial != good.value
	if listed && (good.value == "" || replaced) {
		return nil, wire.Errorf(http.StatusForbidden, "the credential of %s is revoked", actor.Who)
	}
	if term == nil {
		return []clientv3.Cmp{standing}, nil
	}
	leading, err := term()
	return []clientv3.Cmp{standing, leading}, err
}

// Confirm returns nil if, at some moment during the call, the credential of the context's actor is good, and the
// term lasts. The term may be nil. What a leader has worked out before the call is then fit to be told.
func (c *Commands) Confirm(ctx context.Context, term Term) error {
	_, err := c.guardedRead(ctx, term, headKey)
	return err
}

// guardedRead is Confirm, and gives a key's record at that moment, or nil.
func (c *Commands) guardedRead(ctx context.Context, term Term, key string) (found *mvccpb.KeyValue, err error) {
	found, err = c.guardedReadOnce(ctx, term, key)
	if err == nil { // A mirror that is behind can only make it fail.
		return found, nil
	}
	err = c.mirror.Update(ctx, func() (err error) {
		found, err = c.guardedReadOnce(ctx, term, key)
		return err
	})
	return found, err
}

func (c *Commands) guardedReadOnce(ctx context.Context, term Term, key string) (*mvccpb.KeyValue, error) {
	guards, err := c.guards(ActorOf(ctx), term)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, attemptWait)
	defer cancel()
	// It is the read that makes etcd ask a majority. It would judge mere conditions by its own copy.
	result, err := c.mirror.etcd.Txn(ctx).If(guards...).Then(clientv3.OpGet(key)).Else(clientv3.OpGet(key)).Commit()
	if err != nil {
		return nil, c.mirror.noMajority(err)
	}
	if !result.Succeeded {
		return nil, errGuardFailed
	}
	for _, record := range result.Responses[0].GetResponseRange().Kvs {
		return record, nil
	}
	return nil, nil
}
