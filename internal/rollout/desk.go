package rollout

import (
	"bytes"
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/history"
)

const (
	// SummarySeconds is the longest that a desk may go without sending its Summary.
	SummarySeconds = 0.25
	// SilentSeconds is how long an access point must be silent to be declared down.
	SilentSeconds = 3.5 * duty.HeartbeatSeconds
	// progressSeconds is how often a desk forwards an access point's mere progress.
	progressSeconds = 10
	// pausedSeconds is a gap between summaries which shows that the desk itself was not running.
	pausedSeconds = 1.5
	// lagSeconds is how long a desk may lack the leader's state. Loading the largest placement takes a few.
	lagSeconds = 20
)

// Summary tells the leader what has changed at a desk since the version that it acknowledged.
type Summary struct {
	Desk     uint64 `cbor:"1,keyasint"`
	From, To uint64
	Changes  []Change `cbor:"2,keyasint,omitempty"`
	// Lags says that it can't give its access points the leader's latest orders yet.
	Lags bool `cbor:"3,keyasint,omitempty"`
	// Deaf says that its node has just turned many hosts away, or hears many of its access points late.
	Deaf bool `cbor:"8,keyasint,omitempty"`
	// TurnedAway lists the hosts that it has just turned away, if they are few.
	TurnedAway []string `cbor:"9,keyasint,omitempty"`
	// Hosts says where the access points that are new to it call from.
	Hosts map[int32]string `cbor:"10,keyasint,omitempty"`
	// HungUp lists those of the Changes that went silent after their connections had closed. They may have moved to another node.
	HungUp []int32 `cbor:"11,keyasint,omitempty"`
}

// Change is an access point's latest report, or none if it has gone silent.
type Change struct {
	_      struct{} `cbor:",toarray"`
	AP     int32
	Report *duty.Report
}

// Ack answers a Summary.
type Ack struct {
	// Have is the desk's version that the leader has. It is 0 from a new leader, which gets it all.
	Have uint64 `cbor:"1,keyasint"`
	// Ask lists, in rising order, the stragglers that are to say what they have verified.
	Ask []int32 `cbor:"2,keyasint,omitempty"`
	// Seq is that of the leader's state.
	Seq duty.Seq `cbor:"3,keyasint"`
}

// Desk looks after the access points that are connected to one origin node. It is not safe for
// concurrent use. The caller's duties:
//   - Call Set with each committed state, and then send each access point its Order.
//   - Call SetLosses before the first Order, and whenever those may have changed.
//   - Call Report and CallsFrom with each report, and then send that access point its Order.
//   - Send the leader a Summary every SummarySeconds, and pass its answer to Ack. Call Summary that
//     often even when there is no leader, or while an earlier one waits for its answer.
//   - Call TurnedAway, and Full if need be, before each Summary.
//   - Turn access points away while it is Outdated, so that they go to another node.
//
// Only silence makes an access point down. A closed connection, told to HungUp, can at most put that off.
type Desk struct {
	id       uint64
	history  history.Sink
	snapshot *Snapshot
	patcher  Patcher
	rows     []row // by access point

	version, acked uint64
	ask            []int32
	lastSummary    float64
	// leaderSeq is the last Ack's, and currentAt when the desk last had that state.
	leaderSeq duty.Seq
	currentAt float64
	hearing   hearing
	losses    Losses
}

type row struct {
	// report is nil while the access point is silent, and forwarded is the one that the leader gets.
	report, forwarded *duty.Report
	heard, changed    float64
	version           uint64
	// host is where it has called from since the desk's version hostSince. It is empty while it is silent.
	host      string
	hostSince uint64
	// hungUp says that its connection has closed since its last report.
	hungUp bool
}

// NewDesk returns a desk. Its id must be new for each start of each node, such as a random number.
func NewDesk(id uint64, sink history.Sink) *Desk {
	return &Desk{id: id, history: sink, snapshot: &Snapshot{State: &State{}}}
}

// Set takes a committed state. One older than the last is ignored.
func (d *Desk) Set(s *Snapshot) {
	if s.State.Seq.Less(d.snapshot.State.Seq) {
		return
	}
	if s.Active != nil && (d.snapshot.Active == nil || d.snapshot.Active.Digest != s.Active.Digest) {
		recordActivation(d.history, s)
	}
	d.snapshot = s
}

func recordActivation(sink history.Sink, s *Snapshot, down ...int32) {
	sink.Record(history.Event{Kind: history.Activated, Number: s.Active.Number, Digest: history.Short(s.Active.Digest), Down: down})
}

// Snapshot gives the state that orders are made from.
func (d *Desk) Snapshot() *Snapshot { return d.snapshot }

// Report takes a report. The index must come from the access point's credential.
func (d *Desk) Report(now float64, ap int32, report duty.Report) {
	if short := int(ap) + 1 - len(d.rows); short > 0 {
		d.rows = append(d.rows, make([]row, short)...)
	}
	r := &d.rows[ap]
	if r.report != nil {
		d.hearing.note(now - r.heard)
	}
	r.heard, r.hungUp = now, false
	if r.report == nil || !sameState(r.report, &report) || !sameProgress(r.report, &report) {
		r.report = new(report)
	}
	if r.forwarded == nil || !sameState(r.forwarded, r.report) || now-r.changed >= progressSeconds && !sameProgress(r.forwarded, r.report) {
		d.forward(now, r)
	}
}

