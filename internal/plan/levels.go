package plan

import (
	"math"

	"velmora.example/roadside.git/internal/model/placement"
)

// Under given cut-offs, a chunk's level alone says how many copies it has. Two prices then set all levels. A chunk
// gains copies as far as it pays the price of backhaul, and loses them as far as it fails to pay that of disk.

// prices are added to a chunk's value, in levels, so the higher is the cheaper.
type prices struct{ backhaul, disk float32 }

// priceRange is how many levels a price may lie from the scale of the table in place.
const priceRange = 8 * levelsPerOctave

// pricedSpan is a span of the next table. Its level in place is 0 if it has none.
type pricedSpan struct {
	*placement.Span
	value, bytes float32
	band         int32
	inPlace      placement.Level
}

// levelling is a catalogue's spans beside the cut-offs in place.
type levelling struct {
	spans []pricedSpan
	// copies gives, for each band and level, the holders of the mean lane.
	copies [][levels]float32
	// A level in place stays until it is riseSlack too low, or levelSlack too high.
	riseSlack float32
}

// newLevelling takes values for the bands of the table in place, which the cuts are on.
func newLevelling(v *values, inPlace *placement.Table, cuts [][]placement.Cut, stay inertia) *levelling {
	bands := bandsOf(inPlace)
	l := &levelling{copies: copiesByLevel(bands, cuts), riseSlack: float32(stay.riseSlack())}
	shift := v.shiftTo(inPlace)
	for i := range v.entries {
		e := &v.entries[i]
		old := spansIn(inPlace, e.Track)
		for at := range e.Spans {
			span := &e.Spans[at]
			priced := pricedSpan{
				Span: span, value: float32(v.exact[i][at] + shift), bytes: float32(span.End-e.SpanStart(at)) * float32(e.Bytes),
				band: int32(inPlace.FirstBand(e) + at),
			}
			if at < len(old) {
				priced.inPlace = old[at].Level
			}
			l.spans = append(l.spans, priced)
		}
	}
	return l
}

func copiesByLevel(bands []band, cuts [][]placement.Cut) [][levels]float32 {
	counts := make([][levels]int, len(bands))
	for _, own := range cuts {
		at := 0
		for _, c := range own {
			for c.Lane() >= bands[at].end {
				at++
			}
			counts[at][c.Level()]++
		}
	}
	copies := make([][levels]float32, len(bands))
	for at, b := range bands {
		holders := 0
		for level, n := range counts[at] {
			holders += n
			copies[at][level] = float32(holders) / float32(b.end-b.first)
		}
	}
	return copies
}

func (l *levelling) level(s *pricedSpan, p prices) placement.Level {
	inPlace, level := float32(s.inPlace), s.value+p.backhaul
	if s.inPlace > 0 && level <= inPlace+l.riseSlack {
		level = s.value + p.disk
		if level >= inPlace-levelSlack {
			return s.inPlace
		}
	}
	return placement.Level(min(max(int(level+0.5), 1), levels-1))
}

// bytes estimates what all access points together would fetch at these prices, and then hold.
func (l *levelling) bytes(p prices) (fetched, placed float64) {
	for i := range l.spans {
		s := &l.spans[i]
		copies := &l.copies[s.band]
		after := copies[l.level(s, p)] * s.bytes
		placed += float64(after)
		if more := after - copies[s.inPlace]*s.bytes; more > 0 {
			fetched += float64(more)
		}
	}
	return fetched, placed
}

// highest gives about the highest price in a range that fits.
func highest(low, high float32, fits func(float32) bool) float32 {
	const precision = 1.0 / 64
	for high-low > precision {
		middle := (low + high) / 2
		if fits(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// filling gives the prices at which the disks are just full, if backhaul is plenty.
func (l *levelling) filling(room float64) prices {
	price := highest(-priceRange, priceRange, func(price float32) bool {
		_, placed := l.bytes(prices{price, price})
		return placed <= room
	})
	return prices{price, price}
}

// rationed gives the prices at which only a budget is fetched, and only as much is dropped as makes room for it.
// Free are those without a budget.
func (l *levelling) rationed(free prices, budget, room float64) prices {
	backhaul := highest(free.backhaul-priceRange, free.backhaul, func(price float32) bool {
		fetched, _ := l.bytes(prices{price, math.MaxInt16})
		return fetched <= budget
	})
	disk := highest(free.disk, free.disk+priceRange, func(price float32) bool {
		_, placed := l.bytes(prices{backhaul, price})
		return placed <= room
	})
	return prices{backhaul, disk}
}

// set writes the levels for these prices into the spans.
func (l *levelling) set(p prices) {
	for i := range l.spans {
		l.spans[i].Level = l.level(&l.spans[i], p)
	}
}
