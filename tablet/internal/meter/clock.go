package meter

import (
	"sync"
	"time"

	"velmora.example/roadside.git/internal/model/viewing"
)

// clock is what the tablet knows of the origin's time. Its lock is taken last.
type clock struct {
	mu sync.Mutex
	// read is what the origin's clock read at heard, which was so long after the boot. It is zero until this run hears of it.
	read, heard time.Time
	afterBoot   time.Duration
	// passed is a time that the origin's clock has passed, which may be known from a lease or an earlier run.
	passed time.Time
}

func (c *clock) hear(read time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read, c.passed, c.heard = read, read, time.Now()
	c.afterBoot, _ = SinceBoot() // Where there is none, the monotonic clock serves alone.
}

func (c *clock) notePassed(at time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.passed = at
}

func (c *clock) lastPassed() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.passed
}

// origins gives the origin's time, or zero. Neither setting the tablet's clock nor a sleep misleads it.
func (c *clock) origins() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.read.IsZero() {
		return time.Time{}
	}
	afterBoot, _ := SinceBoot()
	return c.read.Add(max(time.Since(c.heard), afterBoot-c.afterBoot))
}

// isWrong reports a sign that the tablet's own clock is. Not to have heard the origin's is none.
func (c *clock) isWrong() bool {
	own, origins, passed := time.Now(), c.origins(), c.lastPassed()
	if origins.IsZero() {
		return own.Before(passed) && !viewing.ClocksAgree(own, passed)
	}
	return !viewing.ClocksAgree(own, origins)
}

// OriginsTime is zero until the origin's clock has been heard.
func (m *Meters) OriginsTime() time.Time { return m.clock.origins() }
