package rollout

import (
	"maps"
	"math"
	"slices"

	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/placement"
)

const (
	// deskSeconds is how long a desk may be silent before the leader forgets what it said.
	deskSeconds = 3
	// reconnectSeconds is how long access points have to find another origin node after theirs is
	// lost, or to be heard of by a new leader.
	reconnectSeconds = 35
	// starvedSeconds is how long an access point may lack copies of its active share and fill nothing.
	// It is twice what the slowest backhaul is given before it counts as stuck.
	starvedSeconds = 600
	// resizedShare is the change in a disk's size that is worth a plan of its own.
	resizedShare = 0.1
)

// Health is what the leader knows of an access point.
type Health uint8

// The states of an access point.
const (
	// Unheard is one whose origin node or leader has just changed. It is taken to be as it was.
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
	Report *holder.Report
}

type member struct {
	Member
	retired bool
	// sources has an entry for each desk that hears it, the latest last. One that has moved has two
	// for a while.
	sources []source
	// unheardUntil ends its time to reconnect, and downAt is when it was last declared down.
	unheardUntil, downAt float64
	// progressed is when its pending share last changed or grew, and stuck when it was last given up
	// for making no progress.
	progressed, stuck float64
	// overdue is when it was last let off a link that should have ended, and filledThen its Filled at the time.
	overdue    float64
	filledThen int64
	// taken is the last pending share that it reported.
	taken placement.Digest
	// refilled is when it last lacked nothing of its active share, or was filling. starved says that
	// this is so long ago that its disk or its link must be at fault.
	refilled float64
	starved  bool
	// disk is its capacity, as of its first report or its last resize.
	disk int64
}

type source struct {
	desk   uint64
	report *holder.Report
}

type deskView struct {
	have  uint64
	heard float64
}

// members turns the desks' summaries into each access point's health.
type members struct {
	all   []member
	desks map[uint64]*deskView
	// takenAt is when any access point last took up a new pending share. Handing a large fleet its
	// orders and tables takes a while.
	takenAt float64
	// resizes counts the changes in the size of a disk.
	resizes int
}

func (ms *members) summary(now float64, s *Summary) (have uint64) {
	d := ms.desks[s.Desk]
	if d == nil {
		d = &deskView{}
		ms.desks[s.Desk] = d
	}
	if d.heard = now; s.From > d.have || s.To <= d.have {
		return d.have
	}
	if s.From == 0 && d.have > 0 {
		// A whole summary leaves out the silent ones.
		for ap := range ms.all {
			ms.all[ap].drop(s.Desk)
		}
	}
	d.have = s.To
	for _, c := range s.Changes {
		if short := int(c.AP) + 1 - len(ms.all); short > 0 {
			// Its registration has yet to reach the leader.
			ms.all = append(ms.all, make([]member, short)...)
		}
		m := &ms.all[c.AP]
		if m.drop(s.Desk); c.Report != nil {
			m.sources, m.unheardUntil = append(m.sources, source{s.Desk, c.Report}), 0
		}
	}
	return d.have
}

func (m *member) drop(desk uint64) (had bool) {
	before := len(m.sources)
	m.sources = slices.DeleteFunc(m.sources, func(s source) bool { return s.desk == desk })
	return len(m.sources) < before
}

// review forgets silent desks, and brings each member up to date.
func (ms *members) review(now float64) {
	for _, id := range slices.Sorted(maps.Keys(ms.desks)) {
		if d := ms.desks[id]; now-d.heard >= deskSeconds {
			delete(ms.desks, id)
			ms.orphan(now, id)
		}
	}
	for ap := range ms.all {
		m := &ms.all[ap]
		if m.review(now); m.Report != nil && m.Report.Pending != m.taken && m.Report.Pending != (placement.Digest{}) {
			m.taken, ms.takenAt = m.Report.Pending, now
		}
		if m.Report != nil && math.Abs(float64(m.Report.Capacity-m.disk)) > resizedShare*float64(m.disk) {
			ms.resizes += count(m.disk != 0)
			m.disk = m.Report.Capacity
		}
	}
}

func (ms *members) orphan(now float64, desk uint64) {
	for ap := range ms.all {
		m := &ms.all[ap]
		if latest := len(m.sources) > 0 && m.sources[len(m.sources)-1].desk == desk; m.drop(desk) && (latest || len(m.sources) == 0) {
			m.unheardUntil = now + reconnectSeconds
		}
	}
}

func (m *member) review(now float64) {
	if len(m.sources) == 0 {
		if m.Desk = 0; now < m.unheardUntil {
			m.Health = Unheard
		} else if m.Health != Down {
			m.Health, m.downAt = Down, now
		}
		return
	}
	latest := m.sources[len(m.sources)-1]
	was, is := m.Report, latest.report
	if was == nil || was.Pending != is.Pending || is.PendingMissing < was.PendingMissing {
		m.progressed = now
	}
	if m.Health != Up || is.ActiveMissing == 0 || is.Filled != was.Filled || is.Pending != (placement.Digest{}) {
		m.refilled = now
	}
	m.starved = now-m.refilled >= starvedSeconds
	m.Member = Member{Health: Up, Desk: latest.desk, Report: is}
}
