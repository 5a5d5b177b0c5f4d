package origin

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/routes"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/member"
	"velmora.example/roadside.git/internal/keep/origin/outline"
	"velmora.example/roadside.git/internal/keep/origin/outside"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
)

const (
	pathState = "/peer/v1/state"
	// stateWait is how long a node gets to show that it is ready, and then that it is healed.
	stateWait = time.Second
	// idlePerPeer connections outlast a burst of commands, so that the next needs no handshakes.
	idlePerPeer = 128
)

// Node is one origin node.
type Node struct {
	config      Config
	credential  *trust.Credential
	group       peer.Group
	keyMatch    keyMatch
	guard       wire.Guard
	gates       gates
	metrics     *metrics
	turnedAway  hostList
	finder      *finder
	possessions *possessions
	list        *ownList
	clock       *majorityClock
	// confirmed is a time at which the mirror of the titles was current, or nil.
	confirmed atomic.Pointer[time.Time]
	outlines  *outline.Cache

	stores        *stores
	sideFiles     sideFiles
	titles, blobs *replica.Shelf
	member        *member.Member   // nil with an outside etcd
	witness       *outside.Witness // nil with the embedded one
	borrower      *borrower        // set in place of both if it only serves
	bucket        *bucketStatus
	chunks        *chunkReader
	passes        *passChecker

	// listFault is set while the node waits for its saved list, or has found its cluster rolled back.
	listFault atomic.Pointer[string]
	// hasOwnRevocations is set once the guard has every revocation that this node has ever acknowledged.
	hasOwnRevocations atomic.Bool

	// service is set while the node has caught up and answers.
	service atomic.Pointer[service]
}

// New opens a node's port and folder. The caller must then call Run, which closes them.
func New(ctx context.Context, config Config) (n *Node, err error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	if err := config.checkTrialKeys(config.Authority.Bundle); err != nil {
		return nil, err
	}
	if config.Listener == nil {
		if config.Listener, err = wire.Listen(ctx, config.Listen); err != nil {
			return nil, err
		}
	}
	n = &Node{config: config, sideFiles: newSideFiles()}
	if err := n.open(ctx); err != nil {
		return nil, errors.Join(err, config.Listener.Close())
	}
	return n, nil
}

func (n *Node) open(ctx context.Context) (err error) {
	c := &n.config
	if len(c.Peers) == 0 {
		c.Peers = []string{n.Addr()}
	}
	name, address := c.ServeOnly, c.ServeOnly
	if c.ServeOnly == "" {
		name, address = peer.Name(c.Number), c.Peers[c.Number-1]
	}
	host, _, _ := net.SplitHostPort(address) // It is host:port by now.
	if n.credential, err = c.Authority.Issue(trust.RoleOrigin, name, append([]string{host, "localhost", "127.0.0.1"}, c.Hosts...)...); err != nil {
		return err
	}
	c.Log = c.Log.With("node", name)
	toPeers := wire.NewTransport(n.credential.OriginTLS(), wire.DialPeer)
	toPeers.MaxIdleConnsPerHost = idlePerPeer
	n.keyMatch.Transport = toPeers
	n.group = peer.NewGroup(c.Peers, max(c.Number, 1), &http.Client{Transport: &n.keyMatch})
	if c.ServeOnly == "" {
		n.stores, err = c.open(ctx)
	} else {
		n.group.Self = peer.Peer{Name: name, URL: "https://" + address}
		n.borrower, n.stores, err = openBorrower(ctx, n)
	}
	if err != nil {
		return err
	}
	shared := c.S3 != nil || n.borrower != nil
	n.openTitles(shared)
	n.blobs = replica.New(string(catalogue.Blobs), n.stores.blobs, shared, n.group, c.Log)
	n.metrics = newMetrics(n)
	n.gates = newGates(c, n.shed)
	n.finder = newFinder(n.shed)
	n.possessions = newPossessions()
	n.guard.OpenCatalogue.Store(c.OpenCatalogue)
	n.list, n.clock = openOwnList(c, n.group, &n.guard), newMajorityClock(n.group)
	n.bucket = &bucketStatus{config: c, group: n.group}
	n.chunks = &chunkReader{gates: &n.gates, outlines: n.outlines, stores: n.stores, titles: n.titles}
	n.passes = &passChecker{clock: n.clock, config: c, list: n.list}
	n.hasOwnRevocations.Store(n.list.savesBeforeAnswering() && n.list.WasSaved())
	n.guard.Refresh = func(ctx context.Context) error {
		if err := n.catchUp(ctx); err != nil {
			return wire.Errorf(http.StatusServiceUnavailable, "can't check the credential: %v", err)
		}
		return nil
	}
	switch {
	case n.borrower != nil:
	case c.Etcd == nil:
		n.member, err = n.openMember()
	default:
		n.witness, err = n.openWitness(ctx)
	}
	if err != nil {
		return errors.Join(err, n.stores.Close())
	}
	return nil
}

