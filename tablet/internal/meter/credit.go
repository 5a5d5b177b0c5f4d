package meter

import (
	"maps"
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
	seat  string
	// own grows all the time, and earned only until the turn ends.
	own, earned balance
	turnEnds    float64
}

// NewCredit gives that of a seat, by a name that outlasts a restart.
func (c *Viewing) NewCredit(seat string) *Credit {
	return &Credit{meter: c, seat: seat, own: balance{firstCredit, c.now()}}
}

// A savedCredit is saved with the counts that it has allowed. Its times are in seconds since 1970.
type savedCredit struct {
	Own      float64 `cbor:"1,keyasint"`
	Earned   float64 `cbor:"2,keyasint"`
	At       float64 `cbor:"3,keyasint"`
	TurnEnds float64 `cbor:"4,keyasint"`
}

// creditKept, in seconds, outlasts a silent seat.
const creditKept = 3 * 3600

// recallCredits allows for a clock that has been set back.
func (c *Viewing) recallCredits(file *savedMeter) {
	now := c.now()
	c.reserve, c.savedCredits = balance{mostReserve - file.ReserveUsed, now}, map[string]savedCredit{}
	for seat, saved := range file.Credits {
		if back := max(saved.At-now, 0); saved.At > now-creditKept {
			saved.At, saved.TurnEnds = saved.At-back, saved.TurnEnds-back
			c.savedCredits[seat] = saved
		}
	}
}

// recall comes before a seat's first count.
func (c *Credit) recall() {
	if saved, isSaved := c.meter.savedCredits[c.seat]; isSaved {
		c.own, c.earned, c.turnEnds = balance{saved.Own, saved.At}, balance{saved.Earned, saved.At}, max(c.turnEnds, saved.TurnEnds)
		delete(c.meter.savedCredits, c.seat)
	}
}

func (c *Viewing) putCredits(file *savedMeter) {
	c.reserve.grow(c.now(), reserveRate, mostReserve)
	file.ReserveUsed, file.Credits = mostReserve-c.reserve.left, map[string]savedCredit{}
	maps.Copy(file.Credits, c.savedCredits)
	for _, credit := range c.credits {
		credit.grow(c.now())
		file.Credits[credit.seat] = savedCredit{credit.own.left, credit.earned.left, credit.own.at, credit.turnEnds}
	}
}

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
