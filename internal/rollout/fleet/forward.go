package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
)

const maxCommandBytes = 64 << 20

var errNoLeader = wire.Errorf(http.StatusServiceUnavailable, "the origin is electing a leader")

// done is the answer of a command that has nothing to say.
type done struct{}

// query serves a request that changes nothing.
func query[Out any](t *term, answer func(*http.Request) (Out, error)) http.Handler {
	return wire.Query(wire.JSON, func(r *http.Request) (Out, error) {
		return asOfNow(r.Context(), t, func() (Out, error) { return answer(r) })
	})
}

// longQuery is query for an answer of many rows. A caller may ask for it in CBOR, which takes a third of the time.
func longQuery[Out any](t *term, answer func(*http.Request) (Out, error)) http.Handler {
	return wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		out, err := asOfNow(r.Context(), t, func() (Out, error) { return answer(r) })
		if err != nil {
			return err
		}
		return wire.CodecOf(r.Header.Get("Accept")).Write(w, out)
	})
}

// asOfNow gives an answer that is true of some moment after the call. What any node may write, such as a revocation,
// reaches this one's catalogue before the answer is worked out. What only a leader writes is confirmed afterwards.
func asOfNow[Out any](ctx context.Context, t *term, answer func() (Out, error)) (out Out, err error) {
	err = t.askMajority(ctx, t.node.host.CatchUp)
	if err != nil {
		return out, err
	}
	out, err = answer()
	return out, t.confirmed(ctx, err)
}

// command serves an operator's request that has a JSON body.
func command[In, Out any](t *term, run func(context.Context, In) (Out, error)) http.Handler {
	handler := wire.Endpoint(wire.JSON, maxCommandBytes, func(r *http.Request, in In) (any, error) {
		defer t.atWork(r.Context())()
		if isDryRun(in) {
			return asOfNow(r.Context(), t, func() (Out, error) { return run(r.Context(), in) })
		}
		return t.once(r, in, func(ctx context.Context) (any, error) { return run(ctx, in) })
	})
	return wire.WithProgress(handler)
}

func isDryRun(in any) bool {
	switch in := in.(type) {
	case fleetapi.Replan:
		return in.DryRun
	case fleetapi.Rollback:
		return in.DryRun
	}
	return false
}

// once runs a command, unless a copy of its request has. In stands for the body.
func (t *tenure) once(r *http.Request, in any, run func(context.Context) (any, error)) (json.RawMessage, error) {
	order, err := orderFor(r, in)
	if err != nil {
		return nil, err
	}
	order.Term = t.lasts
	return t.node.host.Once(r, in, order, run)
}

// confirmed gives the error, if any, of an answer that has been worked out from the term's memory. That may be told
// only if the term has outlasted the request's arrival, as one that was paused may not have.
func (t *tenure) confirmed(ctx context.Context, err error) error {
	if err != nil && wire.Status(err)/100 != 4 {
		return err
	}
	doubt := t.askMajority(ctx, func(ctx context.Context) error { return t.node.host.Confirm(ctx, t.lasts) })
	return cmp.Or(doubt, err)
}

// askMajority bounds a question, and gives the nodes' own words on an outage if it fails.
func (t *tenure) askMajority(ctx context.Context, ask func(context.Context) error) error {
	asking, cancel := context.WithTimeout(ctx, etcdWait)
	defer cancel()
	err := ask(asking)
	if err != nil {
		return cmp.Or(t.node.host.Outage(ctx), err)
	}
	return nil
}

// atLeader answers here if this node leads, and otherwise passes the request on. A
// request from another node has been passed on once, and goes no further.
func (n *node) atLeader(route *routes.Route, handler func(*term) http.Handler) http.Handler {
	callers := append(slices.Clone(route.Roles), trust.RoleOrigin)
	return wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		caller, err := n.host.Guard.Caller(r, callers...)
		if err != nil {
			return err
		}
		if t := n.leading(); t != nil {
			route.OnlyParameters(handler(t)).ServeHTTP(w, origin.Acting(r))
			return nil
		}
		if caller.Role == trust.RoleOrigin {
			return n.whyNoLeader()
		}
		// Without a majority no election can end, and the leader on record may be long gone.
		err = n.host.Outage(r.Context())
		if err != nil {
			return err
		}
		// The node has caught up now, and a leader of an earlier release takes its word for the caller.
		err = route.Check(n.host.Guard, r)
		if err != nil {
			return err
		}
		return n.forward(w, r)
	})
}

// whyNoLeader tells an election from one that this node keeps winning, only to fail as leader.
func (n *node) whyNoLeader() error {
	// failureLife covers every node's turn at leading.
	const failureLife = 10 * time.Second
	last := n.lastTerm.Load()
	if last == nil || time.Since(last.at) > failureLife {
		return errNoLeader
	}
	return wire.Errorf(http.StatusServiceUnavailable, "the origin has no leader, and %s could not lead: %v", n.host.Self.Name, last.cause)
}

func (n *node) forward(w http.ResponseWriter, r *http.Request) error {
	ctx, leader, stop, err := n.towardLeader(r.Context())
	if err != nil {
		return n.whyNoLeader()
	}
	defer stop()
	target, err := url.Parse(leader)
	if err != nil {
		return err
	}
	proxy := httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(target)
			origin.PassActor(r.In, r.Out)
		},
		Transport: n.host.PeerHTTP.Transport,
		ModifyResponse: func(answer *http.Response) error {
			answer.Header.Del("Date") // This node gives its own.
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			wire.WriteError(w, r, wire.Errorf(http.StatusServiceUnavailable, "the leader at %s does not answer: %v", target.Host, err))
		},
	}
	proxy.ServeHTTP(w, r.WithContext(ctx))
	return nil
}

// towardLeader gives the URL of the other node that leads, and a context that ends when it no
// longer does, so that no call waits on a leader that is paused or cut off.
func (n *node) towardLeader(ctx context.Context) (context.Context, string, context.CancelFunc, error) {
	records, changed := n.mirror.watch()
	name := records.claim.node()
	address := n.host.URLOf(name)
	if address == "" || name == n.host.Self.Name {
		return nil, "", nil, errNoLeader
	}
	ctx, stop := context.WithCancel(ctx)
	go func() {
		defer stop()
		for records.claim.node() == name {
			select {
			case <-changed:
				records, changed = n.mirror.watch()
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, address, stop, nil
}
