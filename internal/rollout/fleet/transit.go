package fleet

import "math"

// transitWindow, in seconds, is longer than a sender writes to a connection that stands still.
const transitWindow = 120

// A transit tells how long each of one sender's messages was held up, in a silent link or in the socket of a paused node.
// It compares the two steady clocks, and takes the quickest of the recent messages to have come at once.
type transit struct {
	// quickest is the least lead of the receiver's clock in this window, which began at from, and in the one before.
	quickest [2]float64
	from     float64
}

// of takes the sender's clock, which is 0 if it tells none, and the receiver's.
func (t *transit) of(sent, received float64) (seconds float64) {
	if sent <= 0 || math.IsNaN(sent) || math.IsInf(sent, 0) {
		return 0
	}
	lead := received - sent
	switch {
	case t.from == 0:
		t.quickest, t.from = [2]float64{lead, lead}, sent
	case sent > t.from+transitWindow:
		t.quickest, t.from = [2]float64{lead, t.quickest[0]}, sent
	default:
		t.quickest[0] = min(t.quickest[0], lead)
	}
	return lead - min(t.quickest[0], t.quickest[1])
}
