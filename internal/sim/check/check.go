// Package check judges the five promises from a history. It shares no decision with the code that
// it judges: it knows only the history, and what a placement's format means.
//
// It reads events once, in order of time, and keeps only what is still needed to judge later ones.
//
// # Violations
//
//   - Right bytes: a chunk served or played with another hash than was published; a chunk of another version in a playback,
//     also across a restart; a chunk in a playback that never began; a playback that begins on a replaced version.
//   - Honest offers: an offer of a chunk that the access point did not hold at any time during the request; a disk audit
//     that finds more bad copies than were damaged on purpose.
//   - One placement: an activation, or a switch or an offer under its number, before a required share was verified, or after
//     it was collected; an activation on the word of a disk that had lost copies before the placement was prepared; a share
//     reported as verified with a copy missing; an offer outside the share, or under a number that was never active;
//     deleting a copy of the placement being served; a number going back; two successors of one placement; an activation
//     that requires an access point which the leader knew to be down; a switch that takes the last live copy of a chunk which
//     its own plan places, or which a later step of the same release brings back.
//   - A prompt no: a wait of over 1 s for a request's verdict, for any word from an access point, or with no request to the
//     origin for a chunk that the player needs; over 1% of live access points' verdicts (and over ten) taking more than 100
//     ms; an admitted request still open 1 s after its deadline. Each limit is widened by the slack.
//   - Nothing lost: an acknowledged chunk that can't be read back from the origin; a repair that is called complete below
//     the targets, or below what a plan for 91% of the disks would hold, or only by exempting half of the holders, or for a
//     placement that was never prepared; 30 placements in a row, for one plan and fleet, that move copies and leave no fewer
//     missing.
//
// # Limits
//
//   - An overdue request is timed at the tablet, which gives a silent access point 1 s. So the access point's own 0.25 s is
//     not tested.
//   - A tablet of release ad3c5b3 or before doesn't record which playback it takes up after a restart. Each must match one
//     that began before, on the same version.
//   - A history has no offers of spare chunks, whose bytes are still judged, and no request that the tablet ended by leaving
//     range. An access point may start on a lower number, as after a rollback of its disk.
//   - A history that lost records to a full disk is marked with a zero byte, and refused. An end that a dead disk or a real
//     power cut took may look like a kill, and be judged.
//   - Hashes are compared by their first 64 bits.
//   - In a large city, copy counts and last copies are checked on a sample of the titles.
//   - The city simulator has no bytes, and records only activations, switches and repairs.
package check

import (
	"fmt"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// SilenceSeconds is the longest that a tablet may wait without word from an access point.
	SilenceSeconds = 1
	// DefaultSlack suits processes on one busy machine, or on machines with synchronised clocks.
	DefaultSlack = 0.25

	// newsSeconds is how much later than its effects an activation may be recorded, if the leader
	// died between committing and recording it.
	newsSeconds = 10
	// keptExamples is the most violations of one promise that a report describes.
	keptExamples = 10
)

// Promise is one of the five, from 1.
type Promise int

// The promises.
const (
	RightBytes Promise = iota + 1
	HonestOffers
	OnePlacement
	PromptNo
	NothingLost
)

func (p Promise) String() string {
	return [...]string{"right bytes", "honest offers", "one placement", "a prompt no", "nothing lost"}[p-1]
}

// Report is the judgement of a history.
type Report struct {
	Events     int        `json:"events"`
	Violations int        `json:"violations"`
	Promises   [5]Verdict `json:"promises"`
	Requests   Requests   `json:"requests"`
	// Doubtful names the files that may have lost their last records, and a violation with them.
	Doubtful []string `json:"doubtful,omitempty"`
	// Activations lists the placements that became active, in order.
	Activations []Activation `json:"-"`
}

// Verdict is the judgement of one promise.
type Verdict struct {
	Promise string `json:"promise"`
	// Checks counts what was judged. With none, the history says nothing about the promise.
	Checks     int `json:"checks"`
	Violations int `json:"violations"`
	// Examples describes the first few violations.
	Examples []string `json:"examples,omitempty"`
}

// Activation is a placement and the time at which it became active.
type Activation struct {
	At        float64
	Placement *placement.Placement
}

// Checker judges one history. It is not safe for concurrent use.
type Checker struct {
	slack  float64
	now    float64
	report Report
	// soon waits until the other processes' clocks have surely passed the event's time, and late for
	// an activation or a publication that may have been recorded after its effects.
	soon, late []deferred

	tracks   map[chunk.TrackID]*track
	titles   map[string]*title
	proposed map[history.Hash]*placement.Placement
	active   map[placement.Number]*activation
	aps      map[int32]*accessPoint
	// proposedAt has when each placement was first prepared.
	proposedAt map[history.Hash]float64
	// usedAt has when a number was first served, if that was ahead of its activation's record.
	usedAt map[placement.Number]float64
	// addresses has the first event of each playback's address. It outlasts a tablet's restart.
	addresses map[history.Hash]*history.Event
	tablets   map[uint64]*tablet
	resumed   []resumed
	verdicts  verdicts
	repair    repairRun
	// concludes has each proposal's field of that name.
	concludes map[history.Hash]history.Hash
	// replanned marks the placements beside which a new plan was prepared.
	replanned  map[placement.Number]bool
	lastCopies lastCopies
	// file is the one that the latest event came from, if any.
	file string
	// violated may be nil.
	violated func(Promise, *history.Event, string)
}

