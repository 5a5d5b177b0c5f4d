package meter

import (
	"fmt"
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
