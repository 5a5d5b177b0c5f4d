// Package demand measures what the city is watching now, and finds the titles that the active
// placement was not made for. It has no I/O and no clock.
//
// A view is reported only when it has ended, which is too late to follow. But a tablet asks every
// access point that it meets for its title, and those visits are counted here.
package demand

const (
	// WindowSeconds is how long visits are counted together. A moving tablet makes about three in it.
	WindowSeconds = 60
	// A title's share is known once it has been asked for at leastSites access points in a window.
	// That takes about ten passengers, whose number is right within a third.
	leastSites = 24
	// mostVisits is the most that one access point adds to a title in a window, so that a stolen one, or
	// a tablet that keeps joining it, decides nothing.
	mostVisits = 8
)

// Shares gives titles, named as in a track table, their shares of all viewing.
type Shares map[uint64]float64

// A Census counts tablets' visits. The zero Census is ready. It is not safe for concurrent use.
type Census struct {
	began  float64
	visits map[visit]uint8
	shares Shares
}

type visit struct {
	ap    int32
	title uint64
}

// Visit counts a tablet that has come to an access point while it plays a title.
func (c *Census) Visit(now float64, ap int32, title uint64) {
	c.advance(now)
	v := visit{ap, title}
	c.visits[v] = min(c.visits[v]+1, mostVisits)
}

// Shares gives those of the last whole window, for the titles that were watched enough to tell. The
// result never changes.
func (c *Census) Shares(now float64) Shares {
	c.advance(now)
	return c.shares
}

func (c *Census) advance(now float64) {
	passed := now - c.began
	if c.visits != nil && 0 <= passed && passed < WindowSeconds {
		return
	}
	c.shares = nil
	if passed < 2*WindowSeconds {
		c.shares = c.count()
	}
	c.began, c.visits = now, map[visit]uint8{}
}

func (c *Census) count() Shares {
	sites, visits := map[uint64]int{}, map[uint64]int{}
	all := 0
	for v, n := range c.visits {
		sites[v.title]++
		visits[v.title] += int(n)
		all += int(n)
	}
	shares := Shares{}
	for title, n := range sites {
		if n >= leastSites {
			shares[title] = float64(visits[title]) / float64(all)
		}
	}
	return shares
}