type deferred struct {
	due   float64
	judge func()
}

// New returns a checker. Slack is the most, in seconds, by which the clocks of two processes differ,
// or an event is recorded late.
func New(slack float64) *Checker {
	c := &Checker{
		slack: slack, tracks: map[chunk.TrackID]*track{}, titles: map[string]*title{}, proposed: map[history.Hash]*placement.Placement{},
		active: map[placement.Number]*activation{}, aps: map[int32]*accessPoint{}, tablets: map[uint64]*tablet{},
		proposedAt: map[history.Hash]float64{}, usedAt: map[placement.Number]float64{}, addresses: map[history.Hash]*history.Event{},
		concludes: map[history.Hash]history.Hash{}, replanned: map[placement.Number]bool{}, lastCopies: newLastCopies(),
	}
	for i := range c.report.Promises {
		c.report.Promises[i].Promise = Promise(i + 1).String()
	}
	return c
}

var judges = map[history.Kind]func(*Checker, *history.Event){
	history.Published: (*Checker).published, history.Attempted: (*Checker).attempted,
	history.Purged: (*Checker).purged, history.OriginAudited: (*Checker).originAudited,
	history.Proposed: (*Checker).propose, history.Activated: (*Checker).activated, history.Repaired: (*Checker).repaired,
	history.Booted: (*Checker).booted, history.Stored: (*Checker).stored, history.Lost: (*Checker).lost,
	history.Collected: (*Checker).collected, history.Verified: (*Checker).verified, history.Switched: (*Checker).switched,
	history.Damaged: (*Checker).damaged, history.Audited: (*Checker).audited,
	history.Began: (*Checker).began, history.Offered: (*Checker).offered, history.Served: (*Checker).served,
	history.Played: (*Checker).played, history.Refused: (*Checker).unserved, history.GaveUp: (*Checker).unserved,
	history.FellBack: (*Checker).waited, history.Addressed: (*Checker).addressed,
}

// Add takes the next event. Its only error is for an event that is malformed.
func (c *Checker) Add(e history.Event) error {
	judge := judges[e.Kind]
	switch {
	case judge == nil:
		return fmt.Errorf("unknown kind of event %.40q", e.Kind)
	case e.Kind == history.Proposed && e.Placement == nil:
		return fmt.Errorf("the %s event at %.3f has no placement", e.Kind, e.At)
	}
	c.advance(e.At)
	c.report.Events++
	e.Chunks, e.Hashes = slices.Clone(e.Chunks), slices.Clone(e.Hashes)
	judge(c, &e)
	return nil
}

// Report judges what is still open, and ends the history.
func (c *Checker) Report() Report {
	c.advance(math.Inf(1))
	c.judgeResumed()
	c.judgeVerdicts()
	return c.report
}

func (c *Checker) advance(now float64) {
	c.now = max(c.now, now)
	for _, queue := range []*[]deferred{&c.soon, &c.late} {
		for len(*queue) > 0 && (*queue)[0].due < c.now {
			judge := (*queue)[0].judge
			(*queue)[0], *queue = deferred{}, (*queue)[1:]
			judge()
		}
	}
}

// afterSlack judges once every event that may have come before e has been read.
func (c *Checker) afterSlack(e *history.Event, judge func()) {
	c.soon = append(c.soon, deferred{e.At + c.slack, judge})
}

// once judges as soon as known is true, and at the latest when the news is overdue.
func (c *Checker) once(e *history.Event, known bool, judge func()) {
	if known {
		judge()
	} else {
		c.late = append(c.late, deferred{e.At + c.slack + newsSeconds, judge})
	}
}

// expect counts a check of a promise, and a violation unless it holds.
func (c *Checker) expect(p Promise, holds bool, e *history.Event, format string, args ...any) bool {
	v := &c.report.Promises[p-1]
	if v.Checks++; holds {
		return true
	}
	c.report.Violations++
	description := fmt.Sprintf("at %.3f: ", e.At) + fmt.Sprintf(format, args...)
	if v.Violations++; len(v.Examples) < keptExamples {
		v.Examples = append(v.Examples, description)
	}
	if c.violated != nil {
		c.violated(p, e, description)
	}
	return false
}

// entry gives the value for a key, and makes it if need be.
func entry[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}
