package rollout

import (
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// deskSeconds is how long a desk may be silent before the leader forgets what it said.
	deskSeconds = 3
	// starvedSeconds is how long an access point may lack copies of its active share and fill nothing.
	// It is twice what the slowest backhaul is given before it counts as stuck.
	starvedSeconds = 600
)

// Health is what the leader knows of an access point.
type Health uint8

// The states of an access point.
const (
	// Unheard is one whose silence may be the origin's fault, or that flaps. It is taken to be as it was.
	Unheard Health = iota
	Up
	Down
)

// Member is the leader's view of one access point.
type Member struct {
	Health Health
	// Desk is the desk that looks after it, while it is up.
	Desk uint64
	// Report is the last that this leader has had, or nil.
	Report *duty.Report
	// WasDown says that the last leader had it as down, and that this one has yet to hear it.
	WasDown bool
}

// IsDown reports what operators are told. Only plans give one that was down the time to reach a new leader.
func (m Member) IsDown() bool { return m.Health == Down || m.WasDown }

type member struct {
	Member
	retired bool
	// sources has an entry for each desk that hears it, the latest last. One that has moved has two
	// for a while.
	sources []source
	// lastDesk is the desk that last heard it.
	lastDesk uint64
	// host is where it last called from, or empty if no desk has said.
	host string
	// silentAt is when the leader last lost word of it, and downAt when it was last declared down.
	silentAt, downAt float64
	// cutAt is when it was last part of a cut that was repaired as one, or 0.
	cutAt float64
	// awaitsRepair says that it has been lost, and no urgent repair has been asked to do without it.
	awaitsRepair bool
	// doubtedAt is the last time at which the origin may have been unable to hear it.
	doubtedAt float64
	flaps     flaps
	// awaited says that it is unheard only because it flaps.
	awaited bool
	// progressed is when its pending share last changed or grew.
	progressed float64
	stall      stall
	// taken is the last pending share that it reported, and filledBefore its count of bytes filled until then.
	taken        placement.Digest
	filledBefore int64
	// refilled is when it last lacked nothing of its active share, or was filling. starved says that
	// this is so long ago that its disk or its link must be at fault.
	refilled float64
	starved  bool
	// refilling says that it lacks much of its share, and blank that it came back with next to nothing of an outdated one.
	refilling, blank bool
	// filledAt is when it last filled any chunk, came up, or was seen to be ready for the pending placement.
	filledAt float64
	// tookOrder is when it last had the leader's state, took a newer one, or was not up. frozen says
	// that this is so long ago that it can't be saving its orders, and that it serves an old placement.
	tookOrder float64
	frozen    bool
	// registeredDisk is as SetDisks has given it, and firstDisk its size as of its first report.
	registeredDisk, firstDisk int64
	// counted is its part of the census.
	counted tally[int8]
}

type source struct {
	desk   uint64
	report *duty.Report
}

type deskView struct {
	have  uint64
	heard float64
	// holds counts the access points that it hears, and left has those that it has stopped hearing.
	holds int
	left  recent
}

// members turns the desks' summaries into each access point's health.
type members struct {
	all   []member
	desks map[uint64]*deskView
	// takenAt is when any access point last took up a new pending share. Handing a large fleet its
	// orders and tables takes a while.
	takenAt float64
	// ranAt is when the leader last ran. blindSince is when it stopped hearing most of the fleet, or 0.
	ranAt, blindSince float64
	// deskLostAt is when a desk last fell silent, or 0.
	deskLostAt float64
	// returned has the access points that have been heard after a silence.
	returned recent
	news     news
	// cutUnderWay says that a cut's copies are yet to be replaced, so any silence may be a part of it.
	cutUnderWay bool
}

