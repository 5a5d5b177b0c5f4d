package rollout

import (
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
)

// Silence shows that an access point is down only if the origin could have heard it. So each sign of
// a fault at the origin's end casts doubt on the access points that it may have touched, and one that
// was silent at that time has reconnectSeconds from then to be heard.

const (
	// reconnectSeconds allows an agent two of its longest pauses between attempts, and their timeouts.
	reconnectSeconds = 35
	// CutOffSeconds is how long a node that can't reach the leader goes on taking access points. It is longer than an election.
	CutOffSeconds = 8
	// longestDoubt keeps an origin that falters again and again from hiding a loss for good.
	longestDoubt = 300
	// A storm is cutShare of the fleet, and at least stormAPs, coming back within SilentSeconds.
	// Fewer can be chance, and are no load for an origin.
	stormAPs = 10
	// crowdHosts that a node turns away within SilentSeconds are no single client and no trickle. It would
	// then turn anyone away, also an access point that has come back at a new address.
	crowdHosts = 10
	// lateSeconds between two reports is a whole beat missed, which a lossy link seldom does.
	lateSeconds = 2 * duty.HeartbeatSeconds
)

// silentInDoubt reports whether a fault at the origin may explain a member's silence.
// A beat that was waiting in a socket during the fault is read just after it.
func (m *member) silentInDoubt() bool {
	return m.silentAt-SilentSeconds <= m.doubtedAt+duty.HeartbeatSeconds
}

// judgeSilence sets the health of a member that no desk hears.
func (ms *members) judgeSilence(now float64, m *member) {
	if m.Health == Up {
		m.silentAt = now
	}
	m.Desk = 0
	inDoubt := m.silentInDoubt() && now < min(m.doubtedAt+reconnectSeconds, m.silentAt+longestDoubt)
	m.awaited = !inDoubt && !ms.cutUnderWay && m.Health != Down && now-m.silentAt < m.flaps.patience(m.silentAt)
	switch {
	case inDoubt || m.awaited:
		m.Health = Unheard
	case m.Health != Down:
		m.Health, m.downAt = Down, now
	}
}

// open reports whether a fault that showed at the given time could explain a member's silence. A fault
// shows late, so that includes a verdict from shortly before, but none on a member that was never expected.
func (m *member) open(faultAt float64) bool {
	if m.Health == Up {
		return true
	}
	return m.silentAt != 0 && (m.Health == Unheard || m.downAt >= faultAt-SilentSeconds)
}

// doubt says that the origin may not have heard a member until now.
func (ms *members) doubt(now float64, m *member) {
	m.doubtedAt = now
	if len(m.sources) == 0 {
		ms.judgeSilence(now, m)
		ms.news.all = true
	}
}

func (ms *members) doubtDesk(now float64, desk uint64) {
	for ap := range ms.all {
		if m := &ms.all[ap]; m.lastDesk == desk && m.open(now) {
			ms.doubt(now, m)
		}
	}
}

// doubtAnyDesk is for a fault at a node to which the access points of other desks may be moving.
func (ms *members) doubtAnyDesk(now float64) {
	for ap := range ms.all {
		if m := &ms.all[ap]; m.open(now) {
			ms.doubt(now, m)
		}
	}
}

// doubtMoved is for access points that hung up on one desk, and have been heard at no other. If a desk has just fallen silent, they
// may be there, though it never told of them. One that loses power or its backhaul does not hang up, so its loss is believed as soon as ever.
func (ms *members) doubtMoved(now float64, aps []int32) {
	if ms.deskLostAt == 0 || now-ms.deskLostAt > CutOffSeconds+SilentSeconds {
		return
	}
	for _, ap := range aps {
		if m := &ms.all[ap]; m.open(now) {
			ms.doubt(now, m)
		}
	}
}

// doubtHosts is for a node that has turned a few hosts away, which can't have silenced those who call from others.
func (ms *members) doubtHosts(now float64, hosts []string) {
	if len(hosts) == 0 {
		return
	}
	for ap := range ms.all {
		m := &ms.all[ap]
		mayBeThere := m.host == "" || slices.Contains(hosts, m.host)
		if mayBeThere && m.open(now) {
			ms.doubt(now, m)
		}
	}
}

// doubtAll is for a time in which the leader could judge nobody. No silence counts from before its end.
func (ms *members) doubtAll(since, now float64) {
	for ap := range ms.all {
		if m := &ms.all[ap]; m.open(since) {
			m.silentAt = now
			ms.doubt(now, m)
		}
	}
}

