package cut

import (
	"fmt"
	"math"
)

const (
	// resampleSlack is how far a sound may stray from its clock before ffmpeg's resampler drops samples, or adds silence.
	resampleSlack = 0.1
	// driftSlack is how many seconds of sound a whole film may lose in such slivers, as when a recorder's two clocks differ.
	driftSlack = 2
)

func heardFile(s stream) string { return fmt.Sprintf("heard-%d.txt", s.Index) }

// hearing gives the outputs that list each sound's decoded frames. Each has its own, or one that begins late would hold up the rest.
func (r recording) hearing() (arguments []string) {
	for _, s := range r.sounds {
		arguments = append(arguments, words("%s -c:a pcm_u8 -f framecrc %s", r.mapOf(s), heardFile(s))...)
	}
	return arguments
}

// readHeard gives those frames, by the stream's index.
func readHeard(dir string, r recording) (map[int][]span, error) {
	heard := map[int][]span{}
	for _, s := range r.sounds {
		frames, err := readListing(dir, heardFile(s))
		if err != nil {
			return nil, err
		}
		for _, f := range frames {
			heard[s.Index] = append(heard[s.Index], f.span())
		}
	}
	return heard, nil
}

// lateSound gives the seconds of a sound that are dropped because their time has passed, if they are more than slivers,
// and the time at which they become so.
func lateSound(frames []span) (lost, at float64) {
	const apart = 1 // Seconds between two drops, after which the second is another slip.
	var slip float64
	var isTooMuch bool
	played, lastDrop := math.Inf(-1), math.Inf(-1)
	for _, f := range frames {
		late := played - f.from
		if late > resampleSlack {
			if f.from > lastDrop+apart {
				slip = 0
			}
			lost, slip, lastDrop = lost+late, slip+late, f.from
		}
		if !isTooMuch && (slip > stepSlack || lost > driftSlack) {
			isTooMuch, at = true, played
		}
		if math.Abs(late) > resampleSlack {
			played = f.from
		}
		played += f.to - f.from
	}
	if !isTooMuch {
		return 0, 0
	}
	return lost, at
}

func checkLateSound(r recording, t timeline) error {
	if r.DropLateFrames || r.reelsLeadIn() {
		return nil
	}
	for _, s := range r.sounds {
		lost, at := lateSound(t.heard[s.Index])
		if lost > 0 {
			return fmt.Errorf("the clock of the sound in %s of %s goes back after %.1f s, and %.1f s of it would be lost. If it is several videos joined end to end, "+
				"publish them as an .ffconcat list. To publish it without that sound, give --drop-late-frames", s, r.path, at-t.start, lost)
		}
	}
	return nil
}
