package fleet

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/internal/rollout"
)

const (
	pathSummary     = "/v1/fleet/summary"
	maxSummaryBytes = 256 << 20
	summaryEvery    = time.Duration(rollout.SummarySeconds * float64(time.Second))
	summaryWait     = 2 * time.Second
)

// summary is what a node sends the leader, four times a second.
type summary struct {
	Node    string
	Version string
	Desk    rollout.Summary
	// Tidings keeps its name, which is its key between nodes.
	Tidings telemetry
	// Loaded is the state that the node makes orders from.
	Loaded duty.Seq
	// Bulletin is the edition that the node has.
	Bulletin   int64
	ServesOnly bool `cbor:",omitempty"`
	// Sent is what the node has sent to tablets since its last summary that was answered.
	Sent viewing.Sent `cbor:",omitempty"`
	// Clock is the node's steady one. Release 6 tells none.
	Clock float64 `cbor:",omitempty"`
}

// receipt answers a summary.
type receipt struct {
	Ack rollout.Ack
	// Entries are the bulletin's, of EntryBytes each, and are left out unless its Edition is another than
	// the node's. Released nodes read a field named Bulletin in another layout, so none may have that name.
	Entries    []byte
	EntryBytes int
	Edition    int64
	// Hot lists the tracks for access points to prefetch.
	Hot []demand.Hot `cbor:",omitempty"`
	// Servers lists the nodes that only serve, and is nil from a leader that can't tell yet.
	Servers *[]string `cbor:",omitzero"`
	// Revision is how far the leader's node has followed etcd.
	Revision int64 `cbor:",omitempty"`
	// Unsaved has the IDs of the summary's reports that are not confirmed yet.
	Unsaved []uint64 `cbor:",omitempty"`
}

// summarise asks the desk for a summary at every tick, since that is how it notices silence, and
// sends it if the last has been answered.
func (n *node) summarise(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	idle := make(chan int64, 1) // holds the edition of the bulletin while no summary is under way
	idle <- 0
	for pause.For(ctx, summaryEvery) {
		o, s := n.hub, summary{Node: n.host.Self.Name, Version: version.Current(), ServesOnly: n.host.ServesOnly}
		o.mu.Lock()
		turnedAway := n.host.TurnedAway()
		o.desk.TurnedAway(now(), turnedAway)
		if slices.Contains(turnedAway, origin.AnyHost) {
			o.desk.Full(now())
		}
		s.Desk, s.Loaded = o.desk.Summary(now()), o.desk.Snapshot().State.Seq
		select {
		case s.Bulletin = <-idle:
			s.Tidings, o.outbox = o.outbox, telemetry{}
			s.Clock = now()
			s.Tidings.ageSightings(now())
			for i := range s.Tidings.Reports {
				s.Tidings.Reports[i].Depart(now())
			}
			sending.Go(func() { idle <- n.deliver(ctx, &s) })
		default:
		}
		o.mu.Unlock()
	}
}

// deliver sends a summary, and gives the edition of the bulletin that the node has afterwards.
func (n *node) deliver(ctx context.Context, s *summary) int64 {
	s.Sent = n.host.Sent.Take()
	answer, err := n.send(ctx, s)
	if err != nil {
		n.host.Sent.Add(s.Sent) // It is only a bound, so to tell of it twice is better than never.
		n.hub.takeBack(&s.Tidings)
		n.metrics.summaryFailures.Inc()
		n.host.Log.Debug("summary not delivered", "error", err)
		return s.Bulletin
	}
	s.Tidings.tellSenders(&answer)
	if answer.Edition != s.Bulletin && answer.Edition != 0 { // A new leader has none at first.
		n.guides.setBulletin(flow.ReadBulletin(answer.Entries, answer.EntryBytes))
	}
	n.hot.Store(new(append([]demand.Hot{}, answer.Hot...))) // An agent would read nil as no news.
	n.hearServers(answer.Servers)
	followed := n.mirror.records().revision
	n.hub.mu.Lock()
	defer n.hub.mu.Unlock()
	n.hub.desk.Ack(answer.Ack)
	// A node that has dropped out of etcd may still reach the leader, and would pass on no revocation.
	if followed >= n.hub.awaited {
		n.hub.answered, n.hub.awaited = time.Now(), answer.Revision
	}
	return answer.Edition
}

func (n *node) send(ctx context.Context, s *summary) (answer receipt, err error) {
	if t := n.leading(); t != nil {
		answer = t.summary(s)
		answer.Servers = n.hub.servers.hear(s)
		return answer, nil
	}
	err = n.callLeader(ctx, pathSummary, s, &answer)
	return answer, err
}

// callLeader posts to the other node that leads.
func (n *node) callLeader(ctx context.Context, path string, in, out any) error {
	ctx, leader, stop, err := n.towardLeader(ctx)
	if err != nil {
		return err
	}
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, summaryWait)
	defer cancel()
	body, err := wire.CBOR.Marshal(in)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, leader+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := n.host.PeerHTTP.Do(request) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return err
	}
	return wire.CBOR.Decode(response, maxSummaryBytes, out)
}

func (n *node) takeSummary(_ *http.Request, s summary) (receipt, error) {
	t := n.leading()
	if t == nil {
		return receipt{}, errNoLeader
	}
	answer := t.summary(&s)
	answer.Revision, answer.Servers = n.mirror.records().revision, n.hub.servers.hear(&s)
	return answer, nil
}
