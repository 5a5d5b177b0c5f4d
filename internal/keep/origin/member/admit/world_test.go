package admit_test

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// This file is the model of a cluster that the search explores. Every decision in it is made by
// package admit. Raft is reduced to rounds (moves_test.go), and a log to its rank among the logs that
// there are. That keeps the states finite, however many titles, crashes and restores there have been.

const maxNodes = 5

var (
	nodeNames = [maxNodes]string{"a", "b", "c", "d", "e"}
	phases    = []admit.Phase{admit.Empty, admit.Pledged, admit.Voter, admit.Rejoining}
)

// A disk's phase is an index into phases.
const (
	empty uint8 = iota
	pledged
	voter
	rejoining
)

// earlier is the founding from before the last restore. It lived longer, so its logs and marks are higher.
const earlier = 1

// set has a bit for each node.
type set uint8

// pastLife stands for the sources of a node, once all of them have restarted.
const pastLife set = 1 << maxNodes

func one(node int) set              { return 1 << node }
func (s set) has(node int) bool     { return s&one(node) != 0 }
func (s set) size() int             { return bits.OnesCount8(uint8(s)) }
func (s set) first() int            { return bits.TrailingZeros8(uint8(s)) }
func (s set) within(other set) bool { return s&^other == 0 }

func (s set) each(yield func(int) bool) {
	for ; s != 0 && yield(s.first()); s &= s - 1 {
	}
}

func (s set) subsets(yield func(set) bool) {
	for part := s; yield(part) && part != 0; part = (part - 1) & s {
	}
}

var setNames = func() (all [pastLife][]string) {
	for s := range pastLife {
		for node := range s.each {
			all[s] = append(all[s], nodeNames[node])
		}
	}
	return all
}()

func (s set) names() []string { return setNames[s&^pastLife] }

func named(names ...string) (s set) {
	for _, name := range names {
		if name != "" {
			s |= one(slices.Index(nodeNames[:], name))
		}
	}
	return s
}

type links struct {
	sources, partner set
	stage            uint8
}

func linksOf(given admit.Links) links {
	l := links{partner: named(given.Partner), stage: uint8(given.Stage)}
	for _, source := range given.Sources {
		if source.Life == "" {
			l.sources |= named(source.Name)
		} else {
			l.sources = pastLife
		}
	}
	return l
}

func (l links) real() admit.Links {
	given := admit.Links{Stage: admit.Stage(l.stage)}
	for _, name := range l.sources.names() {
		given.Sources = append(given.Sources, admit.Source{Name: name})
	}
	if l.sources&pastLife != 0 {
		given.Sources = append(given.Sources, admit.Source{Life: "past"})
	}
	if l.partner != 0 {
		given.Partner = nodeNames[l.partner.first()]
	}
	return given
}

// What a node has decided, and not yet done.
const (
	nothing uint8 = iota
	toPledge
	toStart
	toRejoin
	toRelink
	toLeave
)

type intent struct {
	action, founding uint8
	links            links
	// abstains means that the node will start in the open ballot's term.
	abstains bool
}

type disk struct {
	phase, founding, log uint8
	// witnesses remember a higher mark than the disk has.
	witnesses         set
	restored, suspect bool
}

type memory struct {
	running, quorum, damaged, trusted bool
	links                             links
	intent                            intent
}

type node struct {
	disk
	memory
	// learner means that the node has no voter's place, and unhealed that it counts against the fault budget.
	learner, unhealed bool
}

type world struct {
	nodes [maxNodes]node
	size  uint8
	// acknowledged is the lowest log that has every acknowledged title, and founding is that log's.
	acknowledged, founding uint8
	// off has the nodes that the operator keeps stopped while --trust-disk holds.
	off set
	// titles counts the rounds, in a search that limits them, and restarts counts those likewise.
	titles, restarts uint8
	ballot           ballot
}

