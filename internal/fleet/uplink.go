package fleet

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/apapi"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/wire"
)

const (
	pathSummary     = "/v1/fleet/summary"
	maxSummaryBytes = 256 << 20
	summaryEvery    = time.Duration(rollout.SummarySeconds * float64(time.Second))
	summaryWait     = 2 * time.Second
	// loadSeconds is the time between the leader's readings of one access point's load.
	loadSeconds = 10
	// maxOutbox bounds each kind of tiding that waits for a leader.
	maxOutbox = 1 << 16
	// longestContact is in seconds. It also bounds how late a contact may be reported.
	longestContact = 3600
)

// summary is what a node sends the leader, four times a second.
type summary struct {
	Node    string
	Desk    rollout.Summary
	Tidings tidings
	// Bulletin is the edition that the node has.
	Bulletin int64
}

// receipt answers a summary.
type receipt struct {
	Ack rollout.Ack
	// Bulletin is left out unless its Edition is another than the node's.
	Bulletin flow.Bulletin
	Edition  int64
}

// tidings are what access points say beside their reports. Some may be lost: loads and addresses
// come again, and contacts and views are only a sample.
type tidings struct {
	Loads     []apLoad
	Addresses map[int32]string
	Contacts  []tripContact
	Views     []apapi.View
}

type apLoad struct {
	_    struct{} `cbor:",toarray"`
	AP   int32
	Load flow.Load
	Late float32
}

type tripContact struct {
	_            struct{} `cbor:",toarray"`
	Trip         uint64
	AP           int32
	Enter, Leave float64
}

// hear takes a beat. Access points stand in the street, so nothing in it is trusted to be in range.
func (o *office) hear(s *stream, beat *fleetapi.Beat) {
	o.node.metrics.beats.Inc()
	members := o.node.mirror.records().roster.members
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.streams[s.ap] != s {
		return // A newer stream has taken over, and this beat may be older than its first.
	}
	if o.cutOff() {
		s.end()
	}
	at, box := now(), &o.outbox
	o.desk.Report(at, s.ap, beat.Report)
	if at >= s.loadDue && len(box.Loads) < maxOutbox {
		s.loadDue = at + loadSeconds
		box.Loads = append(box.Loads, apLoad{AP: s.ap, Load: saneLoad(beat.Load), Late: within(beat.Late, 1)})
	}
	if members[s.ap].Address != s.address {
		if box.Addresses == nil {
			box.Addresses = map[int32]string{}
		}
		box.Addresses[s.ap] = s.address
	}
	for _, c := range beat.Contacts[:min(len(beat.Contacts), fleetapi.MaxObserved, maxOutbox-len(box.Contacts))] {
		if 0 <= c.Leave && c.Leave <= c.Enter && c.Enter <= longestContact {
			box.Contacts = append(box.Contacts, tripContact{Trip: c.Trip, AP: s.ap, Enter: at - float64(c.Enter), Leave: at - float64(c.Leave)})
		}
	}
	box.Views = append(box.Views, beat.Views[:min(len(beat.Views), fleetapi.MaxObserved, maxOutbox-len(box.Views))]...)
}

func saneLoad(l flow.Load) flow.Load {
	l.Crowd, l.Slowness, l.BackhaulRate = within(l.Crowd, 1e4), within(l.Slowness, 1e3), within(l.BackhaulRate, 1e12)
	l.Radio, l.Backhaul, l.Price = within(l.Radio, 1), within(l.Backhaul, 1), within(l.Price, 1)
	return l
}

// within brings v into [0, most], and gives 0 for what is not a number.
func within(v, most float32) float32 {
	if v > 0 {
		return min(v, most)
	}
	return 0
}

// summarise asks the desk for a summary at every tick, since that is how it notices silence, and
// sends it if the last has been answered.
func (n *node) summarise(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	idle := make(chan int64, 1) // holds the edition of the bulletin while no summary is under way
	idle <- 0
	for sleep(ctx, summaryEvery) {
		o, s := n.office, summary{Node: n.host.Self.Name}
		o.mu.Lock()
		s.Desk = o.desk.Summary(now())
		select {
		case s.Bulletin = <-idle:
			s.Tidings, o.outbox = o.outbox, tidings{}
			sending.Go(func() { idle <- n.deliver(ctx, &s) })
		default:
		}
		o.mu.Unlock()
	}
}

// deliver sends a summary, and gives the edition of the bulletin that the node has afterwards.
func (n *node) deliver(ctx context.Context, s *summary) int64 {
	answer, err := n.send(ctx, s)
	if err != nil {
		n.metrics.summaryFailures.Inc()
		n.host.Log.Debug("summary not delivered", "error", err)
		return s.Bulletin
	}
	n.office.mu.Lock()
	defer n.office.mu.Unlock()
	n.office.desk.Ack(answer.Ack)
	n.office.answered = time.Now()
	if answer.Bulletin != nil {
		n.office.bulletin = answer.Bulletin
	}
	return answer.Edition
}

func (n *node) send(ctx context.Context, s *summary) (answer receipt, err error) {
	if t := n.leading(); t != nil {
		return t.summary(s), nil
	}
	ctx, leader, stop, err := n.towardLeader(ctx)
	if err != nil {
		return answer, err
	}
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, summaryWait)
	defer cancel()
	body, err := wire.CBOR.Marshal(s)
	if err != nil {
		return answer, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, leader+pathSummary, bytes.NewReader(body))
	if err != nil {
		return answer, err
	}
	response, err := n.host.PeerHTTP.Do(request)
	if err != nil {
		return answer, err
	}
	err = wire.CBOR.Decode(response, maxSummaryBytes, &answer)
	return answer, err
}

func (n *node) takeSummary(_ *http.Request, s summary) (receipt, error) {
	t := n.leading()
	if t == nil {
		return receipt{}, errNoLeader
	}
	return t.summary(&s), nil
}
