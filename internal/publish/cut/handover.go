package cut

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// longestPause is how many seconds may lie between a stream's packets while it is on the air.
const longestPause = 1

// span is where in its file the first and last of some packets are.
type span struct{ first, last int64 }

// airing is where a stream is on the air: a span for each run of its packets, in the file's order.
type airing struct {
	kind   string
	spans  []span
	latest float64 // the time of its last packet
}

func (a *airing) add(at int64, seconds float64) {
	if len(a.spans) == 0 || math.Abs(seconds-a.latest) > longestPause {
		a.spans = append(a.spans, span{first: at})
	}
	a.spans[len(a.spans)-1].last, a.latest = at, seconds
}

// isSlides reports whether each packet stands alone, so that its pauses say nothing.
func (a airing) isSlides() bool {
	return !slices.ContainsFunc(a.spans, func(s span) bool { return s.first != s.last })
}

// takesTurns reports whether two streams are never on the air together.
func takesTurns(a, b airing) bool {
	own, other := a.spans, b.spans
	if a.isSlides() || b.isSlides() {
		own, other = []span{{own[0].first, own[len(own)-1].last}}, []span{{other[0].first, other[len(other)-1].last}}
	}
	for len(own) > 0 && len(other) > 0 {
		switch {
		case own[0].last < other[0].first:
			own = own[1:]
		case other[0].last < own[0].first:
			other = other[1:]
		default:
			return false
		}
	}
	return true
}

// readAirings gives those of all streams, by index, also of any that begin too late to be described.
func readAirings(ctx context.Context, dir string, r recording) (map[int]airing, error) {
	airings := map[int]airing{}
	err := job{
		program:   "ffprobe",
		arguments: slices.Concat(words("-of csv=p=0 -show_entries packet=codec_type,stream_index,dts_time,pos"), input(r.path)),
		output: func(line string) {
			var kind, decoded string
			var index int
			var at int64
			if _, err := fmt.Sscan(strings.ReplaceAll(line, ",", " "), &kind, &index, &decoded, &at); err != nil {
				return
			}
			a := airings[index]
			seconds, err := strconv.ParseFloat(decoded, 64)
			if err != nil { // A packet need not have a time.
				seconds = a.latest
			}
			a.kind = kind
			a.add(at, seconds)
			airings[index] = a
		},
	}.run(ctx, dir)
	return airings, err
}

// checkNoHandover refuses a broadcast whose picture or default sound goes on under other PIDs. ffmpeg takes those for
// other streams. It can be told to follow them, but then gives a stale packet at the end, which can add a false stretch.
func checkNoHandover(ctx context.Context, dir string, r recording) error {
	airings, err := twice(func() (map[int]airing, error) { return readAirings(ctx, dir, r) })
	if err != nil {
		return err
	}
	for _, kept := range r.timed()[:min(2, 1+len(r.sounds))] {
		own := airings[kept.Index]
		for index, other := range airings {
			isKept := slices.ContainsFunc(r.sounds, func(s stream) bool { return s.Index == index })
			if !isKept && other.kind == own.kind && takesTurns(own, other) {
				return fmt.Errorf("%s changes the PID of its %s near byte %d, and only one part would be published: "+
					"split the file there, and publish the parts as an .ffconcat list", r.path, own.kind, max(own.spans[0].first, other.spans[0].first))
			}
		}
	}
	return nil
}
