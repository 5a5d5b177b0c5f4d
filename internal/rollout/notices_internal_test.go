package rollout

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/scenario"
)

func TestACrowdBringsOnePlanInTimeForIt(t *testing.T) {
	const hour, planned = 3600.0, 1e6
	basis := &Basis{At: planned}
	l := NewLeader(Config{}, planned, &Snapshot{State: &State{}})
	l.SetFleet(4, nil)
	l.idleBasis = basis
	wanted := func(now float64, all ...Announcement) bool {
		l.SetNotices(NoticesAt(now, all, DefaultGraceSeconds))
		return l.agenda.outOfDate(now)
	}
	in := func(hours float64, kind scenario.AnnouncementKind) Announcement {
		return Announcement{scenario.Announcement{Kind: kind, From: planned + hours*hour, To: planned + (hours+1)*hour}, planned + 1}
	}
	require.False(t, wanted(planned+5*hour, in(30, scenario.Crowd)), "it is over a day away")
	require.True(t, wanted(planned+7*hour, in(30, scenario.Crowd)))
	require.True(t, wanted(planned+7*hour, in(30, scenario.Crowd), in(7, scenario.Away)), "maintenance may outlast the crowd")

	require.True(t, wanted(planned+hour, in(3, scenario.Crowd)))
	require.InDelta(t, 2*hour, l.notices.timeFor(planned+hour, basis, 6*hour), 1)
	basis.At = planned + hour
	require.False(t, wanted(planned+2*hour, in(3, scenario.Crowd)))
}

func TestAPlanIsInTimeForTheSoonestOfItsCrowds(t *testing.T) {
	const now, hour = 1e6, 3600.0
	crowd := func(made, hours float64) Announcement {
		return Announcement{scenario.Announcement{Kind: scenario.Crowd, From: now + hours*hour, To: now + (hours+1)*hour}, made}
	}
	last := &Basis{At: now - 30}
	n := NoticesAt(now, []Announcement{crowd(now-40, 0.5), crowd(now-20, 1), crowd(now-10, 20)}, DefaultGraceSeconds)
	require.InDelta(t, hour, n.timeFor(now, last, 6*hour), 1, "the last plan has allowed for the first")
}

func awayFor3Minutes(ap int32, from float64) Announcement {
	return Announcement{Announcement: scenario.Announcement{Kind: scenario.Away, AP: ap, From: from, To: from + 180}}
}

func TestRollingMaintenanceIsCoveredInItsOrder(t *testing.T) {
	const aps, begins = 20, 1e6
	var all []Announcement
	for ap := range int32(aps) {
		all = append(all, awayFor3Minutes(ap, begins+180*float64(ap/2)))
	}
	l := NewLeader(Config{}, begins, &Snapshot{State: &State{}})
	l.SetFleet(aps, nil)
	for _, next := range all {
		l.census.stale = next.AP%2 == 1
		l.SetNotices(NoticesAt(next.From, all, DefaultGraceSeconds))
		require.True(t, l.notices.Away(next.AP))
		require.True(t, l.notices.Away(min(next.AP+6, aps-1)))
		require.LessOrEqual(t, l.notices.away, aps/2)
		require.True(t, l.census.stale, "as many are away as before, but not the same")
	}
}

// plannedTown gives a leader whose three access points are up, with the disks that the active placement was made for.
func plannedTown(t *testing.T, now float64) (l *Leader, resize func(ap int32, disk int64)) {
	const disk = 1 << 20
	table, err := placement.NewTable([][]placement.Band{{{Lanes: 1}}}, nil)
	require.NoError(t, err)
	active := placement.New(table, slices.Repeat([]*placement.Share{table.Empty()}, 3))
	entry := &Entry{Basis: Basis{At: now, APs: 3}, Disks: newDisks([]int64{disk, disk, disk})}
	l = NewLeader(Config{}, now, &Snapshot{State: &State{Active: entry}, Active: NewLayout(active, placement.Digest{})})
	l.SetFleet(3, nil)
	d := NewDesk(1, nil)
	resize = func(ap int32, disk int64) {
		d.Report(now, ap, duty.Report{Capacity: disk})
		summary := d.Summary(now)
		d.Ack(l.Summary(now, &summary))
		l.members.news.all = true
		l.members.review(now)
		l.agenda.followFleet(now)
	}
	for ap := range int32(3) {
		resize(ap, disk)
	}
	require.False(t, l.agenda.outOfDate(now))
	return l, resize
}

func TestAResizedDiskBringsOnePlanHoweverSmallItIs(t *testing.T) {
	const now = 1e6
	l, resize := plannedTown(t, now)
	for _, disk := range []int64{1, 1 << 20, 0, 1 << 20} {
		resize(0, disk)
		require.True(t, l.agenda.outOfDate(now), disk)
		l.snapshot.State.Active.Disks = l.jobs.planJob(now, ReasonPlan).entry.Disks
		resize(0, disk)
		require.False(t, l.agenda.outOfDate(now), disk)
	}
}

func TestADiskThatShrinksBelowItsPlanGetsAnother(t *testing.T) {
	const now = 1e6
	l, resize := plannedTown(t, now)
	resize(0, 1<<20*105/100)
	require.False(t, l.agenda.outOfDate(now))
	resize(0, 1<<20*97/100)
	require.True(t, l.agenda.outOfDate(now), "plans fill 98%")
}

func TestADiskThatGrowsInMaintenanceGetsItsPlanAfterwards(t *testing.T) {
	const now, away = 1e6, 0
	for grown := range int32(2) {
		l, resize := plannedTown(t, now)
		l.SetNotices(NoticesAt(now, []Announcement{awayFor3Minutes(away, now)}, DefaultGraceSeconds))
		resize(grown, 4<<20)
		assert.False(t, l.agenda.outOfDate(now), "a plan would move the bulk of the one that is away")
		if grown == away {
			l.snapshot.State.Active.Disks = l.jobs.planJob(now, ReasonRelease).entry.Disks
		}
		l.SetNotices(Notices{})
		resize(grown, 4<<20)
		assert.True(t, l.agenda.outOfDate(now), "disk %d stays unused", grown)
	}
}

func TestOfTooManyAbsencesTheFirstIsCoveredByItself(t *testing.T) {
	const now = 1e6
	all := []Announcement{awayFor3Minutes(0, now), awayFor3Minutes(1, now+180), awayFor3Minutes(2, now+360)}
	for _, isCovered := range []bool{false, true} {
		n := NoticesAt(now, all, DefaultGraceSeconds)
		n.keepSoonest(2, func(int32) bool { return !isCovered })
		require.Equal(t, []bool{true, isCovered, false}, []bool{n.Away(0), n.Away(1), n.Away(2)})
	}
}

func TestARetirementOrASmallerDiskDoesNotWaitForMaintenance(t *testing.T) {
	const now = 1e6
	for _, retires := range []bool{false, true} {
		l, resize := plannedTown(t, now)
		l.SetNotices(NoticesAt(now, []Announcement{awayFor3Minutes(0, now)}, DefaultGraceSeconds))
		if retires {
			l.SetFleet(3, []int32{1})
		} else {
			resize(1, 1<<10)
		}
		assert.True(t, l.agenda.outOfDate(now), "retires: %v", retires)
	}
}
