package cut

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// span is where in its file a stream's first and last packets are.
type span struct {
	kind        string
	first, last int64
}

// readSpans gives those of all streams, by index, also of any that begin too late to be described.
func readSpans(ctx context.Context, dir string, r recording) (map[int]span, error) {
	spans := map[int]span{}
	err := job{
		program:   "ffprobe",
		arguments: slices.Concat(words("-of csv=p=0 -show_entries packet=codec_type,stream_index,pos"), input(r.path)),
		output: func(line string) {
			kind, rest, _ := strings.Cut(line, ",")
			var index int
			var at int64
			if _, err := fmt.Sscanf(rest, "%d,%d", &index, &at); err != nil {
				return
			}
			s, seen := spans[index]
			if !seen {
				s.first = at
			}
			spans[index] = span{kind: kind, first: s.first, last: at}
		},
	}.run(ctx, dir)
	return spans, err
}

// checkNoHandover refuses a broadcast whose picture or default sound goes on under other PIDs. ffmpeg takes those for
// other streams. It can be told to follow them, but then gives a stale packet at the end, which can add a false stretch.
func checkNoHandover(ctx context.Context, dir string, r recording) error {
	spans, err := twice(func() (map[int]span, error) { return readSpans(ctx, dir, r) })
	if err != nil {
		return err
	}
	for _, kept := range r.timed()[:min(2, 1+len(r.sounds))] {
		own := spans[kept.Index]
		for index, other := range spans {
			isKept := slices.ContainsFunc(r.sounds, func(s stream) bool { return s.Index == index })
			if !isKept && other.kind == own.kind && (other.first > own.last || other.last < own.first) {
				return fmt.Errorf("%s changes the PID of its %s near byte %d, and only one part would be published: "+
					"split the file there, and publish the parts as an .ffconcat list", r.path, own.kind, max(own.first, other.first))
			}
		}
	}
	return nil
}
