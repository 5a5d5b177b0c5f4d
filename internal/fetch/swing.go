package fetch

import "math"

// swing follows how far the cellular rate goes both up and down between a picture's chunks. A link that swings is the
// kind that is lost next. A single fall is no swing.
type swing struct {
	last float64
	// up and down are the usual changes, as logarithms.
	up, down float64
}

func (s *swing) add(rate float64) {
	if s.last > 0 {
		change := min(max(math.Log(rate/s.last), -1), 1)
		s.up += swingNews * (max(change-swingNoise, 0) - s.up)
		s.down += swingNews * (max(-change-swingNoise, 0) - s.down)
	}
	s.last = rate
}

// width is from 0 for a steady link to 1.
func (s *swing) width() float64 { return min(min(s.up, s.down)/wideSwing, 1) }

// fullCushion gives the most seconds that a view which is alone reads ahead.
func (s *swing) fullCushion() float64 { return aloneMost * (1 + s.width()) }

// saving gives the share of the link that goes to a cushion of so many seconds, and not to the picture.
func (s *swing) saving(cushion float64) float64 {
	lacking := min(max(1-cushion/s.fullCushion(), 0), 1)
	return mostSaved * s.width() * lacking
}
