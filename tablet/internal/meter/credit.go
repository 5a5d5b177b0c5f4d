package meter

import "velmora.example/roadside.git/internal/model/viewing"

// A new seat may count firstCredit seconds at once, which is two views' read-ahead. One that has counted little for
// a while may count mostCredit, as when its player had been cut off with a full buffer.
const firstCredit, mostCredit = 120, 3600

// A Credit keeps all of one seat's views together within what one passenger could have watched. Each view has its own
// bound too, but a passenger can begin any number of them. The meter's lock guards it.
type Credit struct{ left, at float64 }

// NewCredit gives that of a new seat.
func (c *Viewing) NewCredit() *Credit { return &Credit{left: firstCredit, at: c.now()} }

// Fill is for a seat from before the start, whose credit is not saved. It comes before any count.
func (c *Credit) Fill() { c.left = mostCredit }

// take gives as much of some seconds as counts. A nil credit has no bound.
func (c *Credit) take(now, seconds float64) float64 {
	if c == nil {
		return seconds
	}
	c.left, c.at = min(c.left+viewing.Fastest*(now-c.at), mostCredit), now
	seconds = min(seconds, c.left)
	c.left -= seconds
	return seconds
}

// refund gives back what was taken for a count that has failed.
func (c *Credit) refund(seconds float64) {
	if c != nil {
		c.left += seconds
	}
}
