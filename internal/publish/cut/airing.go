package cut

import (
	"cmp"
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
	at, size       int64
	decoded, shown float64
	lasts          float64
	// isTimed is set if it says when it is decoded, and saysShown if it says when it is shown.
	isTimed, saysShown bool
	// isHidden is set if it is only there for the decoder.
	isHidden bool
}

func (p airedPacket) span() span { return span{p.shown, p.shown + p.lasts} }

// airing is a stream's packets, in the file's order.
type airing struct {
	kind    string
	packets []airedPacket
	// encrypted is set if any of them is.
	encrypted bool
}

// readAirings gives those of all streams, by index, also of any that begin too late to be described.
func readAirings(ctx context.Context, dir string, r recording) (map[int]airing, error) {
	airings := map[int]airing{}
	note := func(line string) {
		var kind, shown, decoded, lasts, at, flags string
		var index int
		var size int64
		if _, err := fmt.Sscan(strings.ReplaceAll(line, ",", " "), &kind, &index, &shown, &decoded, &lasts, &size, &at, &flags); err != nil {
			return
		}
		packets := airings[index].packets
		var p airedPacket
		if len(packets) > 0 { // What a packet doesn't say is as in the one before.
			p = packets[len(packets)-1]
		}
		p.at, p.decoded, p.shown = int64(numberOr(at, float64(p.at))), numberOr(decoded, p.decoded), numberOr(shown, p.shown)
		p.size, p.isTimed, p.saysShown = size, decoded != "N/A", shown != "N/A"
		p.lasts, p.isHidden = numberOr(lasts, 0), strings.Contains(flags, "D")
		airings[index] = airing{kind, append(packets, p), airings[index].encrypted || strings.Contains(line, "Encryption info")}
	}
	entries := words("-of csv=p=0 -show_entries packet=codec_type,stream_index,pts_time,dts_time,duration_time,size,pos,flags:packet_side_data=side_data_type")
	for _, input := range r.readings() {
		err := job{program: "ffprobe", arguments: slices.Concat(entries, input), output: note}.run(ctx, dir)
		if err != nil {
			return nil, err
		}
	}
	return airings, nil
}

// isBlank reports a packet of subtitles that is too small for words. MP4 has one between any two cues.
func (a airing) isBlank(p airedPacket) bool { return a.kind == "subtitle" && p.size <= 2 }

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

// usualStep gives the median, or 0 for a still.
func (a airing) usualStep() float64 {
	steps := a.steps()
	if len(steps) == 0 {
		return 0
	}
	return max(0, steps[(len(steps)-1)/2])
}

func (a airing) goesBack() bool { return len(a.packets) > 1 && a.steps()[0] < 0 }

// runsOnAt gives a stream's time at a byte of the file, if its clock is unbroken for a burst before and after.
func (a airing) runsOnAt(at int64) (decoded float64, runsOn bool) {
	here, _ := slices.BinarySearchFunc(a.packets, at, byPlace)
	isUnbroken := func(direction int) bool {
		for i := here; i > 0 && i < len(a.packets); i += direction {
			if step := a.packets[i].decoded - a.packets[i-1].decoded; step < 0 || step > stepSlack {
				return false
			}
			if math.Abs(a.packets[i].decoded-a.packets[here].decoded) > longestBurst {
				return true
			}
		}
		return false
	}
	if !isUnbroken(-1) || !isUnbroken(1) {
		return 0, false
	}
	return a.packets[here].decoded, true
}

func byPlace(p airedPacket, at int64) int { return cmp.Compare(p.at, at) }

// uneven is a step that is above telecine's three fields after two, and below a missing frame.
const uneven = 1.75

// runsWith reports whether two streams begin and end together, but for ragged ends.
func (a airing) runsWith(other airing) bool {
	isNear := func(p, q airedPacket) bool { return math.Abs(p.decoded-q.decoded) <= longestBurst }
	own, others := a.packets, other.packets
	return len(own) > 0 && len(others) > 0 && isNear(own[0], others[0]) && isNear(own[len(own)-1], others[len(others)-1])
}

// lacksLastFrames reports whether a steady picture has a hole among its last frames. Frames are stored out of order, so a
// file that is cut between two of them mostly has.
func (a airing) lacksLastFrames() bool {
	last := airing{packets: a.packets[max(0, len(a.packets)-2*edgeFrames):]}
	var shown []float64
	for _, p := range last.packets {
		shown = append(shown, p.shown)
	}
	shown = slices.Compact(slices.Sorted(slices.Values(shown)))
	steps, n := last.steps(), len(shown)
	if n < len(last.packets) || n < 3 { // MPEG-PS may not say when each is shown.
		return false
	}
	longest := steps[len(steps)-1]
	return longest <= uneven*steps[0] && max(shown[n-1]-shown[n-2], shown[n-2]-shown[n-3]) > uneven*longest
}

// without gives the stream's packets that come while another stream is off the air.
func (a airing) without(other airing) (alone []airedPacket) {
	longest, rest := uneven*other.usualStep(), a.packets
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

// shuns reports whether a stream is more than a ragged end, and nearly all of it comes while the other is off the air.
func (a airing) shuns(other airing) bool {
	const nearlyAll = 0.9
	return len(a.packets) > edgeFrames && float64(len(a.without(other))) >= nearlyAll*float64(len(a.packets))
}

// checkNoHandover refuses a broadcast whose picture or default sound goes on under another PID. ffmpeg takes that for
// another stream: a second picture, or another language.
func checkNoHandover(r recording, airings map[int]airing) error {
	for _, kept := range r.timed()[:min(2, 1+len(r.sounds))] {
		own := airings[kept.Index]
		for index, other := range airings {
			if index != kept.Index && other.kind == own.kind && other.shuns(own) && own.shuns(other) {
				return fmt.Errorf("%s changes the PID of its %s near byte %d, and only one part would be published: "+
					"split the file there, and publish the parts as an .ffconcat list", r.path, own.kind, max(own.packets[0].at, other.packets[0].at))
			}
		}
	}
	return nil
}
