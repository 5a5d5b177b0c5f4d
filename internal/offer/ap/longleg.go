package ap

import (
	"time"

	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/offer/relay"
	"velmora.example/roadside.git/internal/offer/serve"
)

const (
	// A stint lasts stintTrips, since TCP sends in bursts, and at least shortestStint seconds.
	stintTrips, shortestStint = 2, 0.1
	// sampleTrips make a sample of the gauge, if that is longer than its own. Recovering from a loss takes two.
	sampleTrips = 8
	// headroom is how much more than it carried an uncongested link is taken to have.
	headroom = 1.25
	// A link that carries nearlyFull of its estimate needs no more pulls.
	nearlyFull = 0.85
	// pausedWindows is the seconds of the link that paused pulls may have taken into their buffers, unread.
	pausedWindows = 1
	// usualTrip is in seconds. Over a longer one, the same connection gives so much less through no fault of its source.
	usualTrip = 0.03
	// TCP recovers from one burst's losses within lossyStints. Until then bytes come late, whatever the link's rate.
	lossyStints = 3
	// A pull with ampleSlack seconds, which is a chunk's playing time, can share a full link.
	ampleSlack = 4
	// A connection that has shared the link takes up to slowTime to regain its rate.
	slowTime = 2 * time.Second
	// mostUngranted is the pieces of other pulls that may come between two of one that has a grant.
	mostUngranted = 16
)

// A longLeg measures a download over a long path. There a connection takes seconds to
// reach its rate, and loses it in a pause or at a lost packet. So falling short says nothing of the link unless that is congested.
// Otherwise more downloads should run.
type longLeg struct {
	*leg
	trip     float64
	rampEnds time.Time
	// excusedAt is when its source last gave what was asked, or could not have.
	excusedAt time.Time
	// most is the bytes a second that the connection is thought to give.
	most float64
	// paid is the bytes that the whole link has been charged for.
	paid int64
	// lossy counts the stints in a row that had a loss.
	lossy int
	stint
}

// A stint is what a download did in a few round trips.
type stint struct {
	began time.Time
	used  serve.Usage
	// whole is the link's usage at the beginning, and came and waited are the source's.
	whole  serve.Usage
	came   int64
	waited time.Duration
	// queued says that all its pieces waited in a queue.
	queued bool
}

// lengthen makes a leg a long one, if its path is.
func (l *leg) lengthen() {
	b := l.downloader.backhaul
	trip := b.path.trip()
	if !b.isLong() {
		return
	}
	long := &longLeg{leg: l, trip: trip, most: l.source.most}
	long.rampEnds = time.Now().Add(seconds(rampSeconds(min(b.rate(), long.most), trip)))
	long.excusedAt = long.rampEnds
	long.begin()
	l.intake.measure = long.measure
	l.valve.saveFor(stintTrips * trip) // After a loss, the bytes that came meanwhile are read at once.
	b.whole.saveFor(pausedWindows)
	if !l.intake.bulk {
		l.intake.free, l.intake.recheck = long.free, seconds(max(trip, shortestStint)/2)
	}
}

// asked gives the rate to ask of a source, by a relay.Try's Least.
func (b *backhaul) asked(least float64) float64 {
	if !b.isLong() {
		return relay.Asked(least)
	}
	return relay.Asked(least) * min(usualTrip/b.path.trip(), 1)
}

// expected gives the bytes a second of a leg that has just begun. Over a long path, slow start is much of its time.
func (l *leg) expected() float64 {
	b := l.downloader.backhaul
	if !b.isLong() {
		return l.source.most
	}
	left, rate := float64(int64(l.chunk.Size)-l.offset), min(l.source.most, b.rate())
	return left / (rampSeconds(rate, b.path.trip()) + left/rate)
}

// free lets any pull that has a source use what others leave of the link. So one is up to speed when its turn comes.
// A pause costs it that speed, so on a full link it gives way only if that is needed.
func (l *longLeg) free() bool {
	b := l.downloader.backhaul
	givesWay := b.contested.Load() && b.path.congested()
	return !givesWay && b.whole.wait(l.intake.ctx) == nil
}

func (l *longLeg) begin() {
	whole, _ := l.downloader.backhaul.whole.usage()
	l.stint = stint{began: time.Now(), whole: whole, came: l.source.came, waited: l.source.waited, queued: true}
}

func (l *longLeg) measure(more serve.Usage, pace float64) {
	b := l.downloader.backhaul
	switch {
	case l.intake.bulk:
	case pace <= 0:
		b.ungranted.Add(int64(more.Moved))
		more.Moved = 0
	default: // They had a part of this one's grant. Any beyond the bound came while no pull had the link.
		more.Moved += float64(min(b.ungranted.Swap(0), mostUngranted*l.intake.piece))
	}
	l.used.Allowed += more.Allowed
	l.used.Moved += more.Moved
	b.whole.pay(int(l.source.came - l.paid))
	l.paid = l.source.came
	l.queued = l.queued && b.path.queued()
	if time.Since(l.began).Seconds() < max(stintTrips*l.trip, shortestStint) {
		return
	}
	l.lossy++
	if !b.path.lostSince(l.began) {
		l.lossy = 0
	}
	congested := l.queued || l.lossy > 0
	recovering := l.lossy > 0 && l.lossy <= lossyStints
	started := l.began.After(l.rampEnds) || l.queued
	l.tellGauge(congested && started && !recovering, pace)
	if !l.intake.bulk && time.Now().After(l.rampEnds) {
		l.judgeSource(congested, started)
	}
	l.begin()
}

// tellGauge passes on a stint that shows the link's limit, or that the link has more than was thought.
func (l *longLeg) tellGauge(atLimit bool, pace float64) {
	b := l.downloader.backhaul
	used, expected := l.used, l.used.Allowed
	if !l.intake.bulk {
		o := b.outlook()
		expected *= o.Rate / o.gauge.Configured()
	}
	if !atLimit {
		used.Moved = min(headroom*used.Moved, used.Allowed)
	}
	if !atLimit && used.Moved < expected {
		return
	}
	weight := min(serve.SampleTime/(sampleTrips*l.trip), 1)
	used = serve.Usage{Allowed: weight * used.Allowed, Moved: weight * used.Moved}
	if l.intake.bulk {
		b.filled(l.from == duty.Origin)(used, pace)
	} else {
		b.pulled(l.from, used)
	}
}

// judgeSource tells the scheduler what the connection gives, by the time spent waiting for its bytes.
func (l *longLeg) judgeSource(congested, started bool) {
	b := l.downloader.backhaul
	whole, _ := b.whole.usage()
	carried := (whole.Moved - l.whole.Moved) / (b.rate() * time.Since(l.began).Seconds())
	shared := congested || carried > nearlyFull
	if shared { // It may take more of the link as others end.
		l.most *= headroom
	} else {
		waited := (l.source.waited - l.waited).Seconds()
		l.most = float64(l.source.came-l.came) / max(waited, shortestTrip)
		l.crawls = started && carried < mostlyIdle && l.worthRedialling()
	}
	if shared || !started || l.most >= b.asked(l.least) {
		l.excusedAt = time.Now()
	}
	l.slow = time.Since(l.excusedAt) > slowTime
	l.most = min(l.most, l.source.most)
	l.turn.gives(l.most)
}
