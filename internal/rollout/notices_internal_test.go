package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	require.False(t, wanted(planned+7*hour, in(30, scenario.Crowd), in(7, scenario.Away)), "a plan would leave that site out")

	require.True(t, wanted(planned+hour, in(3, scenario.Crowd)))
	require.InDelta(t, 2*hour, l.notices.timeFor(planned+hour, basis, 6*hour), 1)
	basis.At = planned + hour
	require.False(t, wanted(planned+2*hour, in(3, scenario.Crowd)))
}