// restored is a cluster just after a restore or a salvage. Nothing of the one before is left but old copies of its disks.
func restored(size int) world {
	w := world{size: uint8(size)}
	w.nodes[0].restored = true
	return w
}

// serving is a cluster that has had no fault.
func serving(size int) world {
	w := restored(size)
	w.settle(w.everyone())
	return w
}

func (w *world) everyone() set { return one(int(w.size)) - 1 }
func (w *world) minority() int { return int(w.size) / 2 }

func (w *world) those(matches func(*node) bool) (s set) {
	for i := range w.everyone().each {
		if matches(&w.nodes[i]) {
			s |= one(i)
		}
	}
	return s
}

func (w *world) unhealed() set { return w.those(func(n *node) bool { return n.unhealed }) }

// complete reports whether a node's log has every acknowledged title.
func (w *world) complete(i int) bool {
	n := w.nodes[i]
	return w.acknowledged == 0 && n.founding != earlier || n.founding == w.founding && n.log >= w.acknowledged
}

const (
	markNow     = 9
	markEarlier = 100
)

// marksSeen gives what a node remembers if it has heard more from some than they have. The last is for an earlier disk.
var marksSeen = func() (all [pastLife + 1]map[string]uint64) {
	for s := range pastLife {
		all[s] = map[string]uint64{}
		for _, name := range s.names() {
			all[s][name] = markNow + 1
		}
	}
	all[pastLife] = map[string]uint64{}
	for _, name := range nodeNames {
		all[pastLife][name] = markEarlier
	}
	return all
}()

// reports has what each node would say of itself, and room for what it tells the node that asks.
type reports struct {
	own, answers [maxNodes]admit.Report
}

func (w *world) describe(all *reports) {
	for i := range w.everyone().each {
		n := w.nodes[i]
		r := admit.Report{
			Name: nodeNames[i], Phase: phases[n.phase], Founding: admit.Founding{At: int64(n.founding)},
			Mark: markNow, Seen: marksSeen[w.those(func(other *node) bool { return other.witnesses.has(i) })],
			Suspect: n.suspect, Restored: n.restored, Trusted: n.trusted, Running: n.running, Quorum: n.quorum,
			Log: admit.LogEnd{Index: uint64(n.log)}, Links: n.links.real(),
		}
		if n.founding == earlier {
			r.Mark, r.Seen = markEarlier, marksSeen[pastLife]
			r.Log.Term = markEarlier
		}
		if w.ballot.bound.has(i) {
			r.Term = ballotTerm
		}
		if n.damaged {
			r.Phase = admit.Rejoining
		}
		all.own[i] = r
	}
}

// survey is how one node's questions to the others turn out.
type survey struct {
	heard set
	// unsure means that no other node shows its majority in time, and chatty that each has heard all.
	unsure, chatty bool
	// logs means that the node asks as a stopped one, though it may think that it has a majority.
	logs bool
}

func (w *world) view(all *reports, i int, s survey) admit.View {
	v := admit.View{
		Self: &all.own[i], Heard: make([]*admit.Report, 0, w.size), Absent: (w.everyone() &^ s.heard &^ one(i)).names(),
		Gone: true, First: w.nodes[i].restored, Now: time.UnixMilli(earlier + 1),
	}
	for j := range s.heard.each {
		r := &all.answers[j]
		*r = all.own[j]
		r.Quorum = r.Quorum && !s.unsure
		if r.Quorum || v.Self.Quorum && !s.logs {
			r.Log, r.Term = admit.LogEnd{}, 0
		}
		if s.chatty {
			r.Hears = (w.everyone() &^ one(j)).names()
		}
		v.Heard = append(v.Heard, r)
	}
	return v
}

