package meter

import (
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"velmora.example/roadside.git/internal/base/known"
	"velmora.example/roadside.git/tablet/internal/spool"
	"velmora.example/roadside.git/tablet/internal/task"
)

func TestKnownIssueAFloodOfSeatsCostsAPlayerWhatItReadsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ahead = 30.0
		tasks := task.NewGroup()
		defer tasks.Wait()
		defer tasks.Stop()
		meters := New(tasks, spool.New("", nil), 0)
		meters.Restore(nil)
		c := meters.Viewing
		for n := range mostReserve / firstCredit {
			c.NewCredit(fmt.Sprint(n)).take(c.now(), firstCredit)
		}
		honest := c.NewCredit("honest")
		honest.EarnFor(time.Minute)
		counted := honest.take(c.now(), ahead)
		known.Bug(t, counted == ahead, "%.0f s of %.0f were counted", counted, ahead)
	})
}

func TestKnownIssueATabletLeavesItsOldestReportsToASiteThatIsCutOff(t *testing.T) {
	r := newRide()
	r.CountRefusal()
	first := r.giveTo(7)
	for range mostKept {
		r.CountRefusal()
		r.giveTo(7)
	}
	known.Bug(t, slices.Contains(r.Awaited(), first.ID), "only the site's memory has the first report")
}

func TestKnownIssueADiskThatIsFullFromStartToStopLosesTheLastReport(t *testing.T) {
	store, r := spool.New(t.TempDir(), func() bool { return false }), newRide()
	store.WriteFile = func(string, []byte, fs.FileMode) error { return syscall.ENOSPC }
	r.CountRefusal()
	r.save(store, Situation{})
	r = newRide()
	r.recall(store)
	known.Bug(t, r.Rest(Situation{}) != nil, "the next run has nothing to tell of the refusal")
}

func TestKnownIssueAfterSevenHundredUnheardIncidentsLaterOnesTakeAnEarlierTime(t *testing.T) {
	const refusals = 800
	r, told := newRide(), 0
	for range refusals {
		r.pass(2*sameSeconds, 0, false, false)
		r.CountRefusal()
		r.SealIfFull(Situation{})
	}
	for report := r.giveTo(7); report != nil; report = r.giveTo(7) {
		told += len(report.Incidents)
	}
	known.Bug(t, told == refusals, "%d refusals were told as %d incidents", refusals, told)
}
