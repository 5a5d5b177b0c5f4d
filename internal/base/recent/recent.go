// Package recent keeps figures about the last so many seconds. They forget by the clock, not by
// further events, so each is exactly 0 once its time has passed. Times are in seconds, from 0.
package recent

// slots is how many parts a Sum's span has. The oldest part leaves it all at once.
const slots = 30

// A Sum adds up what happened within a span of time.
type Sum struct {
	step   float64
	newest int64
	parts  [slots]float64
}

// NewSum returns a Sum over the given span.
func NewSum(span float64) Sum { return Sum{step: span / slots} }

// Add counts an amount, unless its time is before the span.
func (s *Sum) Add(at, amount float64) { s.addTo(s.slot(at), amount) }

// Total gives the sum over the span that ends now.
func (s *Sum) Total(now float64) (total float64) {
	s.advance(s.slot(now))
	for _, part := range s.parts {
		total += part
	}
	return total
}

// Rate gives the Total for each second of the span.
func (s *Sum) Rate(now float64) float64 { return s.Total(now) / (now - s.start(now)) }

// start gives the time from which Total counts.
func (s *Sum) start(now float64) float64 { return float64(s.slot(now)-slots+1) * s.step }

// AddRate counts an amount for each second between two times.
func (s *Sum) AddRate(from, to, rate float64) {
	for slot := s.slot(max(from, s.start(to))); slot <= s.slot(to); slot++ {
		begins := float64(slot) * s.step
		s.addTo(slot, rate*max(min(to, begins+s.step)-max(from, begins), 0))
	}
}

func (s *Sum) slot(at float64) int64 { return int64(max(at, 0) / s.step) }

func (s *Sum) addTo(slot int64, amount float64) {
	s.advance(slot)
	if slot > s.newest-slots {
		s.parts[slot%slots] += amount
	}
}

func (s *Sum) advance(to int64) {
	for slot := max(s.newest, to-slots) + 1; slot <= to; slot++ {
		s.parts[slot%slots] = 0
	}
	s.newest = max(s.newest, to)
}
