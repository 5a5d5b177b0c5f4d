package rollout

import "math"

// An access point whose backhaul keeps dropping out would cost the fleet two placements each time: one to do without it,
// and one to take it back. So the leader waits for one that has lately kept coming back, for a little longer than it has needed.
// A power cut ends that wait. journal/flapping.md has the options.

const (
	// Each return adds one to a score that halves in flapHalfLife. An access point flaps while it has flapScore,
	// which takes two returns within minutes, or one every 20. mostFlapScore has one that is mended forgotten in 45.
	flapHalfLife  = 1800
	flapScore     = 1.5
	mostFlapScore = 4
	// It is awaited for gapMargin times its longest silence and an attempt to reconnect, up to longestGap.
	// Viewers would miss its early chunks in a longer silence, so that is a loss like any other.
	gapMargin      = 1.5
	attemptSeconds = 15
	longestGap     = 120
)

// flaps is what the leader remembers of an access point's short silences.
type flaps struct {
	// score is as of backAt, its last return.
	score, backAt float64
	longest       float64
}

func (f *flaps) scoreAt(now float64) float64 {
	return f.score * math.Exp2(-max(now-f.backAt, 0)/flapHalfLife)
}

func (f *flaps) flapping(now float64) bool {
	return f.score >= flapScore && f.scoreAt(now) >= flapScore
}

// noteReturn takes the end of a silence that was not the origin's fault.
func (f *flaps) noteReturn(now, silence float64) {
	if silence > longestGap {
		return
	}
	earlier := f.scoreAt(now)
	// Old silences fade as the score does.
	f.longest = max(silence, f.longest*min(earlier, 1))
	f.score, f.backAt = min(earlier+1, mostFlapScore), now
}

// patience gives how long a silence that has begun at the given time is no loss.
func (f *flaps) patience(silentAt float64) float64 {
	if !f.flapping(silentAt) {
		return 0
	}
	return min(gapMargin*f.longest+attemptSeconds, longestGap)
}

// answers reports whether a member is up, or is expected back at any moment.
func (m *member) answers() bool { return m.Health == Up || m.awaited }
