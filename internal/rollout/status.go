package rollout

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/plan"
)

// shownStragglers is the most that Status lists.
const shownStragglers = 20

// Status is what the leader is doing, as of its last Step. The placements are in its Snapshot.
type Status struct {
	// Settled is true when there is nothing to plan or roll out, and every access point that takes orders
	// serves the active placement. The bulk of a repair may be waiting out its grace period.
	Settled  bool
	Planning bool
	// Problem says why the leader cannot do what it should, if it cannot.
	Problem string
	// Switched counts the access points that are up and serve the active placement.
	Switched int
	// Frozen lists those that are up and take no orders. Retiring lists the retired ones that are not known
	// to be down, and have copies that are yet to be replaced.
	Frozen, Retiring []int32
	// DiskFails lists those that are up and say so of their disks.
	DiskFails []int32
	// Flapping lists those that keep dropping out and coming back.
	Flapping []int32
	// Missing lists the tracks with chunks that the origin could not give. The caller must not change it.
	Missing []chunk.TrackID
	// Release is nil with no plan under way, Rollout with no pending placement, and Repair with no copies lost.
	Release *Release
	Rollout *Rollout
	Repair  *Repair
}

// Release is the progress of a plan, from its first placement to its last. It lasts through any repairs in between.
type Release struct {
	Basis Basis
	// Link is the one that is pending or comes next, from 1, of about Links.
	Link, Links int
	SecondsLeft float64
	// Deadline is when it is to have ended, or 0.
	Deadline float64
}

// Rollout is the progress of the pending placement.
type Rollout struct {
	Ready, Required int
	BytesLeft       int64
	// SecondsLeft estimates the time to the end of the chain.
	SecondsLeft float64
	// Deadline is when the chain is to have ended, or 0.
	Deadline float64
	// WaitingFor lists the access points with the most time left. It leaves out those that have only to answer.
	WaitingFor []Straggler
}

// Straggler is an access point that holds a rollout up.
type Straggler struct {
	AP int32
	// Reason is "filling", "stuck" or "down". One that refills a wiped disk counts as down.
	Reason      string
	BytesLeft   int64
	SecondsLeft float64
}

// Repair is the state of the copies that went with unusable access points.
type Repair struct {
	// Stage is "approaches", "early", "grace", "bulk", "shortfall", "missing", "exempt" or "done".
	Stage            string
	Since            float64
	LostAPs          int
	GraceSecondsLeft float64
	// ShortfallBytes is what the remaining disks have no room for. In any other stage than "shortfall" it is not known.
	ShortfallBytes int64
	// Exempt is known once the bulk has ended.
	Exempt Excused
}

// Excused is the copies that are short of their targets, and that only exempt access points could take.
type Excused struct {
	Copies, Bytes int64
	// APs lists the exempt that are in use, if any copy is missing. The caller must not change it.
	APs []int32
}

// excusedCopies gives what is missing beyond the shortfall, which leaves those out.
func excusedCopies(fleet plan.Fleet, exempt []int32, short plan.Shortfall) Excused {
	if len(exempt) == 0 {
		return Excused{}
	}
	takesNone := downOrUnused(fleet.Active, fleet.Down)
	all := plan.Short(fleet.Active, takesNone)
	if all.Copies <= short.Copies {
		return Excused{}
	}
	couldTake := slices.DeleteFunc(slices.Clone(exempt), func(ap int32) bool { return takesNone[ap] })
	return Excused{Copies: all.Copies - short.Copies, Bytes: all.Bytes - short.Bytes, APs: couldTake}
}

// Copy gives a leader that stays as this one is now, and may be read while this one goes on. Call only
// Status, Damage, Snapshot, and the methods that describe one access point.
func (l *Leader) Copy() *Leader {
	c := *l
	c.members.all = slices.Clone(l.members.all)
	c.join()
	return &c
}

// Member gives the leader's view of an access point.
func (k *knowledge) Member(ap int32) Member {
	if int(ap) >= len(k.members.all) {
		return Member{Health: Down}
	}
	return k.members.all[ap].Member
}

// Holds reports whether an access point can be taken to have the share that the active placement
// requires of it. One that is down, or is refilling a wiped disk, can't.
func (k *knowledge) Holds(ap int32) bool { return !k.Member(ap).IsDown() && k.sound(ap) }

// lostBefore counts the access points that the last leader had as down, and whose copies plans still count on.
func (k *knowledge) lostBefore() (n int) {
	for ap := range int32(k.registered) {
		n += count(k.wasLostBefore(ap))
	}
	return n
}

func (k *knowledge) wasLostBefore(ap int32) bool {
	m := &k.members.all[ap]
	return m.WasDown && !m.retired && m.counted.out == 0 && k.snapshot.Active.uses(ap)
}