// noticePause looks for a time in which the leader did not run, or a step of its clock.
func (ms *members) noticePause(now float64) {
	if now-ms.ranAt >= deskSeconds || now < ms.ranAt-deskSeconds {
		ms.doubtAll(ms.ranAt, now)
	}
	ms.ranAt = now
}

// noticeDeafDesk takes the number of access points that a desk has just stopped hearing. They are dealt
// out to the desks by index and not by district, so a desk that loses most of its own is itself at fault.
func (ms *members) noticeDeafDesk(now float64, desk uint64, left int) {
	if left == 0 {
		return
	}
	d := ms.desks[desk]
	lately := d.left.add(now, left)
	if lately >= cutAPs && lately > d.holds {
		ms.doubtDesk(now, desk)
	}
}

// noticeStorm takes the number of access points that have just been heard after a silence. While many
// are, the rest may be waiting their turn at an origin that is too busy for all.
func (ms *members) noticeStorm(now float64, returned int) {
	if returned == 0 {
		return
	}
	lately := ms.returned.add(now, returned)
	if lately < max(int(cutShare*float64(len(ms.all))), stormAPs) {
		return
	}
	for ap := range ms.all {
		if m := &ms.all[ap]; m.Health != Up && m.open(now) {
			ms.doubt(now, m)
		}
	}
}

// noticeBlindness looks for the end of a time in which most of the fleet was out of reach. Every access point that is
// heard counts. A silent one counts only if the placement requires it, since the loss of any other is no news.
func (ms *members) noticeBlindness(now float64, layout *Layout) {
	heard, silent := 0, 0
	for ap := range ms.all {
		switch m := &ms.all[ap]; {
		case m.retired:
		case m.Health == Up:
			heard++
		case ap < len(layout.Shares) && layout.Requires(int32(ap)):
			silent++
		}
	}
	blind := heard < silent
	switch {
	case blind && ms.blindSince == 0:
		ms.blindSince = now
	case !blind && ms.blindSince != 0:
		ms.doubtAll(ms.blindSince, now)
		ms.blindSince = 0
	}
}

// hearing is a desk's evidence against itself.
type hearing struct {
	// uncounted is the number of late reports since the last summary, and late has those before.
	uncounted int
	late      recent
	// failedAt is when the node last showed that it does not hear all that is sent to it, or 0.
	failedAt float64
	// turnedAway has the last time for each host that was turned away in the last SilentSeconds.
	turnedAway map[string]float64
}

func (h *hearing) turnAway(now float64, hosts []string) {
	if h.turnedAway == nil {
		h.turnedAway = map[string]float64{}
	}
	maps.DeleteFunc(h.turnedAway, func(_ string, at float64) bool { return at > now || at < now-SilentSeconds })
	for _, host := range hosts {
		h.turnedAway[host] = now
	}
	if len(hosts) > 0 && len(h.turnedAway) >= crowdHosts {
		h.failedAt = now
	}
}

// justTurnedAway names each host for deskSeconds, so that one summary that gets through is enough.
func (h *hearing) justTurnedAway(now float64) (hosts []string) {
	for host, at := range h.turnedAway {
		if now-at < deskSeconds {
			hosts = append(hosts, host)
		}
	}
	slices.Sort(hosts)
	return hosts
}

// note takes the time between two reports of one access point.
func (h *hearing) note(gap float64) { h.uncounted += count(gap >= lateSeconds) }

// deaf reports whether the node has failed within deskSeconds, so that one summary that gets through
// is enough. A node that is short of processor or of link hears many late before it misses any altogether.
func (h *hearing) deaf(now float64, holds int) bool {
	late := h.late.add(now, h.uncounted)
	if h.uncounted > 0 && late >= max(int(cutShare*float64(holds)), stormAPs) {
		h.failedAt = now
	}
	h.uncounted = 0
	since := now - h.failedAt
	return h.failedAt != 0 && since >= 0 && since < deskSeconds
}

// recent holds the times of the events in the last SilentSeconds.
type recent []float64

// add notes some more events, and gives the number that it now holds.
func (r *recent) add(now float64, events int) int {
	*r = slices.DeleteFunc(*r, func(at float64) bool { return at > now || at < now-SilentSeconds })
	*r = append(*r, slices.Repeat([]float64{now}, events)...)
	return len(*r)
}