func (n *Node) openMember() (*member.Member, error) {
	c := &n.config
	staged, err := readStaged(c.Dir, c.Authority.Bundle)
	if err != nil {
		return nil, err
	}
	return member.Open(member.Config{
		Dir: c.Dir, Group: n.group, Credential: n.credential, TrustDisk: c.TrustDisk, TrustWord: c.TrustWord,
		AbsentDisk: c.AbsentDisk, Succeeds: staged.FoundedAt, Clocks: c.Clocks, MostHistory: c.KeepReceipts, Log: c.Log,
	})
}

// Addr gives the address that the node listens on.
func (n *Node) Addr() string { return n.config.Listener.Addr().String() }

// Run serves until ctx ends, and then returns nil.
func (n *Node) Run(ctx context.Context) error {
	defer n.stores.Close()
	defer n.group.HTTP.CloseIdleConnections()
	// The port outlives etcd, which hands over its leadership through it.
	serving, stopServing := context.WithCancel(context.WithoutCancel(ctx))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return n.limits().Serve(serving, n.config.Listener, n.credential.ServerTLS(), n.handler())
	})
	group.Go(func() error { return n.stores.awaitSurvey(ctx) })
	group.Go(func() error { return n.refuseOldPeers(ctx) })
	group.Go(func() error { n.list.run(ctx); return nil })
	group.Go(func() error { n.clock.follow(ctx); return nil })
	group.Go(func() error {
		defer stopServing()
		if n.borrower != nil {
			return n.borrower.run(ctx)
		}
		if n.member != nil {
			return n.member.Run(ctx, n.serve)
		}
		return n.serveOutside(ctx)
	})
	return group.Wait()
}

func (n *Node) serveOutside(ctx context.Context) error {
	defer n.witness.Close()
	return n.witness.Run(ctx, n.serve)
}

// handler answers for health and for etcd at all times, and for the rest once the node has caught up.
func (n *Node) handler() http.Handler {
	mux := http.NewServeMux()
	wire.Health(mux, func(ctx context.Context) error {
		return n.gates.askEtcd(ctx, n.Ready)
	})
	if n.member != nil {
		n.member.Routes(mux, n.peersOnly)
	}
	if n.witness != nil {
		n.witness.Routes(mux, n.peersOnly)
	}
	mux.Handle("POST "+pathState, n.peersOnly(wire.Query(wire.CBOR, func(r *http.Request) (originapi.Node, error) { return n.state(r.Context(), replica.Operator), nil })))
	mux.Handle("POST "+pathStanding, n.peersOnly(wire.Endpoint(wire.CBOR, smallBytes, n.serveStanding)))
	mux.Handle("POST "+pathPeerList, n.peersOnly(wire.Endpoint(wire.CBOR, smallBytes, n.list.forPeer)))
	mux.Handle("POST "+pathPossession, n.peersOnly(wire.Endpoint(wire.CBOR, commitBytes, n.possessions.serveUnsent)))
	mux.Handle("POST "+pathSavedTrack, n.peersOnly(wire.Endpoint(wire.CBOR, smallBytes, n.serveSavedTrack)))
	mux.Handle("POST "+pathVerdict, n.peersOnly(wire.Query(wire.CBOR, n.clock.serveVerdict)))
	mux.Handle("POST "+pathClock, n.peersOnly(wire.Query(wire.CBOR, n.clock.serve)))
	mux.Handle(routes.Nodes.Pattern(), routes.Nodes.Protect(&n.guard, wire.Query(wire.JSON, func(r *http.Request) ([]originapi.Node, error) {
		return n.Nodes(r.Context()), nil
	})))
	mux.Handle(routes.Metrics.Pattern(), n.guard.Require(n.metrics.handler(), routes.Metrics.Roles...))
	mux.Handle("GET "+originapi.PathKeys, wire.Query(wire.CBOR, n.keySteps))
	whileFull := n.fullDiskHandler()
	mux.Handle("/", wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		s := n.service.Load()
		if s == nil && n.member != nil && n.member.Full() != nil {
			whileFull.ServeHTTP(w, r)
			return nil
		} else if s == nil {
			return n.whyNotServing(r)
		}
		s.mux.ServeHTTP(w, r)
		return nil
	}))
	limited := wire.NewLimiter(n.config.RequestsPerSecond, 2*int(n.config.RequestsPerSecond)).Wrap(mux)
	var handler http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if id, _ := trust.Peer(r.TLS); id.Role == trust.RoleOrigin {
			mux.ServeHTTP(w, r)
			return
		}
		if s := n.service.Load(); s != nil {
			s.recorder.note(r)
		}
		limited.ServeHTTP(w, r)
	})
	if n.borrower != nil {
		handler = n.borrower.admit(handler)
	}
	if n.config.WrapHandler != nil {
		handler = n.config.WrapHandler(handler)
	}
	return n.clock.dating(handler)
}

