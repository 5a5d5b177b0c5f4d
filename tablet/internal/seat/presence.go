package seat

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/viewing"
)

// Anybody on the vehicle's network can ask for any number of seats, and all its phones may come from one address. So
// whoever came first keeps what they have, and among the rest the address that has most gives way. This file has those rules, and no I/O.

const (
	// MostKept is how many passengers' seats a box remembers. The older half never gives way to a new one.
	MostKept = 256
	// MostPlaying is how many may play at once, which the origin's bounds on a device's counts rely on.
	MostPlaying = viewing.MostSeats
	// spareTurns are beyond those, for passengers who come back from a pause, having watched for watchedAfter.
	spareTurns, watchedAfter = 8, time.Minute
	// MostIdle is how many of the others keep views in memory. A long film's takes some megabytes.
	MostIdle = 8
	// LeftAfter is the silence after which a passenger has left.
	LeftAfter = 2 * time.Hour
	// A seat keeps its turn to play for as long as it has played, within these bounds, after its player's last request.
	leastTurn, mostTurn = 10 * time.Second, 2 * time.Minute
	// A film has most likely been closed after a silence of closedAfter, which is longer than a chunk. One player that
	// goes from film to film, with at least leastGlance for each, has up to onePlayers turns before that shows.
	closedAfter, leastGlance, onePlayers = 15 * time.Second, time.Second, 4
	// mostAddresses covers a phone's IPv4 and IPv6 addresses, and a change of either.
	mostAddresses = 4
)

// ErrFull is the answer to a passenger who would be one too many.
var ErrFull = fmt.Errorf("%d passengers are watching, which is the most that one box serves", MostPlaying)

// A presence is what is known of a seat's passenger.
type presence struct {
	key title.Hash
	// addresses are those that have shown the key, newest first. host stands for the first, or for its IPv6 network.
	addresses []netip.Addr
	host      string
	// turnBegan is zero for a seat that has not played, or has had to give way.
	taken, seen, turnBegan, played time.Time
	// hasWatched is set by a turn of watchedAfter, and cleared when the seat has to give way while it plays.
	hasWatched bool
}

func hostOf(address netip.Addr) string { return wire.HostOf(netip.AddrPortFrom(address, 0).String()) }

func (p *presence) see(now time.Time, from netip.Addr) {
	p.seen = now
	if !slices.Contains(p.addresses, from) {
		p.addresses = slices.Concat([]netip.Addr{from}, p.addresses[:min(len(p.addresses), mostAddresses-1)])
		p.host = hostOf(from)
	}
}

func (p *presence) isPlaying(now time.Time) bool {
	return !p.turnBegan.IsZero() && now.Sub(p.played) < p.turnLasts()
}

// turnLasts runs from when the seat last played.
func (p *presence) turnLasts() time.Duration {
	return min(leastTurn+p.played.Sub(p.turnBegan), mostTurn)
}

// A crowd is some passengers' seats, in the order in which they were taken.
type crowd []*Seat

func (c crowd) where(fits func(*Seat) bool) crowd {
	return slices.DeleteFunc(slices.Clone(c), func(s *Seat) bool { return !fits(s) })
}

func (c crowd) byHost() map[string]int {
	counts := map[string]int{}
	for _, s := range c {
		counts[s.host]++
	}
	return counts
}

// leastNeeded gives the seat that makes room for a new one, when MostKept are taken.
func (c crowd) leastNeeded(now time.Time) *Seat {
	counts := c.byHost()
	idle := c[len(c)/2:].where(func(s *Seat) bool { return !s.isPlaying(now) }) // Not all of that half can play at once.
	return slices.MinFunc(idle, func(a, b *Seat) int { return cmp.Or(counts[b.host]-counts[a.host], a.seen.Compare(b.seen)) })
}

// turnFor says whether a seat may play now, and which other must stop for that, if any.
func (c crowd) turnFor(now time.Time, asker *Seat) (stops *Seat, may bool) {
	if asker.isPlaying(now) {
		return nil, true
	}
	playing := c.where(func(s *Seat) bool { return s.isPlaying(now) })
	if len(playing) < MostPlaying || asker.hasWatched && len(playing) < MostPlaying+spareTurns {
		return nil, true
	}
	counts := playing.byHost()
	last := slices.MaxFunc(playing, func(a, b *Seat) int { return cmp.Or(counts[a.host]-counts[b.host], a.turnBegan.Compare(b.turnBegan)) })
	if counts[last.host] <= counts[asker.host]+1 {
		return nil, false
	}
	return playing.where(func(s *Seat) bool { return s.host == last.host }).givesWay(now, last), true
}

// givesWay picks among the turns of one address. A player that keeps no cookies takes a seat for each film, and the turn
// of one that it has closed lasts a while. Any other is in use, and then the last to begin goes, which may be a flood's.
func (c crowd) givesWay(now time.Time, last *Seat) *Seat {
	quietest := slices.MinFunc(c, func(a, b *Seat) int { return a.played.Compare(b.played) })
	isFollowed := !quietest.played.After(last.turnBegan) && last.turnBegan.Sub(quietest.turnBegan) >= leastGlance
	if now.Sub(quietest.played) >= closedAfter || isFollowed && len(c) <= onePlayers {
		return quietest
	}
	return last
}
