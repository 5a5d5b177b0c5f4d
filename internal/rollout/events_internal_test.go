package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/scenario"
)

func crowdAt(from, made float64) Announcement {
	return Announcement{Announcement: scenario.Announcement{Kind: scenario.Crowd, AP: 1, From: from, To: from + 3600, Tablets: 40}, Made: made}
}

func TestOnlyAPlanThatIsMadeForACrowdSettlesIt(t *testing.T) {
	const planned, now = 1e6, 1e6 + 1
	l, _ := plannedTown(t, planned)
	l.snapshot.State.Earlier = []Entry{{}}
	require.False(t, l.jobs.planJob(now, ReasonPlan).change().Announced)

	l.SetNotices(NoticesAt(now, []Announcement{crowdAt(now+7200, now), awayFor3Minutes(0, now)}, DefaultGraceSeconds))
	replan, err := l.Command(now, Command{})
	require.NoError(t, err)
	require.True(t, replan.change().Announced)
	require.Equal(t, []bool{true, false, false}, replan.away)
	require.Empty(t, replan.entry.Basis.Absent, "it leaves no site out")

	rollback, err := l.Command(now, Command{Rollback: true})
	require.NoError(t, err)
	l.snapshot.State.Active = &rollback.entry
	require.True(t, l.agenda.outOfDate(now))

	l.snapshot.State.Active = &replan.entry
	require.False(t, l.agenda.outOfDate(now))
}