// decide gives what the daemon would do on a view.
func decide(v admit.View) intent {
	if v.Self.Running && v.Self.Phase == admit.Rejoining {
		return intent{} // A learner only waits to be promoted.
	}
	if v.Self.Running && v.RolledBack() {
		return intent{action: toLeave}
	}
	if v.Self.Running {
		return intent{action: toRelink, links: linksOf(v.Revise())}
	}
	verdict := v.Decide()
	action := [...]uint8{admit.Wait: nothing, admit.Pledge: toPledge, admit.Start: toStart, admit.Rejoin: toRejoin}[verdict.Action]
	return intent{action: action, founding: uint8(verdict.Founding.At), links: linksOf(verdict.Links), abstains: verdict.Abstain == ballotTerm}
}

// compact closes the gaps between logs. It leaves them at even ranks, so that a disk can be rolled back to between two.
func (w *world) compact() {
	ranks := uint64(1) | 1<<w.acknowledged
	for i := range w.everyone().each {
		ranks |= 1 << w.nodes[i].log
	}
	rank := func(log uint8) uint8 { return uint8(2 * bits.OnesCount64(ranks&(1<<log-1))) }
	w.acknowledged = rank(w.acknowledged)
	for i := range w.everyone().each {
		w.nodes[i].log = rank(w.nodes[i].log)
	}
}

// canonical gives one state for most of those that differ only in the nodes' names.
func (w world) canonical() world {
	w.compact()
	var keys [maxNodes][sortKeyBytes]byte
	order := []int{0, 1, 2, 3, 4}[:w.size]
	for i := range order {
		keys[i] = w.nodes[i].sortKey(w.off.has(i), w.ballot.part(i))
	}
	slices.SortStableFunc(order, func(a, b int) int { return bytes.Compare(keys[a][:], keys[b][:]) })
	rename := func(s *set) {
		renamed := *s & pastLife
		for to, from := range order {
			if s.has(from) {
				renamed |= one(to)
			}
		}
		*s = renamed
	}
	sorted := w
	for _, s := range []*set{&sorted.off, &sorted.ballot.candidate, &sorted.ballot.votes, &sorted.ballot.bound} {
		rename(s)
	}
	for to, from := range order {
		n := w.nodes[from]
		for _, s := range []*set{&n.witnesses, &n.links.sources, &n.links.partner, &n.intent.links.sources, &n.intent.links.partner} {
			rename(s)
		}
		sorted.nodes[to] = n
	}
	return sorted
}

const sortKeyBytes = 11

var flagNames = []string{"restored", "suspect", "running", "quorum", "damaged", "trusted", "learner", "unhealed"}

func (n *node) flags() (flags byte) {
	for bit, flag := range []bool{n.restored, n.suspect, n.running, n.quorum, n.damaged, n.trusted, n.learner, n.unhealed} {
		if flag {
			flags |= 1 << bit
		}
	}
	return flags
}

// sortKey has only what does not depend on names.
func (n *node) sortKey(off bool, inBallot byte) [sortKeyBytes]byte {
	witnesses := byte(n.witnesses.size())
	if off {
		witnesses += maxNodes
	}
	return [...]byte{
		n.phase, n.founding, n.log, n.flags(), witnesses, n.links.stage, byte(n.links.sources.size()),
		n.intent.action, n.intent.links.stage, byte(n.intent.links.sources.size()), inBallot,
	}
}

func (w world) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "\ttitles need log %d; off: %v\n", w.acknowledged, w.off.names())
	if b := w.ballot; b.candidate != 0 {
		fmt.Fprintf(&text, "\t%v stands, with the votes of %v; %v have its term\n", b.candidate.names(), b.votes.names(), b.bound.names())
	}
	for i := range w.everyone().each {
		n := w.nodes[i]
		fmt.Fprintf(&text, "\t%s: %q, founding %d, log %d, %v", nodeNames[i], phases[n.phase], n.founding, n.log, n.links.real())
		for bit, name := range flagNames {
			if n.flags()&(1<<bit) != 0 {
				fmt.Fprint(&text, ", ", name)
			}
		}
		fmt.Fprintf(&text, "; witnesses %v; intends %d %v\n", n.witnesses.names(), n.intent.action, n.intent.links.real())
	}
	return text.String()
}
