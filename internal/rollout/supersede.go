package rollout

import (
	"cmp"
	"slices"
)

// lastAnswerSeconds is how much later than the rest an access point may answer in a step that has been superseded twice.
// More makes it likelier that another fails meanwhile, and less that a sound one is left unconfirmed until the next repair.
const lastAnswerSeconds = 1

// answerSeconds is how long an access point has to take an order and answer it: two heartbeats and a save.
const answerSeconds = 5

// outageSeconds is the longest that a step waits for an origin that gives nothing. A step whose every new chunk
// is missing looks the same, and keeps the rest of its chain waiting for that long.
const outageSeconds = 600

// manyFilling access points make a look at a step's progress too dear for every Step. No step is near its end with so many,
// unless its deadline has come, which then shows up to sweepSeconds late.
const manyFilling = 1000

// poll asks the access points that are not ready what they have verified.
type poll struct {
	// overAt is when the step was found to be over, or 0.
	overAt float64
	// askedAt is 0 until they are asked.
	askedAt float64
	asked   []int32
	// silent of those have yet to answer, and answeredAt is when that last changed.
	silent     int
	answeredAt float64
	// crowdedAt is when manyFilling were last seen, or 0.
	crowdedAt float64
}

func (p *poll) noteSilent(now float64, silent int) {
	if silent != p.silent {
		p.silent, p.answeredAt = silent, now
	}
}

// end gives the step's last progress once nobody is left to wait for or its deadline has come, and nil until then.
func (st *step) end(now float64) *progress {
	if st.justLookedAtMany(now) {
		return nil
	}
	p := st.progress(now)
	if len(p.moving) >= manyFilling {
		st.poll.crowdedAt = now
	}
	if st.waitsForPower(now, &p) || st.waitsForOrigin(now, &p) {
		return nil
	}
	if st.lastAnswerIsIn(now, &p) {
		return &p
	}
	st.noteFleetDone(now, &p)
	handingOut := now-st.members.takenAt < answerSeconds
	over := len(p.moving) == 0 || st.poll.askedAt != 0 || !handingOut && now >= st.stepDeadline(now, &p)
	if !over {
		st.poll.overAt = 0
		return nil
	}
	st.poll.overAt = cmp.Or(st.poll.overAt, now)
	if st.anyInDoubt(now, &p) {
		return nil
	}
	if st.poll.askedAt == 0 && st.snapshot.State.Pending.GivenUp.Rounds == 0 {
		st.ask(now)
	}
	if st.answersDue(now) {
		return nil
	}
	st.noteStalls(now, &p)
	return &p
}

// justLookedAtMany reports whether the step's progress can go unseen for now. A further cut ends it at once.
func (st *step) justLookedAtMany(now float64) bool {
	poll := &st.poll
	just := poll.crowdedAt != 0 && now >= poll.crowdedAt && now-poll.crowdedAt < sweepSeconds
	return just && poll.askedAt == 0 && !st.cutAgain()
}

// lastAnswerIsIn reports whether a step that has been superseded twice waits only for a few that have
// fallen silent. Each placement needs a new answer from everybody, so the longer this one waits, the likelier
// it is that the next has a further failure to wait for.
func (st *step) lastAnswerIsIn(now float64, p *progress) bool {
	if st.snapshot.State.Pending.GivenUp.Rounds < roundsBeforeConcluding {
		return false
	}
	unready := slices.Concat(p.moving, p.stuck, p.down)
	st.poll.noteSilent(now, len(unready))
	unheard := slices.ContainsFunc(unready, func(ap int32) bool { return st.members.all[ap].Health == Unheard })
	few := len(p.moving) <= st.cutSize() && p.lateAreFew()
	return few && !unheard && now-st.poll.answeredAt >= lastAnswerSeconds
}

// waitsForPower reports whether most of the first placement's access points are down, and may yet return.
// Nothing is served before it, so it is no use without them, unless others have come in their place.
func (st *step) waitsForPower(now float64, p *progress) bool {
	if st.snapshot.Active != nil || now-st.began >= st.GraceSeconds {
		return false
	}
	for i := range st.members.all[:st.registered] {
		if m := &st.members.all[i]; m.Health == Up && !m.retired && !st.snapshot.Pending.Requires(int32(i)) {
			return false
		}
	}
	away := 0
	for _, ap := range p.down {
		away += count(!st.members.all[ap].retired)
	}
	return 2*away > p.required
}

// waitsForOrigin reports whether the origin gives a plan's fleet nothing at all, and may yet recover. To go on
// would drop old copies for new ones that nobody has. The wait ends with the plan's time, or when another plan is due.
func (st *step) waitsForOrigin(now float64, p *progress) bool {
	entry := st.snapshot.State.Pending
	dropsCopies := st.snapshot.Active != nil && !entry.Reason.Repair() && entry.Reason != ReasonRestore
	outdated := !st.held && entry.Basis.Catalogue != st.catalogue
	ending := st.poll.askedAt != 0 || entry.GivenUp.Rounds > 0 || now >= min(entry.Since+outageSeconds, st.releaseDeadline())
	// A link asks again for what the last was denied, and may ask for nothing else.
	known := st.agenda.missing.barred(entry.Since) != nil
	if !dropsCopies || outdated || ending || known {
		return false
	}
	unfed := 0
	for _, ap := range p.stuck {
		m := &st.members.all[ap]
		unfed += count(m.Report != nil && !wiped(m.Report) && !m.Report.Cramped && m.Report.Filled == m.filledBefore)
	}
	return 2*unfed > p.required && 3*st.bytesLeft(p.stuck) >= entry.Bytes
}

// hasMoreToSay reports whether an access point's readiness leaves the leader in any doubt of what it holds.
func (st *step) hasMoreToSay(ap int32) bool {
	return !st.ready(ap) || st.snapshot.searches() && st.snapshot.Pending.Requires(ap)
}

func (st *step) ask(now float64) {
	poll := &st.poll
	poll.askedAt = now
	for i := range st.snapshot.Pending.Shares {
		if ap := int32(i); st.hasMoreToSay(ap) && st.members.all[ap].answers() && !st.absent(ap) {
			poll.asked = append(poll.asked, ap)
		}
	}
}

// answersDue reports whether those that were asked may yet say what they have verified. A round of a
// repair asks thousands, so they have longer while answers keep coming, as have those that flap.
func (st *step) answersDue(now float64) bool {
	s, silent, flapping := &st.poll, 0, false
	for _, ap := range s.asked {
		m := &st.members.all[ap]
		if m.answers() && st.hasMoreToSay(ap) && len(m.Report.Verified) == 0 {
			silent, flapping = silent+1, flapping || m.flaps.flapping(now)
		}
	}
	s.noteSilent(now, silent)
	return silent > 0 && (flapping || now-s.answeredAt < answerSeconds) && now-s.askedAt < patienceSeconds
}
