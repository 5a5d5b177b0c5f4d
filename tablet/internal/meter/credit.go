package meter

import (
	"time"

	"velmora.example/roadside.git/internal/model/viewing"
)

const (
	// A new seat may count firstCredit seconds at once, which is two views' read-ahead. One that has counted little for
	// a while may count mostCredit, as when its player had been cut off with a full buffer.
	firstCredit, mostCredit = 120, 3600
	// What seats have not earned comes from one reserve, which covers a busload that boards, and then a newcomer in 12 s.
	mostReserve, reserveRate = viewing.MostSeats * firstCredit, 10
)

// A balance is seconds that may yet count, as of a time.
type balance struct{ left, at float64 }

func (b *balance) grow(until, rate, most float64) {
	b.left, b.at = min(b.left+rate*max(until-b.at, 0), most), max(until, b.at)
}

// A Credit keeps all of one seat's views together within what one passenger could have watched, and all seats within what
// a busload could. A passenger can begin any number of views and seats, but few have a turn to play. The meter's lock guards it.
type Credit struct {
	meter *Viewing
	// own grows all the time, and earned only until the turn ends.
	own, earned balance
	turnEnds    float64
}

// NewCredit gives that of a new seat.
func (c *Viewing) NewCredit() *Credit { return &Credit{meter: c, own: balance{firstCredit, c.now()}} }

// Fill is for a seat from before the start, whose credit is not saved. It comes before any count.
func (c *Credit) Fill() { c.own.left, c.earned.left = mostCredit, mostCredit }

// EarnFor takes the time that is left of the seat's turn to play.
func (c *Credit) EarnFor(turn time.Duration) {
	c.meter.mu.Lock()
	defer c.meter.mu.Unlock()
	now := c.meter.now()
	c.grow(now)
	c.turnEnds = now + turn.Seconds()
}

func (c *Credit) grow(now float64) {
	c.own.grow(now, viewing.Fastest, mostCredit)
	c.earned.grow(min(now, c.turnEnds), viewing.Fastest, mostCredit)
	c.earned.at = now
	c.meter.reserve.grow(now, reserveRate, mostReserve)
}

// take gives as much of some seconds as counts. A nil credit has no bound.
func (c *Credit) take(now, seconds float64) float64 {
	if c == nil {
		return seconds
	}
	c.grow(now)
	seconds = min(seconds, c.own.left, c.earned.left+c.meter.reserve.left)
	earned := min(seconds, c.earned.left)
	c.own.left -= seconds
	c.earned.left -= earned
	c.meter.reserve.left -= seconds - earned
	return seconds
}

// refund gives back what was taken for a count that has failed.
func (c *Credit) refund(seconds float64) {
	if c != nil {
		c.own.left += seconds
		c.earned.left += seconds
	}
}