// Status describes what the leader is doing.
func (l *Leader) Status(now float64) Status {
	s := Status{Planning: l.job != nil || l.aside.running(), Repair: l.repairStatus(now), Missing: l.agenda.missing.tracks}
	heard := true
	for i := range l.members.all[:l.registered] {
		ap, m := int32(i), &l.members.all[i]
		letGo := m.retired || l.snapshot.Active != nil && !l.snapshot.Active.Requires(ap)
		heard = heard && (m.Health != Unheard || m.awaited || letGo)
		if m.frozen && !m.retired {
			s.Frozen = append(s.Frozen, ap)
		}
		if m.answers() && !m.retired && m.flaps.flapping(now) {
			s.Flapping = append(s.Flapping, ap)
		}
		if m.Health == Up && !m.retired && m.Report.DiskFails {
			s.DiskFails = append(s.DiskFails, ap)
		}
		if m.Health != Down && l.draining(ap) && (l.agenda.repaired < stages[ReasonBulk] || l.agenda.short.Copies > 0) {
			s.Retiring = append(s.Retiring, ap)
		}
		s.Switched += count(m.Health == Up && !m.retired && (l.snapshot.Active == nil || m.Report.Serving == l.snapshot.Active.Number))
	}
	s.Release = l.step.releaseStatus(now)
	if l.snapshot.Pending != nil {
		s.Rollout = l.step.rolloutStatus(now, s.Release)
	}
	switch {
	case l.census.suspect:
		s.Problem = "most access points are out of reach, so the leader suspects itself and plans nothing"
	case l.problem != nil:
		s.Problem = l.problem.Error()
	case s.Rollout != nil && len(l.step.progress(now).stuck)*2 > s.Rollout.Required:
		s.Problem = "most access points make no progress"
	}
	busy := s.Planning || l.next != nil || l.committing != nil || l.snapshot.Pending != nil || !l.inEra() || l.agenda.planWanted(now) || l.detailsWait()
	repaired := s.Repair == nil || slices.Contains([]string{"grace", "shortfall", "missing", "exempt", "done"}, s.Repair.Stage)
	checked := s.Repair == nil || !l.agenda.checksInherited()
	switched := s.Switched+l.census.frozen == l.census.up
	s.Settled = !busy && l.purges.named == 0 && !l.census.stale && repaired && checked && heard && switched && l.census.lost+l.census.back == 0
	return s
}

func (st *step) releaseStatus(now float64) *Release {
	pending := st.snapshot.State.Pending
	isLink := pending != nil && !pending.Reason.Repair() && pending.Reason != ReasonRestore
	beginsChain := pending != nil && st.snapshot.Pending.Table.InChain()
	if !isLink && !beginsChain && !st.snapshot.underWay() {
		return nil
	}
	entry := cmp.Or(pending, st.snapshot.State.Active)
	r := &Release{Basis: entry.Basis, Link: entry.Link + 1}
	if isLink {
		r.Link = max(entry.Link, 1)
	}
	r.Links = max(entry.Links, r.Link)
	r.SecondsLeft = st.secondsToEnd(now, entry, r.Links-r.Link+1)
	if entry.Deadline != nil {
		r.Deadline = entry.Deadline.At
		r.SecondsLeft = min(r.SecondsLeft, max(r.Deadline-now, 0))
	}
	return r
}

func (st *step) rolloutStatus(now float64, release *Release) *Rollout {
	p, entry := st.progress(now), st.snapshot.State.Pending
	r := &Rollout{Required: p.required, Ready: p.required - len(p.moving) - len(p.stuck) - len(p.down)}
	for i, aps := range [][]int32{p.moving, p.stuck, p.down} {
		for _, ap := range aps {
			s := Straggler{AP: ap, Reason: [...]string{"filling", "stuck", "down"}[i]}
			report := st.members.all[ap].Report
			if s.Reason == "filling" && !st.hasAnswered(ap) {
				r.BytesLeft += entry.Bytes / int64(p.required)
				continue
			}
			if report != nil {
				s.BytesLeft, s.SecondsLeft = report.PendingMissing, secondsLeft(report)
			}
			r.BytesLeft += s.BytesLeft
			if s.BytesLeft > 0 || s.Reason != "filling" {
				r.WaitingFor = append(r.WaitingFor, s)
			}
		}
	}
	slices.SortStableFunc(r.WaitingFor, func(a, b Straggler) int { return cmp.Compare(b.SecondsLeft, a.SecondsLeft) })
	r.WaitingFor = r.WaitingFor[:min(len(r.WaitingFor), shownStragglers)]
	if release == nil {
		r.SecondsLeft = st.secondsToEnd(now, entry, 1)
	} else {
		r.SecondsLeft, r.Deadline = release.SecondsLeft, release.Deadline
	}
	return r
}

func (l *Leader) repairStatus(now float64) *Repair {
	if l.snapshot.Active == nil {
		return nil
	}
	a, c, lostBefore := &l.agenda, &l.census, l.lostBefore()
	out := c.out + lostBefore
	if out == 0 && (!c.altered || l.snapshot.continuing() || l.agenda.stepIsNext(now)) {
		return nil
	}
	found := a.finding()
	r := &Repair{Since: l.snapshot.State.Active.LostSince, LostAPs: out, GraceSecondsLeft: l.agenda.graceLeft(now)}
	if c.suspect && r.Since == 0 {
		r.GraceSecondsLeft = 0 // It begins with the repair, and none is planned.
	}
	r.Exempt = Excused{Copies: found.ExemptCopies, Bytes: found.ExemptBytes}
	if a.repaired == plan.Bulk {
		r.Exempt.APs = a.onExempt.APs
	}
	pending := l.snapshot.State.Pending
	switch {
	case pending != nil && pending.Reason == ReasonApproaches:
		r.Stage, r.Since = "approaches", pending.LostSince
	case pending != nil && pending.Reason == ReasonBulk:
		r.Stage = "bulk"
	case pending != nil && pending.Reason == ReasonEarly, found.Stage < stages[ReasonEarly], c.lost+lostBefore > 0:
		r.Stage = "early"
	case r.GraceSecondsLeft > 0:
		r.Stage = "grace"
	case found.Stage < stages[ReasonBulk]:
		r.Stage = "bulk"
	case found.NoRoomCopies > 0 && c.back > 0: // The room was counted without those that have returned.
		r.Stage = "early"
	case found.NoRoomCopies > 0:
		r.Stage, r.ShortfallBytes = "shortfall", found.NoRoomBytes
	case found.ShortCopies > 0:
		r.Stage = "missing"
	case found.ExemptCopies > 0:
		r.Stage = "exempt"
	default:
		r.Stage = "done"
	}
	return r
}
