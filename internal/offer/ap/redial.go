package ap

import (
	"time"

	"velmora.example/roadside.git/internal/model/duty"
)

// A connection that lost a packet in its slow start crawls for tens of seconds on a long path, however idle the link
// becomes. A new one starts afresh. Only the origin is asked for one, since a neighbour may be taken by then.

const (
	// A link that carries less than mostlyIdle of its estimate has room for a slow start.
	mostlyIdle = 0.6
	// Going on must take redialGain times as long as starting again.
	redialGain  = 1.3
	mostRedials = 2
)

// worthRedialling reports whether a new connection would bring the rest sooner. Slow starts that begin together lose
// packets together, so they take turns.
func (l *longLeg) worthRedialling() bool {
	left := float64(int64(l.chunk.Size) - l.offset)
	opening := fillTrips * l.trip
	sooner := left/l.most > redialGain*(opening+left/l.expected())
	allowed := l.from == duty.Origin && l.source.attempts <= mostRedials
	return sooner && allowed && l.downloader.backhaul.takeRedial(seconds(opening))
}

// takeRedial reports whether the last was at least some time ago, and then counts this one.
func (b *backhaul) takeRedial(gap time.Duration) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.redialledAt) < gap {
		return false
	}
	b.redialledAt = time.Now()
	return true
}

// redial asks the same source for the rest.
func (l *leg) redial() error {
	l.crawls, l.slow = false, false
	l.source.close()
	l.source.came = 0
	err := l.source.open()
	if err != nil {
		return err
	}
	l.lengthen()
	l.turn.gives(l.expected())
	return nil
}
