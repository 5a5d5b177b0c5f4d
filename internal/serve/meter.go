package serve

// loadMemory is the time over which load is averaged, in seconds.
const loadMemory = 120

// meter averages the use of the links over time.
type meter struct {
	load Load
	at   float64
	// age is the time averaged so far, so that a new meter is not biased toward idle.
	age     float64
	started bool

	radio, backhaul, price float64 // since the last Step
}

func (m *meter) advance(now float64) {
	if !m.started {
		m.at, m.started = now, true
	}
	passed := now - m.at
	if passed <= 0 {
		return
	}
	m.at, m.age = now, min(m.age+passed, loadMemory)
	weight := float32(min(passed/m.memory(), 1))
	m.load.Radio += weight * (float32(m.radio) - m.load.Radio)
	m.load.Backhaul += weight * (float32(m.backhaul) - m.load.Backhaul)
	m.load.Price += weight * (float32(m.price) - m.load.Price)
	m.load.Crowd -= weight * m.load.Crowd
}

func (m *meter) memory() float64 { return max(m.age, loadMemory/6) }

// arrive counts a tablet's whole stay when it begins, since a tablet leaves without a word.
func (m *meter) arrive(now float64, l Look) {
	m.advance(now)
	if l.Stay > 0 {
		m.load.Crowd += min(l.Stay, loadMemory/2) / float32(m.memory())
	}
	if l.Pace > 0 {
		m.load.Pace += (min(l.Pace, 16) - m.load.Pace) / 16
	}
}
