package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/experience"
)

func TestAReportIsSentAgainUntilTheLeaderHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, ids := newReportQueue(), []uint64{64}
		require.Equal(t, experience.Custody{Waiting: ids}, q.take(&experience.Report{ID: 64}, nil))
		require.Empty(t, q.due(), "no node has answered yet")
		q.hear(&fleetapi.News{Confirms: true})
		require.Len(t, q.due(), 1)
		require.Empty(t, q.due())
		time.Sleep(repeatAfter * time.Second)
		require.InDelta(t, repeatAfter, q.due()[0].Age, 0.01)
		q.loseStream()
		q.hear(&fleetapi.News{Confirms: true})
		require.Len(t, q.due(), 1)
		q.hear(&fleetapi.News{Counted: ids})
		time.Sleep(time.Minute)
		require.Empty(t, q.due())
		require.Equal(t, experience.Custody{Counted: ids}, q.take(nil, []uint64{64, 128}))
	})
}

func TestANodeOfReleaseSixIsSentEachReportOnce(t *testing.T) {
	q := newReportQueue()
	q.hear(&fleetapi.News{})
	q.take(&experience.Report{ID: 64}, nil)
	require.Len(t, q.due(), 1)
	require.Empty(t, q.waiting)
}

func TestASiteWithNoRoomNamesTheTimeOfWhatItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newReportQueue()
		for n := range mostReports + 100 {
			time.Sleep(time.Second)
			q.take(&experience.Report{ID: uint64(n + 1), Covers: 1}, nil)
		}
		q.hear(&fleetapi.News{Confirms: true})
		var sent []experience.Report
		for len(q.waiting) > 0 {
			for _, report := range q.due() {
				sent = append(sent, report)
				q.hear(&fleetapi.News{Counted: []uint64{report.ID}})
			}
			time.Sleep(heartbeat)
		}
		require.Len(t, sent, mostReports+1)
		require.True(t, sent[mostReports].IsLoss)
		require.InDelta(t, 100, sent[mostReports].Covers, 0.5)
	})
}

func TestAHelloThatWaitedForAPausedSiteLeavesItsReportWithTheTablet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newReportQueue()
		time.Sleep(time.Minute)
		require.Zero(t, q.take(&experience.Report{ID: 64, Covers: 15}, nil))
		time.Sleep(heartbeat)
		require.NotEmpty(t, q.take(&experience.Report{ID: 64, Covers: 15}, nil).Waiting)
	})
}
