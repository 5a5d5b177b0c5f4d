package fleet

import (
	"math"
	"time"
)

// Every interval is measured on the steady clock, since the wall clock may be wrong and be set at any moment.
// Only a time that leaves the process is on the wall clock: it is converted as it is saved, loaded or shown.

// leastStep is the smallest change of the wall clock that a leader follows, in seconds.
const leastStep = 2

var processStart = time.Now()

// now reads the steady clock, which began as the wall clock of the process's start.
func now() float64 { return secondsOf(processStart) + time.Since(processStart).Seconds() }

func secondsOf(t time.Time) float64 { return float64(t.UnixMicro()) / 1e6 }

// wallOffset is how many seconds the wall clock is ahead of the steady one.
type wallOffset float64

// wallOffset gives whole seconds, so that it is zero unless the clock has been set.
func (n *node) wallOffset() wallOffset { return wallOffset(math.Round(secondsOf(n.Clock()) - now())) }

// timeOf gives a steady time as the wall clock has it. Zero stands for none.
func (o wallOffset) timeOf(steady float64) time.Time {
	if steady == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64((steady + float64(o)) * 1e3)).UTC()
}

// followWallClock is a chore. Once the clock has been set, it saves the state's times as they now read, for the next leader.
func (t *term) followWallClock() error {
	t.stepping.Lock()
	defer t.stepping.Unlock()
	offset := t.node.wallOffset()
	if math.Abs(float64(offset-t.offset)) < leastStep {
		return nil
	}
	t.mu.Lock()
	t.leader.MayHaveSlept(now())
	snapshot := t.leader.Snapshot()
	t.mu.Unlock()
	if snapshot.Newest() != nil {
		err := t.saveState(t.write, snapshot.State, offset)
		if err != nil {
			return err
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.offset = offset
	return nil
}
