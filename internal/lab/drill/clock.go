package drill

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

// A clock ties a scenario's seconds to real time.
type clock struct {
	// Zero is the scenario's time 0.
	Zero time.Time
}

// Now gives the scenario's time.
func (d *Drill) Now() float64 { return d.now() }

// SleepUntil reports whether the scenario got to a time before ctx ended.
func (d *Drill) SleepUntil(ctx context.Context, seconds float64) bool {
	return d.sleepUntil(ctx, seconds)
}

func (c *clock) at(seconds float64) time.Time { return c.Zero.Add(duration(seconds)) }

func (c *clock) now() float64 { return time.Since(c.Zero).Seconds() }

// sleepUntil reports whether the scenario's clock got to a time before ctx ended.
func (c *clock) sleepUntil(ctx context.Context, seconds float64) bool {
	return pause.For(ctx, time.Until(c.at(seconds)))
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
