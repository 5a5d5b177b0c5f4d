package rollout

import (
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
)

// stuckSeconds is how long an access point may show no progress. That is a few of its desk's reports of it.
const stuckSeconds = 45

// progress sorts the access points that the pending placement requires.
type progress struct {
	required int
	// Those that are not ready are moving, stuck or absent.
	moving, stuck, down []int32
}

// late gives the share of the required access points that still fill.
func (p *progress) late() float64 { return float64(len(p.moving)) / float64(max(p.required, 1)) }

// lateAreFew reports whether those are a minority. More are the fleet's pace, and no exception to it.
func (p *progress) lateAreFew() bool { return 2*len(p.moving) <= p.required }

// absent reports whether an access point is down, or as good as down: it takes no orders, or has lost much of its share.
func (k *knowledge) absent(ap int32) bool {
	m := &k.members.all[ap]
	return m.Health == Down || m.frozen || m.Health == Up && wiped(m.Report) && !k.usable(ap)
}

// stuckAfter gives how long an access point may show no progress. Only whole chunks show, and a slow
// backhaul brings a few side by side.
func (st *step) stuckAfter(r *duty.Report) float64 {
	const chunks, most = 4, 300
	if r == nil || r.Idle <= 0 {
		return stuckSeconds
	}
	return min(max(chunks*float64(st.snapshot.Pending.chunkBytes)/float64(r.Idle), stuckSeconds), most)
}

// stuck reports whether an access point that is not ready has shown no progress for too long. A purge gives
// everybody a new share, and a moment to take it, but no new time to one that has filled nothing all along.
func (st *step) stuck(now float64, m *member) bool {
	handedOut := max(st.began, st.members.takenAt)
	since := max(m.progressed, handedOut)
	if st.firstBegan != st.began && now-handedOut >= answerSeconds {
		since = min(since, max(m.filledAt, st.firstBegan))
	}
	return now-max(since, m.doubtedAt) >= st.stuckAfter(m.Report)
}

func (st *step) progress(now float64) (p progress) {
	for i := range st.snapshot.Pending.Shares {
		ap, m := int32(i), &st.members.all[i]
		if !st.snapshot.Pending.Requires(ap) {
			continue
		}
		p.required++
		switch {
		case st.ready(ap):
			m.filledAt = now
		case st.absent(ap):
			p.down = append(p.down, ap)
		case st.stuck(now, m):
			p.stuck = append(p.stuck, ap)
		default:
			p.moving = append(p.moving, ap)
		}
	}
	return p
}

// secondsLeft estimates how long an access point needs for its pending share.
func secondsLeft(r *duty.Report) float64 {
	if r == nil {
		return 0
	}
	return float64(r.PendingMissing) / float64(max(r.Idle, 1))
}

// bytesLeft gives what some access points have yet to fill for the pending placement.
func (st *step) bytesLeft(aps []int32) (left int64) {
	for _, ap := range aps {
		if r := st.members.all[ap].Report; r != nil {
			// A part of a chunk is lost to superseding, so it counts for nothing.
			left += min(max(r.PendingMissing, st.snapshot.Pending.chunkBytes), largestClaim)
		}
	}
	return left
}

// anyInDoubt reports whether superseding could take a sound access point for dead. Those that a fault
// at the origin silences go within a heartbeat of each other, and only then does that fault show. Under
// steady failures some verdict is always that new, so those are waited for only at first.
func (st *step) anyInDoubt(now float64, p *progress) bool {
	asks := st.snapshot.State.Pending.GivenUp.Rounds == 0
	justOver := now-st.poll.overAt < progressSeconds
	return slices.ContainsFunc(slices.Concat(p.moving, p.stuck, p.down), func(ap int32) bool {
		m := &st.members.all[ap]
		// Of many that flap, some are always silent. They have their time to answer once they are asked.
		return m.Health == Unheard && (!m.awaited || !asks) || justOver && m.Health == Down && now-m.downAt < duty.HeartbeatSeconds
	})
}

// ready reports whether an access point has verified its share of the pending placement and is not known to
// have gone down since, or has no share. A placement is activated only while all are ready.
func (k *knowledge) ready(ap int32) bool {
	p, m := k.snapshot.Pending, &k.members.all[ap]
	if !p.Requires(ap) {
		return true
	}
	return m.Health != Down && k.hasAnswered(ap) && m.Report.Ready(p.Shares[ap].Digest())
}

// hasAnswered reports whether an access point's last report is from after the pending placement was prepared.
func (k *knowledge) hasAnswered(ap int32) bool {
	report := k.members.all[ap].Report
	return report != nil && !report.Seq.Less(k.snapshot.State.Pending.From)
}

func (st *step) allReady() bool {
	for ap := range st.snapshot.Pending.Shares {
		if !st.ready(int32(ap)) {
			return false
		}
	}
	return true
}
