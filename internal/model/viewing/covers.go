package viewing

// Covers reports whether b has all the time of another, and has counted every statement that the other has.
// It may have forgotten a meter that has ended.
func (b Batch) Covers(other Batch) bool {
	for month, seconds := range other.Months {
		for name := range seconds {
			if b.Months[month][name] < seconds[name] {
				return false
			}
		}
	}
	for meter, mark := range other.Marks {
		own, known := b.Marks[meter]
		forgotten := !known && mark.Day < 0
		if own.Number < mark.Number && !forgotten {
			return false
		}
	}
	return true
}
