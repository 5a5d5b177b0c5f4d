package rollout

import (
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/scenario"
)

const (
	// prepareSeconds before a crowd or a closure, plans begin to allow for it. That takes in a night's idle backhaul.
	prepareSeconds = 24 * 3600
	// CoverSeconds before an access point is away, placements begin to do without it. A district's early chunks take a
	// quarter of an hour at peak. More would leave its copies out of the guides for longer.
	CoverSeconds = 1200
	// Tablets are told that it is dark from warnSeconds before it is due to go, so that they load up first.
	// One that is still there doubtSeconds after that is counted on again.
	warnSeconds, doubtSeconds = 180, 60
	// LongestAwaySeconds is the longest absence that may be announced.
	LongestAwaySeconds = 24 * 3600
)

// Announcement is an operator's, with its times on the leader's clock.
type Announcement struct {
	scenario.Announcement
	// Made is when the leader learned of it.
	Made float64
}

// inView gives the time from which plans allow for a crowd or a closure.
func (a *Announcement) inView() float64 { return max(a.From-prepareSeconds, a.Made) }

// AwaitsPlan reports a crowd or a closure whose plan is due and has not begun to go out, as in a hold or a release.
func (a *Announcement) AwaitsPlan(now float64, s *Snapshot) bool {
	if a.Kind == scenario.Away || now < a.From-prepareSeconds {
		return false
	}
	return s.Active == nil || s.State.Active.Basis.At < a.inView()
}

// Notices is what announcements ask for at one moment. It is never saved, since it follows from them and the time,
// and never changes. The zero value asks for nothing.
type Notices struct {
	// Traffic has the crowds and closures that a plan is to allow for.
	Traffic []scenario.Announcement
	// inView has the time at which each of those came into view.
	inView []float64
	// absences has the access points that are away, soon will be, or lately were. away counts the first two kinds.
	absences map[int32]absence
	away     int
}

type absence struct {
	away, goesDark bool
	// goesAt is the start of its present or next absence, if away is set.
	goesAt float64
	// graceEnds is when its time is over, and a grace period too.
	graceEnds float64
}

// NoticesAt gives those of a time.
func NoticesAt(now float64, all []Announcement, graceSeconds float64) Notices {
	n := Notices{absences: map[int32]absence{}}
	for _, a := range all {
		if a.Kind == scenario.Away {
			n.addAbsence(now, a, graceSeconds)
		} else {
			n.addTraffic(now, a)
		}
	}
	return n
}

func (n *Notices) addTraffic(now float64, a Announcement) {
	inView := a.inView()
	if now < inView || now >= a.To {
		return
	}
	n.Traffic = append(n.Traffic, a.Announcement)
	n.inView = append(n.inView, inView)
}

func (n *Notices) addAbsence(now float64, a Announcement, graceSeconds float64) {
	if now < a.From-CoverSeconds || now >= a.To+graceSeconds {
		return
	}
	was := n.absences[a.AP]
	isGoing := now >= a.From-warnSeconds && now < min(a.From+doubtSeconds, a.To)
	is := absence{away: was.away || now < a.To, goesDark: was.goesDark || isGoing, graceEnds: max(was.graceEnds, a.To+graceSeconds)}
	is.goesAt = was.goesAt
	if now < a.To && (!was.away || a.From < was.goesAt) {
		is.goesAt = a.From
	}
	n.absences[a.AP] = is
	n.away += count(is.away) - count(was.away)
}

// keepSoonest leaves at most so many as away. Those that go at one time are kept or left out together.
// Of so many, the first to go are covered by themselves, with all the rest as stand-ins.
func (n *Notices) keepSoonest(most int, isCountedOn func(ap int32) bool) {
	if n.away <= most {
		return
	}
	var starts []float64
	for _, a := range n.absences {
		if a.away {
			starts = append(starts, a.goesAt)
		}
	}
	slices.Sort(starts)
	tooLate := starts[most]
	second := slices.IndexFunc(starts, func(at float64) bool { return at > starts[0] })
	for ap, a := range n.absences {
		if second > 0 && a.away && a.goesAt == starts[0] && isCountedOn(ap) {
			tooLate = min(tooLate, starts[second])
		}
	}
	n.away, n.absences = slices.Index(starts, tooLate), maps.Clone(n.absences)
	maps.DeleteFunc(n.absences, func(_ int32, a absence) bool { return a.away && a.goesAt >= tooLate })
}

// staysInPlan reports whether a new plan has a share for an access point although it is away. One without it would move
// its bulk, and drop other chunks for that. But the copies of a retired site or a shrunk disk can't wait for its return.
func (k *knowledge) staysInPlan(ap int32) bool {
	mustMoveCopies := k.census.newlyRetired+k.census.draining+k.census.shrunk > 0
	return k.notices.Away(ap) && !k.unplanned(ap) && !mustMoveCopies
}

// Away reports an access point that is announced as away, now or soon. It is no fault for that one to be down.
func (n *Notices) Away(ap int32) bool { return n.absences[ap].away }

// GoesDark reports one that is about to be switched off, so that tablets should not count on it.
func (n *Notices) GoesDark(ap int32) bool { return n.absences[ap].goesDark }
