// Package serve makes an access point's decisions about viewers: which requests to admit, and how
// to share the radio and the backhaul among them, staging and filling.
//
// A Scheduler has no I/O and no clock. Its caller reports each event, then calls Step and carries
// out the Grants. It is not safe for concurrent use.
package serve

import (
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/demand"
	"velmora.example/roadside.git/internal/model/flow"
)

// Config gives an access point's links, in bytes a second and seconds.
type Config struct {
	// LinkRate is a first guess at what one tablet gets, which measuring replaces. RadioRate is for all
	// together, and says only how many the radio can serve at once.
	RadioRate, LinkRate float64
	// MeasuresStreams makes that a first guess too. A simulated radio is just what it is said to be.
	MeasuresStreams       bool
	BackhaulRate          float64
	RadioRTT, BackhaulRTT float64
	// KeepsPulls lets a pull outlive its last request for a while. Simulated ones keep to their times, and are seldom asked for twice.
	KeepsPulls bool
	// SpareRoom is the disk space for pulled chunks, in bytes.
	SpareRoom int64
	// FairAirtime gives every tablet that waits the same time, as an ordinary radio does. It is for comparing.
	FairAirtime bool
}

// A Ticket is the caller's name for one request.
type Ticket uint64

// FillClass says what kind of placed copies wait for the backhaul.
type FillClass uint8

// The classes of filling.
const (
	NoFill FillClass = iota
	BulkFill
	UrgentFill
)

// A Send lets a request use the radio. It goes as fast as its link carries, and sends that run
// together have equal time. Rate is what it is expected to get.
type Send struct {
	Ticket Ticket
	Rate   float64
}

// A Pull lets a chunk use the backhaul at a rate. The first grant starts it.
type Pull struct {
	Chunk chunk.ID
	Rate  float64
	// Slack is the seconds that it may lose in finding a source, and yet be on time.
	Slack float64
	// Passes says to hold it in memory alone. It will be evicted to keep those within chunk.PassingBytes.
	Passes bool
}

// A Withdrawal ends an admitted request that can no longer be served in time.
type Withdrawal struct {
	Ticket  Ticket
	Verdict bidding.Verdict
}

// Grants says what to do until the next Step. A transfer that is not listed pauses.
type Grants struct {
	Sends    []Send
	Pulls    []Pull
	FillRate float64

	// The rest is reported once: requests to refuse, started pulls to abort, spare chunks to delete.
	Withdrawn []Withdrawal
	Abandoned []chunk.ID
	Evicted   []chunk.ID

	// Wake is the latest time for the next Step. It may be +Inf.
	Wake float64
}

// Bounds on the queues, and so on memory.
const (
	mostJobs   = 256
	mostPulls  = 256
	mostGuests = 2048
)

// guard is the slack, in seconds, below which a transfer goes by deadline and no longer by worth.
const guard = 0.5

// Scheduler is one access point's queues.
type Scheduler struct {
	cfg   Config
	jobs  []*job  // by deadline
	pulls []*pull // by deadline
	idle  []*job  // for reuse
	// leftover has the idle requests.
	leftover []*job

	guests  map[bidding.Tablet]*guest
	sweepAt float64
	pattern pattern
	supply  supply
	// streams is how many tablets the radio can serve at their links' full rates. Each job that is
	// sending has timeShare of a stream.
	streams, timeShare float64
	streamGauge        streamGauge
	sending            []*job

	fill     FillClass
	floor    floor
	link     link
	spare    chunk.LRU
	prefetch []demand.Prefetch // yet to be pulled
	hot      []chunk.TrackID   // that are prefetched
	reuse    func(chunk.ID) float64
	meter    meter

	passing  []passingChunk // the oldest first
	relayers relayers
	disk     slowDisk

	out, next Grants
}

// New returns a scheduler with nothing queued and no spare chunks.
func New(cfg Config) *Scheduler {
	cfg.LinkRate = min(cfg.LinkRate, cfg.RadioRate)
	return &Scheduler{
		cfg: cfg, guests: map[bidding.Tablet]*guest{}, pattern: newPattern(cfg.LinkRate), streams: cfg.RadioRate / cfg.LinkRate, timeShare: 1,
		meter: newMeter(), streamGauge: streamGauge{estimate: cfg.RadioRate / cfg.LinkRate},
	}
}

// Look answers a tablet's Look. placed is what the access point may offer of the track.
func (s *Scheduler) Look(now float64, tablet bidding.Tablet, l bidding.Look, placed chunk.Set) bidding.Offer {
	s.meter.hear(now, l)
	s.meter.crowd.HearAs(now, tablet, float64(min(max(l.Seats, 1), bidding.MostSeats)))
	s.unstage(tablet, l.Track)
	g := s.guest(now, tablet)
	if l.Stay > 0 && finite(l.Stay) {
		g.arrive(now, tablet, float64(l.Stay))
	}
	s.estimate(now, g)
	return bidding.Offer{Placed: placed, Spare: s.spare.Of(l.Track), Load: s.Load(now), Rate: float32(g.sure)}
}

