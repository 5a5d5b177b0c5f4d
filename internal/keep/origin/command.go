package origin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/outside"
)

// commandRunner runs each of an operator's commands once, and says when its answer may go out.
type commandRunner struct {
	catalogue   *catalogue.Catalogue
	list        *ownList
	witness     *outside.Witness
	blobStore   *blobStore
	bucketGuard *bucketGuard
	syncer      *mirrorSync
}

// Once implements Services.
func (c *commandRunner) Once(r *http.Request, in any, order catalogue.Order, run func(context.Context) (any, error)) (json.RawMessage, error) {
	// A browser that has an operator's credential would show it for any site's page.
	err := new(http.CrossOriginProtection).Check(r)
	if err != nil {
		return nil, wire.Errorf(http.StatusForbidden, "%v", err)
	}
	body, err := json.Marshal(in)
	if err != nil {
		return nil, err
	}
	order.Key = r.Header.Get(originapi.HeaderCommand)
	order.Seen, order.Archive = originapi.Mark(r.Header.Get(originapi.HeaderSeen)), c.blobStore
	order.Request = fmt.Appendf(nil, "%s %s", r.URL.RequestURI(), body)
	answer, err := c.catalogue.Commands.Once(r.Context(), order, run)
	if err != nil {
		return nil, err
	}
	if c.witness != nil {
		err = c.witness.AwaitSynced(r.Context())
	}
	if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "the change is committed, but %v", err)
	}
	if order.Intent.What == "revoke" || r.URL.Path == originapi.PathPurge {
		err = c.syncer.syncOwnWrites(r.Context()) // The answer may be a receipt's, and ahead of the mirror.
		if err == nil {
			err = c.list.saveBeforeAnswer(r.Context())
		}
	}
	if err != nil {
		return nil, err
	}
	err = c.bucketGuard.noteBeforeAnswer(r.Context(), 0)
	if err != nil {
		return nil, originapi.NotYetSafe(fmt.Errorf("the bucket has no note of it, so it would be lost if this node's folder were put back: %w", err))
	}
	return answer, nil
}

// Confirm implements Services.
func (c *commandRunner) Confirm(ctx context.Context, term catalogue.Term) error {
	return c.catalogue.Commands.Confirm(ctx, term)
}

// command serves an operator's request for a change.
func command[In, Out any](c *commandRunner, of kind[In], run func(*http.Request, In) (Out, error)) wire.Handler {
	return acknowledging(c, of, func(r *http.Request, in In) (json.RawMessage, error) {
		return c.Once(r, in, catalogue.Order{Intent: of.intent(in)}, func(ctx context.Context) (any, error) { return run(r.WithContext(ctx), in) })
	})
}

// question serves an operator's request that has a body, and does no harm if it is repeated. The body may have taken long.
func question[In, Out any](c *commandRunner, of kind[In], answer func(*http.Request, In) (Out, error)) wire.Handler {
	return acknowledging(c, of, func(r *http.Request, in In) (out Out, err error) {
		err = c.Confirm(r.Context(), nil)
		if err != nil {
			return out, err
		}
		return answer(r, in)
	})
}
