package plan

import "velmora.example/roadside.git/internal/model/placement"

// Under given cut-offs, a chunk's level alone says how many copies it has. The price of disk then sets all levels.
// It is added to a chunk's value, in levels, so the higher is the cheaper.

// priceRange is how many levels a price may lie from the scale of the table in place.
const priceRange = 8 * levelsPerOctave

// pricedSpan is a span of the next table. Its level in place is 0 if it has none.
type pricedSpan struct {
	*placement.Span
	title        uint64
	value, bytes float32
	band         int32
	inPlace      placement.Level
	// Its level in place stays until it is riseSlack too low, or levelSlack too high.
	riseSlack uint8
}

// levelling is a catalogue's spans beside the cut-offs in place.
type levelling struct {
	spans []pricedSpan
	// copies gives, for each band and level, the holders of the mean lane.
	copies [][levels]float32
}

// newLevelling takes values for the bands of the table in place, which the cuts are on.
func newLevelling(v *values, inPlace *placement.Table, cuts [][]placement.Cut, stay inertia) *levelling {
	bands := bandsOf(inPlace)
	l := &levelling{copies: copiesByLevel(bands, cuts)}
	shift := v.shiftTo(inPlace)
	for i := range v.entries {
		e := &v.entries[i]
		old := spansIn(inPlace, e.Track)
		riseSlack := uint8(stay.riseSlack())
		if len(old) > 0 && inPlace.Entry(e.Track).Batch > 0 { // It has begun to rise.
			riseSlack = 0
		}
		for at := range e.Spans {
			span := &e.Spans[at]
			priced := pricedSpan{
				Span: span, value: float32(v.exact[i][at] + shift), bytes: float32(span.End-e.SpanStart(at)) * float32(e.Bytes),
				band: int32(inPlace.FirstBand(e) + at), riseSlack: riseSlack, title: e.Title,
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

func (s *pricedSpan) level(price float32) placement.Level {
	inPlace, level := float32(s.inPlace), s.value+price
	if s.inPlace > 0 && level <= inPlace+float32(s.riseSlack) && level >= inPlace-levelSlack {
		return s.inPlace
	}
	return placement.Level(min(max(int(level+0.5), 1), levels-1))
}

// bytes estimates what all access points together would fetch at a price, and then hold.
func (l *levelling) bytes(price float32) (fetched, placed float64) {
	for i := range l.spans {
		s := &l.spans[i]
		copies := &l.copies[s.band]
		after := copies[s.level(price)] * s.bytes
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

// filling gives the price at which the disks are just full.
func (l *levelling) filling(room float64) float32 {
	return highest(-priceRange, priceRange, func(price float32) bool {
		_, placed := l.bytes(price)
		return placed <= room
	})
}

// set writes the levels for a price into the spans.
func (l *levelling) set(price float32) {
	for i := range l.spans {
		l.spans[i].Level = l.spans[i].level(price)
	}
}
