package cut

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// airedPacket is a packet as it is stored, on the file's own clock, which may jump.
type airedPacket struct {
	// at is where in the file it begins.
	at             int64
	decoded, shown float64
}

// airing is a stream's packets, in the file's order.
type airing struct {
	kind    string
	packets []airedPacket
}

// readAirings gives those of all streams, by index, also of any that begin too late to be described.
func readAirings(ctx context.Context, dir string, r recording) (map[int]airing, error) {
	airings := map[int]airing{}
	err := job{
		program:   "ffprobe",
		arguments: slices.Concat(words("-of csv=p=0 -show_entries packet=codec_type,stream_index,pts_time,dts_time,pos"), input(r.path)),
		output: func(line string) {
			var kind, shown, decoded, at string
			var index int
			if _, err := fmt.Sscan(strings.ReplaceAll(line, ",", " "), &kind, &index, &shown, &decoded, &at); err != nil {
				return
			}
			packets := airings[index].packets
			var p airedPacket
			if len(packets) > 0 { // What a packet doesn't say is as in the one before.
				p = packets[len(packets)-1]
			}
			p.at, p.decoded, p.shown = int64(numberOr(at, float64(p.at))), numberOr(decoded, p.decoded), numberOr(shown, p.shown)
			airings[index] = airing{kind, append(packets, p)}
		},
	}.run(ctx, dir)
	return airings, err
}

func numberOr(text string, otherwise float64) float64 {
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return otherwise
	}
	return value
}

// steps gives the seconds from each packet to the next, the least first.
func (a airing) steps() (steps []float64) {
	for i := 1; i < len(a.packets); i++ {
		steps = append(steps, a.packets[i].decoded-a.packets[i-1].decoded)
	}
	slices.Sort(steps)
	return steps
}

// longestBurst is for how many seconds a multiplex may send one stream while another waits.
const longestBurst = 1

// areSlides reports whether a stream with these steps pauses after most of its packets.
func areSlides(steps []float64) bool { return steps[len(steps)/2] > longestBurst }

// mayHoldAJump reports whether the longest of a stream's steps is no pause of slides. With no sound whose clock would
// jump too, that includes one which is unlike the rest.
func mayHoldAJump(steps []float64, silent bool) bool {
	const unlike = 20
	longest := steps[len(steps)-1]
	return longest >= jumpSeconds && (!areSlides(steps) || silent && longest > unlike*steps[len(steps)/2])
}

// longestStep gives the most seconds between two packets while the stream is on the air.
func (a airing) longestStep() float64 {
	const uneven = 1.75 // above telecine's three fields after two, and below a missing frame
	steps := a.steps()
	if len(steps) == 0 || areSlides(steps) { // The pauses of slides say nothing.
		return math.Inf(1)
	}
	return uneven * steps[len(steps)/2]
}

// without gives the stream's packets that come while another stream is off the air.
func (a airing) without(other airing) (alone []airedPacket) {
	longest, rest := other.longestStep(), a.packets
	for i, next := range other.packets {
		count := 0
		for count < len(rest) && rest[count].at < next.at {
			count++
		}
		run := rest[:count]
		rest = rest[count:]
		if count == 0 {
			continue
		}
		step := next.decoded - other.packets[max(0, i-1)].decoded
		paused := i == 0 || step < 0 || step > longest
		heldUp := run[count-1].decoded-run[0].decoded > longest+longestBurst
		if paused || heldUp {
			alone = append(alone, run...)
		}
	}
	return append(alone, rest...)
}

// nearlyAll is the share of a stream's packets that leaves room for ragged ends and dropouts.
const nearlyAll = 0.9

// standsIn gives the packets with which a stream takes the place of the kept one. It does so whenever that is off the
// air, unless it is a stream of its own: one that runs beside nearly all of the kept one, or that only has ragged ends.
func (a airing) standsIn(kept airing) []airedPacket {
	alone := a.without(kept)
	beside := len(a.packets) - len(alone)
	accompanies := beside > len(alone) && float64(len(kept.without(a))) <= max(1, (1-nearlyAll)*float64(len(kept.packets)))
	isRagged := len(alone) <= edgeFrames && float64(beside) >= nearlyAll*float64(len(a.packets))
	if accompanies || isRagged {
		return nil
	}
	return alone
}

// shuns reports whether a stream is more than a ragged end, and nearly all of it comes while the other is off the air.
func (a airing) shuns(other airing) bool {
	return len(a.packets) > edgeFrames && float64(len(a.without(other))) >= nearlyAll*float64(len(a.packets))
}

// checkNoHandover refuses a broadcast whose picture or default sound goes on under other PIDs. ffmpeg takes those for
// other streams. It can be told to follow them, but then gives a stale packet at the end, which can add a false stretch.
func checkNoHandover(r recording, airings map[int]airing) error {
	for _, kept := range r.timed()[:min(2, 1+len(r.sounds))] {
		own := airings[kept.Index]
		for index, other := range airings {
			isKept := slices.ContainsFunc(r.timed(), func(s stream) bool { return s.Index == index })
			if index == kept.Index || other.kind != own.kind {
				continue
			}
			takesTurns := other.shuns(own) && own.shuns(other) // It would pass for another language.
			if isKept && !takesTurns {
				continue
			}
			if lost := other.standsIn(own); len(lost) > 0 {
				return fmt.Errorf("%s changes the PID of its %s near byte %d, and only one part would be published: "+
					"split the file there, and publish the parts as an .ffconcat list", r.path, own.kind, lost[0].at)
			}
		}
	}
	return nil
}

// jumpSeconds is the step that ffmpeg takes for a jump of a broadcast's clock, and closes.
const jumpSeconds = 10

// keepsTime reports whether a broadcast has pauses, as slides do, that are not to be taken for jumps of its clock.
// No stream goes back, and either a sound runs on through all of the picture, or the streams are on one clock and
// none but slides has a step as long as a jump.
func keepsTime(r recording, airings map[int]airing) bool {
	picture := airings[r.picture.Index].packets
	var pauses, runsThrough, mayJump bool
	for _, s := range r.timed() {
		a := airings[s.Index]
		steps := a.steps()
		if len(steps) == 0 {
			continue
		}
		if steps[0] < 0 {
			return false
		}
		longest := steps[len(steps)-1]
		pauses = pauses || longest >= longestBurst
		from, to := a.packets[0].shown-jumpSeconds, a.packets[len(a.packets)-1].shown+jumpSeconds
		isBeside := func(p airedPacket) bool { return p.shown >= from && p.shown <= to }
		isOutside := func(p airedPacket) bool { return !isBeside(p) }
		runsThrough = runsThrough || s.Kind == "audio" && longest < jumpSeconds && !slices.ContainsFunc(picture, isOutside)
		mayJump = mayJump || mayHoldAJump(steps, len(r.timed()) == 1) || !slices.ContainsFunc(picture, isBeside)
	}
	return pauses && (runsThrough || !mayJump)
}