// Ask admits or refuses a request for a chunk of the given size. placed says whether the access
// point may serve a placed copy. The caller ends an admitted request with Finish.
func (s *Scheduler) Ask(now float64, ticket Ticket, tablet bidding.Tablet, r bidding.Request, size int64, placed bool) bidding.Verdict {
	if r.From < 0 || r.From >= size || !finite(r.Within) || !finite(r.Stay) || !finite(r.Worth) {
		return bidding.Malformed
	}
	if r.Idle {
		return s.askIdle(now, ticket, tablet, r, size, placed)
	}
	s.meter.crowd.Hear(now, tablet)
	held := placed || s.spare.Touch(r.Chunk)
	if !held && !r.Relay {
		return bidding.NotHeld
	}
	loser, hasPlace := s.findPlace(r, held)
	if !hasPlace {
		return bidding.Outbid
	}
	g := s.guest(now, tablet)
	g.leave = now + float64(r.Stay)
	if g.jobs >= bidding.MostRequests {
		return bidding.OverQuota
	}
	j := s.newJob(job{
		ticket: ticket, guest: g, chunk: r.Chunk, size: float64(size), left: float64(size - r.From),
		deadline: now + float64(r.Within) - s.cfg.RadioRTT, leave: now + float64(r.Stay), worth: clampWorth(r.Worth), passed: !placed,
		prefetched: held && slices.Contains(s.hot, r.Chunk.Track),
	})
	queued := len(s.jobs)
	verdict := s.admit(now, j, held, r.Opening)
	if verdict == bidding.RadioBusy && len(s.jobs) == 1 && s.doubtRefusal(now, g) {
		verdict = s.admit(now, j, held, r.Opening)
	}
	if verdict != bidding.Admitted {
		s.dropJob(j)
	} else if loser != nil && len(s.jobs) == queued { // Admitting it has freed no other place.
		s.withdraw(loser, bidding.Outbid)
	}
	return verdict
}

// Sent reports that more of a request's bytes have gone out.
func (s *Scheduler) Sent(ticket Ticket, bytes float64) {
	if j := s.job(ticket); j != nil {
		j.left = max(j.left-bytes, 0)
	}
}

// Finish ends a request, whether it was served, cancelled or cut off.
func (s *Scheduler) Finish(ticket Ticket) {
	s.next.Withdrawn = slices.DeleteFunc(s.next.Withdrawn, func(w Withdrawal) bool { return w.Ticket == ticket })
	s.finishLeftover(ticket)
	if j := s.job(ticket); j != nil {
		s.dropJob(j)
	}
}

// Leave reports that a tablet went out of range at a time, which may be some seconds ago.
func (s *Scheduler) Leave(at float64, tablet bidding.Tablet) { s.meter.crowd.Leave(at, tablet) }

// SetFill says what kind of filling waits for the backhaul.
func (s *Scheduler) SetFill(class FillClass) { s.fill = class }

// Load gives the access point's recent load, for its reports to the origin.
func (s *Scheduler) Load(now float64) flow.Load {
	s.meter.advance(now)
	l := s.meter.load
	l.RadioTaken, l.BackhaulTaken = s.meter.radios.taken(), s.meter.backhauls.taken()
	l.Crowd = float32(s.meter.crowd.Mean(now))
	l.Stay = float32(s.meter.crowd.Stay())
	s.meter.slowdown.report(now, &l)
	l.BackhaulRate = float32(s.cfg.BackhaulRate)
	l.RadioRate = float32(s.pattern.overall.value * s.streams)
	l.LinkRate = float32(s.pattern.linkRate())
	return l
}

// Step shares out the links. The result is valid until the next Step.
func (s *Scheduler) Step(now float64) *Grants {
	s.meter.advance(now)
	s.disk.advance(now)
	s.next.Wake = math.Inf(1)
	s.withdrawLate(now)
	s.withdrawUnpullable(now)
	s.meter.radios.clear()
	s.meter.backhauls.clear()
	s.countBidders()
	s.restLeftover()
	s.grantBackhaul(now)
	s.grantRadio(now)
	s.grantLeftover(now)
	if s.cfg.MeasuresStreams {
		s.countSends(now)
	}
	s.evict()
	s.forgetGuests(now)

	s.out, s.next = s.next, Grants{
		Sends: s.out.Sends[:0], Pulls: s.out.Pulls[:0],
		Withdrawn: s.out.Withdrawn[:0], Abandoned: s.out.Abandoned[:0], Evicted: s.out.Evicted[:0],
	}
	return &s.out
}

// wakeBy asks for another Step by the given time.
func (s *Scheduler) wakeBy(now, at float64) {
	const soonest = 0.02
	s.next.Wake = min(s.next.Wake, max(at, now+soonest))
}

func finite(v float32) bool { return !math.IsNaN(float64(v)) && !math.IsInf(float64(v), 0) }

func clampWorth(w float32) float64 { return float64(max(w, 1e-6)) }
