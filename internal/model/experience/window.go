package experience

// WindowSeconds is the time that figures cover. It is long enough for a line with few passengers to
// have a steady share.
const WindowSeconds = slots * slotSeconds

const slots, slotSeconds = 5, 60

// A window sums figures over the last WindowSeconds. It is small, since every vehicle has one.
type window struct {
	minutes [slots]int32
	parts   [slots][figureCount]float32
}

func minuteOf(now float64) int32 { return int32(now / slotSeconds) }

func (w *window) add(now float64, f *Figures) {
	minute := minuteOf(now)
	slot := minute % slots
	if w.minutes[slot] != minute {
		w.minutes[slot] = minute
		clear(w.parts[slot][:])
	}
	for figure, value := range f {
		w.parts[slot][figure] += float32(value)
	}
}

func (w *window) total(now float64) (f Figures) {
	for slot, minute := range w.minutes {
		if minute <= minuteOf(now)-slots {
			continue
		}
		for figure, value := range w.parts[slot] {
			f[figure] += float64(value)
		}
	}
	return f
}
