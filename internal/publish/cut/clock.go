package cut

import (
	"fmt"
	"math"
	"slices"
)

// Each frame of the picture is published at the time that the file gives it. Only a broadcast's clock may jump, and
// ffmpeg then closes the gap. It takes any long step for a jump, so it may do that only where the file shows one,
// and what it has done is checked frame by frame.

const (
	// jumpSeconds is the step that ffmpeg takes for a jump. A shorter one is a pause, unless the file marks it.
	jumpSeconds = 10
	// longestBurst is for how many seconds a multiplex may send one stream while another waits.
	longestBurst = 1
	// seamSeconds is for how long a frame may be held at a jump, since the parts' sounds don't end with their pictures.
	seamSeconds = 0.25
	// jitter is how many frames in a row may be stamped too early with no break in the recording.
	jitter = 2
)

// clock is how a broadcast's times are read.
type clock struct {
	// closeAbove is the least gap that ffmpeg closes, in seconds. If it is 0, ffmpeg leaves all times as they are.
	closeAbove float64
	// steps has the seconds before each packet of the picture, and NaN at a jump. It is nil if any will do.
	steps []float64
	usual float64
}

func (c *clock) isMended() bool { return c != nil && c.closeAbove > 0 }

func (c *clock) arguments() []string {
	if !c.isMended() {
		return words("-copyts -start_at_zero")
	}
	return words("-dts_delta_threshold %f", c.closeAbove)
}

func unsettled(r recording, what string) error {
	return fmt.Errorf("%s %s. Give --pauses keep to hold the picture through every gap in its clock, or --pauses close to close those of over %d s. "+
		"If it is several videos joined end to end, publish them as an .ffconcat list", r.path, what, jumpSeconds)
}

// readClock tells a broadcast's jumps from its pauses. A step back is a jump. A gap is a pause if a sound plays in it, and
// otherwise a jump if MPEG-TS marks a break there. A long one with no mark could be either.
func readClock(r recording, airings map[int]airing) (c clock, err error) {
	picture := airings[r.picture.Index].packets
	c.usual, c.steps = airings[r.picture.Index].usualStep(), make([]float64, len(picture))
	leastJump := math.Inf(1)
	for i := 1; i < len(picture); i++ {
		before, after := picture[i-1], picture[i]
		c.steps[i] = after.decoded - before.decoded
		gap := c.steps[i] - c.usual
		isBack := min(after.decoded, after.shown+lengthSlack) < before.decoded // ffprobe may make up the last time of decoding.
		standsStill := c.steps[i] == 0 && after.isTimed && c.usual > 0         // Where few packets are timed, it may give one time to two.
		switch {
		case isBack || standsStill:
			c.steps[i], leastJump = math.NaN(), min(leastJump, 2*jumpSeconds)
		case gap < longestBurst || r.soundsBetween(airings, before.decoded+gap/4, after.decoded-gap/4):
		case r.breaksBetween(before, after):
			c.steps[i], leastJump = math.NaN(), min(leastJump, gap)
		case gap > jumpSeconds:
			err = unsettled(r, fmt.Sprintf("has a gap of %.0f s near byte %d, and nothing says whether that is a pause or a jump of its clock", gap, after.at))
		}
	}
	if !math.IsInf(leastJump, 1) {
		c.closeAbove = min(jumpSeconds, 0.9*leastJump)
	}
	goesBack := slices.ContainsFunc(r.timed(), func(s stream) bool { return airings[s.Index].goesBack() })
	back, forward := r.loneJumps(airings)
	if forward != "" {
		err = unsettled(r, "has a gap in the clock of "+forward)
	}
	switch {
	case back != "" && r.DropLateFrames:
		return clock{}, nil
	case back != "":
		return c, fmt.Errorf("in %s, the clock goes back for %s, so sound and picture would part. "+
			"To publish it without what comes too late, give --drop-late-frames", r.path, back)
	case r.Pauses == closePauses:
		return clock{closeAbove: jumpSeconds}, nil
	case r.Pauses == keepPauses && goesBack:
		return clock{closeAbove: math.MaxInt32}, nil
	case r.Pauses == keepPauses:
		return clock{}, nil
	case goesBack && c.closeAbove == 0:
		c.closeAbove = jumpSeconds
	}
	return c, err
}