func sameState(a, b *duty.Report) bool {
	return a.Incarnation == b.Incarnation && a.Seq == b.Seq && a.Serving == b.Serving && a.Capacity == b.Capacity &&
		a.Active == b.Active && a.Pending == b.Pending && bytes.Equal(a.Verified, b.Verified) && a.Behind == b.Behind && a.Denied == b.Denied &&
		a.DiskFails == b.DiskFails && a.Cramped == b.Cramped && bytes.Equal(a.Found, b.Found) &&
		a.Losses == b.Losses && slices.Equal(a.Kept, b.Kept) && a.Inventory == b.Inventory && slices.Equal(a.Copies, b.Copies) &&
		a.TakesPatches == b.TakesPatches && (a.ActiveMissing == 0) == (b.ActiveMissing == 0) && (a.PendingMissing == 0) == (b.PendingMissing == 0)
}

func sameProgress(a, b *duty.Report) bool {
	return a.ActiveMissing == b.ActiveMissing && a.PendingMissing == b.PendingMissing && a.Filled == b.Filled &&
		sameRate(a.Idle, b.Idle) && sameRate(a.Rate, b.Rate)
}

// sameRate allows for the scatter of a measurement, so that a steady fleet sends the leader nothing.
func sameRate(a, b int64) bool { return max(a, b) <= min(a, b)+min(a, b)/8 }

func (d *Desk) forward(now float64, r *row) {
	d.version++
	r.forwarded, r.changed, r.version = r.report, now, d.version
}

// Due reports whether an access point's last report shows that it needs an Order.
func (d *Desk) Due(ap int32) bool {
	if int(ap) >= len(d.rows) || d.rows[ap].report == nil {
		return false
	}
	has, seq := d.rows[ap].report, d.snapshot.State.Seq
	_, pageIsNews := d.lostPage(has.Inventory)
	hasNews := d.Asked(ap) != (len(has.Verified) > 0) || pageIsNews || d.losses.newsByID(has) != nil
	return has.Seq.Less(seq) || has.Seq == seq && hasNews
}

// Order gives an access point's order, if one is due.
func (d *Desk) Order(ap int32) (duty.Order, bool) {
	if build, due := d.Draft(ap); due {
		return build(), true
	}
	return duty.Order{}, false
}

// Draft is Order with the work left to a function, which may run beside other calls to the desk.
func (d *Desk) Draft(ap int32) (func() duty.Order, bool) {
	if !d.Due(ap) {
		return nil, false
	}
	snapshot, has, ask := d.snapshot, d.rows[ap].report, d.Asked(ap)
	page, _ := d.lostPage(has.Inventory)
	losses := d.losses.newsByID(has)
	return func() duty.Order {
		o := d.patcher.Order(snapshot, ap, has, (*Layout).Feeds)
		o.Ask, o.Lost, o.Losses = ask, page, losses
		if ask && snapshot.searches() {
			o.Search = snapshot.Pending.search()
		}
		return o
	}, true
}

// Asked reports whether the leader wants to know what an access point has verified.
func (d *Desk) Asked(ap int32) bool {
	_, found := slices.BinarySearch(d.ask, ap)
	return found
}

// CallsFrom takes the host from which an access point's last Report came.
func (d *Desk) CallsFrom(ap int32, host string) {
	r := &d.rows[ap]
	if r.host != host {
		d.version++
		r.host, r.hostSince = host, d.version
	}
}

// HungUp says that an access point's connection has closed.
func (d *Desk) HungUp(ap int32) {
	if int(ap) < len(d.rows) && d.rows[ap].report != nil {
		d.rows[ap].hungUp = true
	}
}

// TurnedAway takes the hosts from which the node may just have turned an access point away, for lack of room or time, or since it is behind.
func (d *Desk) TurnedAway(now float64, hosts []string) { d.hearing.turnAway(now, hosts) }

// Full says that the node has just had no room for anybody, so not for an access point at a new address either.
func (d *Desk) Full(now float64) { d.hearing.failedAt = now }

// Summary finds the access points that have gone silent, and gives the message for the leader.
func (d *Desk) Summary(now float64) Summary {
	// The silence of others proves nothing while this node was paused, or its clock stepped.
	gap := now - d.lastSummary
	paused := gap > pausedSeconds || gap < 0
	d.lastSummary = now
	s := Summary{Desk: d.id, From: d.acked, Lags: d.lags(), Hosts: map[int32]string{}}
	if paused || !s.Lags {
		d.currentAt = now
	}
	holds := 0
	for ap := range d.rows {
		r := &d.rows[ap]
		if paused {
			r.heard, r.changed = now, min(r.changed, now)
		} else if r.report != nil && now-r.heard >= SilentSeconds {
			r.report, r.host = nil, ""
			d.forward(now, r)
		}
		if r.version > d.acked && (r.forwarded != nil || d.acked > 0) {
			s.Changes = append(s.Changes, Change{AP: int32(ap), Report: r.forwarded})
			if r.forwarded == nil && r.hungUp {
				s.HungUp = append(s.HungUp, int32(ap))
			}
		}
		if r.host != "" && r.hostSince > d.acked {
			s.Hosts[int32(ap)] = r.host
		}
		holds += count(r.report != nil)
	}
	s.Deaf = d.hearing.deaf(now, holds)
	if !s.Deaf {
		s.TurnedAway = d.hearing.justTurnedAway(now)
	}
	s.To = d.version
	return s
}

// Ack takes the leader's answer.
func (d *Desk) Ack(a Ack) {
	d.acked = min(a.Have, d.version)
	d.ask, d.leaderSeq = a.Ask, a.Seq
}

func (d *Desk) lags() bool { return d.snapshot.State.Seq.Less(d.leaderSeq) }

// Outdated reports whether the desk has lacked the leader's state for so long that its access points would be given up.
func (d *Desk) Outdated() bool { return d.lags() && d.lastSummary-d.currentAt >= lagSeconds }