func (n *Node) peersOnly(next http.Handler) http.Handler {
	return n.guard.Require(n.group.OwnOnly(next), trust.RoleOrigin)
}

func (n *Node) notReady() error {
	return wire.Errorf(http.StatusServiceUnavailable, "%s is not ready: %s", n.group.Self.Name, n.problem())
}

// problem says why there is no service.
func (n *Node) problem() string {
	if fault := n.listFault.Load(); fault != nil {
		return *fault
	}
	if n.borrower != nil {
		return n.withKeys(n.borrower.problem())
	}
	if fault := n.bucket.lacksBucket(); fault != nil && (n.witness == nil || n.etcdProblem() == "") {
		return fault.Error()
	} else if problem := n.etcdProblem(); problem != "" {
		return n.withKeys(problem)
	} else if n.witness != nil && !n.witness.Founded() {
		return "waiting for origin1 to found the cluster"
	}
	return "loading the catalogue"
}

// etcdProblem says what keeps a voting node from using its etcd, of either kind, if it knows of anything.
func (n *Node) etcdProblem() string {
	if n.member != nil {
		return n.member.Problem()
	} else if n.witness == nil {
		return ""
	} else if err := n.witness.Problem(); err != nil {
		return err.Error()
	}
	return ""
}

// Ready returns nil if the node has caught up and can write to a majority, and otherwise the reason.
func (n *Node) Ready(ctx context.Context) error {
	err := n.catchUp(ctx)
	s := n.service.Load()
	if err != nil || s == nil {
		return err
	}
	if n.witness != nil {
		err = n.witness.Writable()
	}
	return cmp.Or(err, s.catalogue.Writable(), n.bucket.lacksBucket())
}

// catchUp returns nil once the node has every change that was acknowledged before the call.
func (n *Node) catchUp(ctx context.Context) error {
	s := n.service.Load()
	if s == nil {
		return errors.New(n.problem())
	}
	ctx, cancel := context.WithTimeout(ctx, stateWait)
	defer cancel()
	err := s.catalogue.Sync(ctx)
	if err == nil {
		return nil
	} else if problem := n.etcdProblem(); problem != "" {
		return errors.New(problem)
	}
	return err
}

func (n *Node) state(ctx context.Context, asker replica.Asker) originapi.Node {
	state := originapi.Node{Name: n.group.Self.Name, Address: originapi.HostPort(n.group.Self.URL), Protocol: version.Protocol}
	state.Keys, state.KeyStep = n.config.Authority.Bundle.KeysID(), n.config.Authority.Bundle.Step()
	state.LongestLease = n.config.LongestLease.Seconds()
	if err := n.Ready(ctx); err != nil {
		state.Problem = err.Error()
	}
	if s := n.service.Load(); s != nil {
		confirmed := n.member == nil || n.member.Confirmed()
		if state.Problem == "" && confirmed {
			state.Healed, state.Checking = s.health.healed(ctx, asker)
		}
		state.Missing, state.Unswept = s.health.missing(), s.health.unswept()
	}
	return state
}

// Nodes asks each origin node for its state.
func (n *Node) Nodes(ctx context.Context) []originapi.Node {
	ctx, cancel := context.WithTimeout(ctx, stateWait*5/2)
	defer cancel()
	states := make([]originapi.Node, len(n.group.All))
	var group errgroup.Group
	for i, node := range n.group.All {
		group.Go(func() (err error) {
			if node == n.group.Self {
				states[i] = n.state(ctx, replica.Operator)
			} else if states[i], err = peer.Call[originapi.Node](ctx, n.group, node, pathState, nil); err != nil {
				states[i] = originapi.Node{Name: node.Name, Address: originapi.HostPort(node.URL), Problem: n.silenceOf(node)}
			}
			return nil
		})
	}
	_ = group.Wait() // Each failure is in its state.
	return states
}
