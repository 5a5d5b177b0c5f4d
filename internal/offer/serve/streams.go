package serve

import (
	"math"
	"slices"
)

// How many tablets a radio serves at full speed is one for a single channel, and more for a mast with several radios or for
// tablets that can't fill one. It is measured by what a tablet gets just before and after the number of sends changes, which
// leaves its signal out. journal/sending.md has the reasons.

// Times are in seconds.
const (
	// A span begins streamsSettle after a change, when the newcomer is up to speed. It needs shortestSpan, and ends at longestSpan.
	streamsSettle, shortestSpan, longestSpan = 0.06, 0.04, 0.5
	// Two spans are compared if they ended within spansApart.
	spansApart = 1.5
	// Each comparison moves the figure by a part of its error, which falls from firstStep to leastStep.
	firstStep, leastStep = 0.5, 0.06
	// Where the figure expects no slowdown, one of under plainSlowdown is noise.
	plainSlowdown = 0.3
	// In one queue, a send that is up to speed keeps its rate at the cost of one that starts, which is no further stream.
	// So where the others have had under crowdedOut of its share, the mean of all counts.
	crowdedOut = 0.4
	// A last part of a stream that is under leastPart is not worth slowing the others for.
	leastPart = 0.15
	// A busy radio keeps its number of sends, and so would learn nothing. So for trialSeconds it tries one more, or half as many,
	// after a pause that grows from firstTrials to rarestTrials.
	trialSeconds, firstTrials, rarestTrials = 0.35, 0.3, 10
	mostStreams                             = 64
)

// streamGauge measures that.
type streamGauge struct {
	estimate, comparisons float64
	// used is the seconds that all bytes so far would have taken at the site's usual rates.
	used float64
	// There have been so many sends since changed.
	sends   int
	changed float64
	// A trial adds extra sends until trialEnds. The next is due at trialDue.
	extra, trials       int
	trialEnds, trialDue float64
}

// A span is what one tablet got while the number of sends stood still.
type span struct {
	sends                 int
	bytes, seconds, ended float64
	// others is the part of streamGauge.used that other tablets added meanwhile.
	others float64
}

func (a span) share(streams float64) float64 { return min(streams/float64(a.sends), 1) }

// Streams gives how many tablets the radio is taken to serve at their full rates.
func (s *Scheduler) Streams() float64 { return s.streams }

// countSends follows a Step's grants.
func (s *Scheduler) countSends(now float64) {
	sends := 0
	for _, send := range s.next.Sends {
		if !s.job(send.Ticket).guest.faded {
			sends++
		}
	}
	if m := &s.streamGauge; sends != m.sends {
		m.sends, m.changed = sends, now
	}
}

// gaugeStreams takes in what Carried was told.
func (s *Scheduler) gaugeStreams(now float64, g *guest, bytes, seconds float64) {
	m := &s.streamGauge
	usual, _ := s.pattern.at(g.phase(now))
	others := m.used - g.sawUsed
	m.used += bytes / usual
	g.sawUsed = m.used
	if m.sends == 0 || now-seconds < m.changed+streamsSettle {
		return
	}
	if g.span.sends != m.sends || g.span.seconds >= longestSpan || now-seconds > g.span.ended+streamsSettle {
		if g.span.seconds >= shortestSpan {
			s.compareSpans(g.lastSpan, g.span)
			g.lastSpan = g.span
		}
		g.span = span{sends: m.sends}
	}
	g.span.bytes += bytes
	g.span.others += others
	g.span.seconds += seconds
	g.span.ended = now
}

func (s *Scheduler) compareSpans(few, many span) {
	m := &s.streamGauge
	isNear := many.ended-few.ended < spansApart
	if few.sends > many.sends {
		few, many = many, few
	}
	if !isNear || few.sends == many.sends || few.bytes == 0 || many.bytes == 0 || m.estimate < float64(few.sends)-leastPart {
		return
	}
	// If the figure is right, both give the rate that the tablet would have alone.
	a, b := few.bytes/few.seconds/few.share(m.estimate), many.bytes/many.seconds/many.share(m.estimate)
	miss := gap(a, b)
	own, others := many.bytes/a/many.seconds, many.others/many.seconds
	if others < crowdedOut*own*float64(many.sends-1) {
		miss = gap(many.share(m.estimate), (own+others)/float64(many.sends))
	}
	if m.estimate >= float64(many.sends) && miss > -plainSlowdown {
		return
	}
	m.comparisons++
	m.estimate = min(max(m.estimate*math.Exp(miss*max(firstStep/math.Sqrt(m.comparisons), leastStep)), 1), max(mostStreams, m.estimate))
	s.streams = m.estimate
	if whole := math.Floor(m.estimate); m.estimate-whole < leastPart {
		s.streams = whole
	}
}

// gap gives how far b is above a, from -2 to 2.
func gap(a, b float64) float64 { return 2 * (b - a) / (a + b) }

// trialSends gives the number of sends to add now for the sake of measuring, which may be below 0.
func (s *Scheduler) trialSends(now float64) int {
	m := &s.streamGauge
	if !s.cfg.MeasuresStreams {
		return 0
	}
	if now >= m.trialDue && m.sends >= int(math.Ceil(s.streams)) && len(s.jobs) > m.sends {
		m.trials++
		m.extra, m.trialEnds = 1, now+trialSeconds
		if isWhole := s.streams == math.Floor(s.streams); !isWhole || s.streams > 1 && m.trials%2 == 0 {
			m.extra = -(m.sends + 1) / 2
		}
		m.trialDue = m.trialEnds + min(firstTrials*float64(m.trials), rarestTrials)
	}
	isPressed := func(j *job) bool { return j.slack <= guard+trialSeconds }
	if now >= m.trialEnds || m.extra < 0 && slices.ContainsFunc(s.jobs, isPressed) {
		return 0
	}
	s.wakeBy(now, m.trialEnds)
	return m.extra
}
