package fleet

import (
	"context"
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

const (
	cutOffAfter = rollout.CutOffSeconds * time.Second
	// orderWait is how long a stream waits for its turn to make an order, before it answers without.
	// An agent that hears nothing for two beats leaves.
	orderWait = time.Second
	// Streams never give up their places, so they leave one in spareOneIn of a node's connections to operators, tablets and other nodes.
	spareOneIn = 50
)

// hub is what a node keeps for the access points that it looks after: a rollout.Desk, their
// streams, and what they have said that has yet to reach the leader.
type hub struct {
	node *node
	// ordering lets a few goroutines at a time make orders. After an activation, thousands would
	// otherwise stand between the desk and its next summary.
	ordering    *wire.Gate
	tables      *packedTables
	servers     serverList
	old         oldSites
	mostStreams int
	// stopped is closed with closed.
	stopped chan struct{}

	mu      sync.Mutex
	desk    *rollout.Desk
	streams map[int32]*stream
	closed  bool
	// answered is when the leader last answered a summary with this node's mirror at awaited. That is then
	// raised to the leader's revision.
	answered   time.Time
	awaited    int64
	outbox     telemetry
	allowances map[int32]allowance
}

func newHub(n *node, desk *rollout.Desk) *hub {
	connections := wire.ServerLimits().Connections
	return &hub{
		node: n, desk: desk, answered: time.Now(), tables: newPackedTables(), stopped: make(chan struct{}),
		ordering: wire.NewGate(max(runtime.GOMAXPROCS(0)/2, 1), orderWait, func() {}),
		streams:  map[int32]*stream{}, allowances: map[int32]allowance{}, mostStreams: connections - connections/spareOneIn,
	}
}

func (o *hub) snapshot() *rollout.Snapshot {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.desk.Snapshot()
}

// set takes a committed state, and has every access point's order sent.
func (o *hub) set(snapshot *rollout.Snapshot) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.desk.Set(snapshot)
	o.tables.keepFor(snapshot)
	for ap, s := range o.streams {
		if o.desk.Due(ap) {
			s.wake()
		}
	}
}

// order gives an access point's order if one is due, unless skip says that the same was just sent.
// It fails if too many others are waiting for theirs.
func (o *hub) order(ctx context.Context, ap int32, skip func(duty.Seq) bool) (*duty.Order, error) {
	o.mu.Lock()
	due := o.desk.Due(ap) && !skip(o.desk.Snapshot().State.Seq)
	o.mu.Unlock()
	if !due {
		return nil, nil //nolint:nilnil // No order is due.
	}
	if err := o.ordering.Queue(ctx); err != nil {
		return nil, err
	}
	defer o.ordering.Leave()
	o.mu.Lock()
	build, due := o.desk.Draft(ap)
	o.mu.Unlock()
	if !due {
		return nil, nil //nolint:nilnil // No order is due.
	}
	return new(build()), nil
}

// cutOff reports whether the node has been out of the leader's reach for longer than an election
// takes, or has fallen as far behind in etcd, or can't load its state. Its access points must then try the other nodes, or the leader would
// take them for dead.
// It needs o.mu.
func (o *hub) cutOff() bool {
	hasOthers := len(o.node.host.Peers) > 1 || o.node.host.ServesOnly
	return hasOthers && (time.Since(o.answered) > cutOffAfter || o.desk.Outdated())
}

// attach makes s the access point's only stream at this node.
func (o *hub) attach(s *stream) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.closed || o.cutOff() {
		return wire.Errorf(http.StatusServiceUnavailable, "this node is stopping, or can't reach a leader")
	}
	if old := o.streams[s.ap]; old != nil {
		old.end()
	} else if len(o.streams) >= o.mostStreams {
		o.desk.Full(now())
		return wire.ErrOverloaded
	}
	o.streams[s.ap] = s
	return nil
}

func (o *hub) detach(s *stream) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.streams[s.ap] == s {
		delete(o.streams, s.ap)
		o.desk.HungUp(s.ap)
	}
}

func (o *hub) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
	close(o.stopped)
	for _, s := range o.streams {
		s.end()
	}
}

func (o *hub) connected() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.streams)
}

// identify gives the index of the access point that makes a request.
func (o *hub) identify(r *http.Request) (int32, error) {
	// This node may lag behind the registration, so another is worth asking.
	return o.identifyOr(r, http.StatusServiceUnavailable)
}

// identifyOr refuses one that is not registered with the given status.
func (o *hub) identifyOr(r *http.Request, status int) (int32, error) {
	id, err := o.node.host.Guard.Caller(r, trust.RoleAP)
	if err != nil {
		return 0, err
	}
	ap, ok := o.node.mirror.records().roster.byName[id.Name]
	if !ok {
		o.turnAway(&o.outbox.Strangers, id.Name)
		return 0, wire.Errorf(status, "the access point %q is not registered: add it with `roadside aps add`", id.Name)
	}
	return ap, nil
}

func (o *hub) page(r *http.Request) (fleetapi.Page, error) {
	roster := o.node.mirror.records().roster
	number, err := strconv.Atoi(r.PathValue("page"))
	if err != nil || number < 0 || number >= len(roster.versions) {
		return fleetapi.Page{}, wire.Errorf(http.StatusNotFound, "the directory has no such page")
	}
	page := fleetapi.Page{Version: roster.versions[number]}
	for _, m := range roster.page(number) {
		page.Peers = append(page.Peers, fleetapi.Peer{Name: m.Name, Address: m.Address})
		page.Links = append(page.Links, m.Link)
	}
	return page, nil
}

func (o *hub) outlook(*http.Request) (fleetapi.Outlook, error) {
	records := o.node.mirror.records()
	outlook := fleetapi.Outlook{Model: placement.Digest(records.settings.Model), Ration: records.allowance.Halvings}
	if active := records.state.Active; active != nil {
		outlook.Record = &active.Record
	}
	return outlook, nil
}
