package member

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/keep/origin/member/admit"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

// selfRecord is what a member knows of itself, on disk and in this process, and what it reports of that to its peers.
type selfRecord struct {
	disk      *diskcall.Timer
	folder    folder
	group     peer.Group
	live      *atomic.Pointer[running]
	log       *slog.Logger
	roll      *roll
	times     *clockWatch
	trustDisk bool
	trustWord string
	diskWatch *diskWatch

	// Only Run uses these.
	trustTaken, trustIgnored bool

	// saving orders the changes of state, so that reports never wait for the disk.
	saving sync.Mutex
	mu     sync.Mutex
	state  state // as on disk, but for Seen, which may be ahead
	status status
	// trustedFrom is when TrustDisk takes effect, or zero if it does not hold.
	trustedFrom time.Time
}

// status is what a member knows of itself in this process only.
type status struct {
	suspect, damaged bool
	running, quorum  bool
	links            admit.Links
	// unread is set if the disk only gave an error, when it was found damaged.
	unread bool
	// apartFrom is the one other node that answered the last survey, if a pair keeps the two from working together.
	apartFrom string
	// confirmed is when the next check is due, or zero if the database failed the last. doubt is why the node waits for that.
	confirmed time.Time
	doubt     string
	problem   string
	full      error
}

// saved gives the state, whose Seen the caller must not use.
func (own *selfRecord) saved() state {
	own.mu.Lock()
	defer own.mu.Unlock()
	return own.state
}

// save changes the state on disk, and only then in reports.
func (own *selfRecord) save(change func(*state)) error {
	own.saving.Lock()
	defer own.saving.Unlock()
	defer own.disk.Begin()()
	own.mu.Lock()
	next := own.state
	next.Seen = maps.Clone(next.Seen)
	own.mu.Unlock()
	before := next.Founding
	change(&next)
	refounded := !next.Founding.Same(before)
	if refounded {
		next.Seen = map[string]uint64{}
	}
	if err := own.folder.save(next); err != nil {
		return err
	}
	own.mu.Lock()
	defer own.mu.Unlock()
	if !refounded {
		next.Seen = own.state.Seen
	}
	own.state = next
	return nil
}

func (own *selfRecord) report() admit.Report {
	restored := own.folder.restored()
	own.mu.Lock()
	defer own.mu.Unlock()
	r := admit.Report{
		Name: own.state.Name, Nodes: own.state.Nodes, Phase: own.state.Phase, Founding: own.state.Founding,
		Mark: own.state.Mark, Seen: maps.Clone(own.state.Seen),
		Suspect: own.status.suspect, Restored: restored, Trusted: !own.trustedFrom.IsZero() && time.Now().After(own.trustedFrom),
		Running: own.status.running, Quorum: own.status.quorum, Links: own.status.links, Hears: own.roll.present(),
	}
	own.times.describe(&r)
	if live := own.live.Load(); live != nil {
		r.Committed = live.lastCommitted()
	}
	if own.status.damaged {
		r.Phase = admit.Rejoining
	}
	return r
}

// reportFor gives the report in answer to another node's.
func (own *selfRecord) reportFor(other admit.Report) admit.Report {
	report, live := own.report(), own.live.Load()
	report.Disowns = live != nil && live.leadsWithout(other.Committed)
	return report
}

func (own *selfRecord) witness(r admit.Report) {
	own.mu.Lock()
	defer own.mu.Unlock()
	if slices.Equal(r.Nodes, own.state.Nodes) && r.Founding.Same(own.state.Founding) {
		own.state.Seen[r.Name] = max(own.state.Seen[r.Name], r.Mark)
	}
}

func (own *selfRecord) problem() string {
	if own.diskWatch.diskHangs() { // Whoever would note any other problem is waiting for it.
		return errDiskHangs.Error()
	}
	own.mu.Lock()
	defer own.mu.Unlock()
	return cmp.Or(own.status.problem, own.status.doubt)
}

func (own *selfRecord) isConfirmed() bool {
	own.mu.Lock()
	defer own.mu.Unlock()
	return time.Since(own.status.confirmed) < confirmedFor && own.status.links.Stage != admit.Leaving
}

func (own *selfRecord) isUnread() bool {
	own.mu.Lock()
	defer own.mu.Unlock()
	return own.status.damaged && own.status.unread
}

func (own *selfRecord) full() error {
	own.mu.Lock()
	defer own.mu.Unlock()
	return own.status.full
}

func (own *selfRecord) links() admit.Links {
	own.mu.Lock()
	defer own.mu.Unlock()
	return own.status.links
}

// keptApart reports whether a pair may be why this node has no majority.
func (own *selfRecord) keptApart() bool {
	own.mu.Lock()
	defer own.mu.Unlock()
	return !own.status.quorum && (own.status.links.Stage == admit.Sealed || own.status.apartFrom != "")
}

// beside names the node that is left, unless it is a partner.
func (own *selfRecord) beside() string {
	own.mu.Lock()
	defer own.mu.Unlock()
	for _, node := range own.group.Others() {
		if own.status.links.ShutsOut(node.Name) {
			return node.Name
		}
	}
	return own.status.apartFrom
}

func (own *selfRecord) setProblem(problem string) { own.announce(&own.status.problem, problem) }

func (own *selfRecord) setDoubt(doubt string) { own.announce(&own.status.doubt, doubt) }

// announce sets one of the status's reasons, and logs it if it is new.
func (own *selfRecord) announce(reason *string, text string) {
	own.mu.Lock()
	changed := *reason != text
	*reason = text
	own.mu.Unlock()
	switch {
	case changed && strings.HasPrefix(text, "stopped"):
		own.log.Error(text)
	case changed && text != "":
		own.log.Info(text)
	}
}

func (own *selfRecord) setStatus(change func(*status)) {
	own.mu.Lock()
	defer own.mu.Unlock()
	change(&own.status)
}

func (own *selfRecord) beginRun(links admit.Links, change func(*state)) error {
	err := own.save(change)
	if err != nil {
		return err
	}
	own.setStatus(func(s *status) { *s = status{running: true, links: links, problem: s.problem} })
	return nil
}

func (own *selfRecord) endRun() {
	own.setStatus(func(s *status) { *s = status{problem: "starting"} })
}