// loneJumps says where the picture's clock jumps while a sound's runs on, or the reverse. A splice moves them all.
func (r recording) loneJumps(airings map[int]airing) (back, forward string) {
	search := func(s, other stream) {
		own := airings[s.Index].packets
		for i := 1; i < len(own); i++ {
			step := own[i].decoded - own[i-1].decoded
			if step >= -stepSlack && step <= jumpSeconds {
				continue
			}
			where := fmt.Sprintf("%s alone, near byte %d", s, own[i].at)
			switch now, runsOn := airings[other.Index].runsOnAt(own[i].at); {
			case runsOn && step < 0:
				back = where
			case runsOn && own[i].decoded > now+jumpSeconds:
				forward = where
			}
		}
	}
	for _, sound := range r.sounds {
		search(sound, r.picture)
		search(r.picture, sound)
	}
	return back, forward
}

// tsPrefix is the time code before each packet of a Blu-ray's MPEG-TS, which ffprobe may count to the packet.
const tsPrefix = 4

func (r recording) breaksBetween(before, after airedPacket) bool {
	return slices.ContainsFunc(r.transport.Breaks, func(at int64) bool { return at > before.at+tsPrefix && at <= after.at+tsPrefix })
}

func (r recording) soundsBetween(airings map[int]airing, from, to float64) bool {
	isBetween := func(p airedPacket) bool { return p.shown > from && p.shown < to }
	return slices.ContainsFunc(r.sounds, func(s stream) bool { return slices.ContainsFunc(airings[s.Index].packets, isBetween) })
}

// checkSteps refuses a broadcast whose picture's packets, which ffmpeg decodes at these times, have not kept their steps.
func checkSteps(r recording, decoded []float64) error {
	for i := 1; r.clock.isMended() && i < min(len(decoded), len(r.clock.steps)); i++ {
		step, own := decoded[i]-decoded[i-1], r.clock.steps[i]
		isFrozen := math.IsNaN(own) && step > r.clock.usual+seamSeconds
		if isFrozen || math.Abs(step-own) > seamSeconds {
			return unsettled(r, fmt.Sprintf("has jumps of its clock, and closing them would add a frozen stretch or take out a pause after %.1f s", decoded[i-1]-decoded[0]))
		}
	}
	return nil
}

// lateFrames finds the frames whose time has passed, or which a closed gap leaves no room for. It gives the seconds after which each comes.
func lateFrames(r recording, t timeline) (lostAfter []float64) {
	slot := func(at float64) float64 { return math.Round((at - t.start) * t.perSecond()) }
	first, latest, inARow := t.source[0].at, math.Inf(-1), 0
	for _, f := range t.source {
		isCrowdedOut := r.clock.isMended() && f.at-latest < r.clock.usual*(1-rateSlack) && slot(f.at) <= slot(latest)
		inARow++
		if f.at > latest {
			latest, inARow = f.at, 0
		}
		leadsIn := r.reelsLeadIn() || f.at == first && latest == first
		if isCrowdedOut || inARow > jitter && !leadsIn {
			lostAfter = append(lostAfter, latest-first)
		}
	}
	return lostAfter
}

func checkLateFrames(r recording, t timeline) error {
	lostAfter := lateFrames(r, t)
	if lostAfter == nil || r.DropLateFrames {
		return nil
	}
	return fmt.Errorf("the clock of %s goes back after %.1f s, and at least %d of its %d frames would be lost. If it is several videos joined end to end, "+
		"publish them as an .ffconcat list. To publish it without those frames, give --drop-late-frames", r.path, lostAfter[0], len(lostAfter), len(t.source))
}
