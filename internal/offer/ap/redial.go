package ap

import (
	"time"

	"velmora.example/roadside.git/internal/offer/serve"
)

// One connection can crawl on a link that is idle, as on a bad one of several routes, or from an origin that has no lanes and
// has lost a packet. A new one starts afresh. Only the origin is asked for one, since a neighbour may be taken by then.

const (
	// A pull crawls if it has moved less than crawlShare of what it was allowed, for crawlSeconds of the link's time.
	crawlShare, crawlSeconds = 0.25, 1.0
	// Going on must take redialGain times as long as starting again.
	redialGain = 1.3
	// redialRest spares an origin that is slow for everybody the handshakes.
	redialRest = 10 * time.Second
)

// isWorthRedialling reports whether a new connection would bring the rest sooner. A queue says that the link itself is slow.
func (l *leg) isWorthRedialling() bool {
	b, used := l.downloader.backhaul, l.since
	rate := b.rate()
	if used.Allowed < crawlSeconds*rate {
		return false
	}
	l.since = serve.Usage{}
	share, rest := used.Moved/used.Allowed, float64(int64(l.chunk.Size)-l.offset)/rate
	isSooner := rest/share > redialGain*(b.path.allowTrips(0).Seconds()+b.path.ramp(rate)+rest)
	return share < crawlShare && isSooner && !b.path.queued() && l.source.attempts == 1 && b.takeRedial()
}

func (b *backhaul) takeRedial() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	isDue := time.Since(b.redialled) >= redialRest
	if isDue {
		b.redialled = time.Now()
	}
	return isDue
}

// redial asks the origin for the rest.
func (l *leg) redial() error {
	l.crawls = false
	l.source.close()
	err := l.source.open()
	l.excuse()
	return err
}