func (ms *members) summary(now float64, s *Summary) (have uint64) {
	ms.noticePause(now)
	d := ms.desks[s.Desk]
	if d == nil {
		d = &deskView{}
		ms.desks[s.Desk] = d
		// After a break, what it says of its access points may be from before the break.
		ms.doubtDesk(now, s.Desk)
	}
	d.heard = now
	if s.Deaf {
		ms.doubtAnyDesk(now)
	}
	ms.doubtHosts(now, s.TurnedAway)
	if s.From > d.have || s.To <= d.have {
		return d.have
	}
	if s.From == 0 && d.have > 0 {
		// A whole summary leaves out the silent ones.
		ms.forget(s.Desk)
		d.holds = 0
	}
	d.have = s.To
	for ap, host := range s.Hosts {
		ms.grow(int(ap) + 1)
		ms.all[ap].host = host
	}
	left := 0
	for _, c := range s.Changes {
		ms.grow(int(c.AP) + 1) // Its registration may have yet to reach the leader.
		m := &ms.all[c.AP]
		ms.news.changed = append(ms.news.changed, c.AP)
		had := m.drop(s.Desk)
		if c.Report != nil {
			m.sources = append(m.sources, source{s.Desk, c.Report})
		}
		d.holds += count(c.Report != nil) - count(had)
		left += count(had && c.Report == nil)
	}
	ms.doubtMoved(now, s.HungUp)
	ms.noticeDeafDesk(now, s.Desk, left)
	return d.have
}

func (ms *members) grow(aps int) {
	ms.all = append(ms.all, make([]member, max(aps-len(ms.all), 0))...)
}

func (ms *members) forget(desk uint64) {
	ms.news.all = true
	for ap := range ms.all {
		ms.all[ap].drop(desk)
	}
}

func (m *member) drop(desk uint64) (had bool) {
	before := len(m.sources)
	m.sources = slices.DeleteFunc(m.sources, func(s source) bool { return s.desk == desk })
	return len(m.sources) < before
}

// review forgets silent desks, and brings the members up to date. It reports whether any may have come or gone.
func (ms *members) review(now float64) (cameOrWent bool) {
	ms.noticePause(now)
	for _, id := range slices.Sorted(maps.Keys(ms.desks)) {
		if now-ms.desks[id].heard >= deskSeconds {
			delete(ms.desks, id)
			ms.deskLostAt = now
			ms.doubtDesk(now, id)
			ms.forget(id)
		}
	}
	ms.news.begin(now)
	returned := 0
	for ap := range ms.news.among(len(ms.all)) {
		m := &ms.all[ap]
		was := m.Health
		if len(m.sources) == 0 {
			ms.judgeSilence(now, m)
		} else {
			m.takeReport(now)
		}
		returned += count(was != Up && m.Health == Up)
		cameOrWent = cameOrWent || m.Health != was
		if m.Report == nil {
			continue
		}
		if m.Report.Pending != m.taken && m.Report.Pending != (placement.Digest{}) {
			m.taken, m.filledBefore = m.Report.Pending, m.Report.Filled
			ms.takenAt = now
		}
		if m.firstDisk == 0 {
			m.firstDisk = m.allowed(m.Report.Capacity)
		}
	}
	ms.noticeStorm(now, returned)
	return cameOrWent || ms.news.all
}

// takeReport brings a member that a desk hears up to date.
func (m *member) takeReport(now float64) {
	if m.Health != Up && m.Report != nil && !m.silentInDoubt() {
		m.flaps.noteReturn(now, now-m.silentAt)
	}
	m.awaited = false
	latest := m.sources[len(m.sources)-1]
	was, is := m.Report, latest.report
	if was == nil || was.Pending != is.Pending || is.PendingMissing < was.PendingMissing {
		m.progressed = now
	}
	if m.Health != Up || is.ActiveMissing == 0 || is.Filled != was.Filled || is.Pending != (placement.Digest{}) {
		m.refilled = now
	}
	if m.Health != Up || is.Filled != was.Filled {
		m.filledAt = now
	}
	if m.Health != Up || is.Seq != was.Seq {
		m.tookOrder = now
	}
	m.starved = now-m.refilled >= starvedSeconds
	m.Member, m.lastDesk = Member{Health: Up, Desk: latest.desk, Report: is}, latest.desk
}
