package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/media/title"
)

// soundOverhang is the padding of a sound codec's last frames, which is not worth more picture.
const soundOverhang = 0.1

// timeline is the part of a recording that is published, in seconds on ffmpeg's clock.
type timeline struct {
	start float64
	motion
	frames int
	// source has the recording's own frames.
	source []frame
	// ragged is set if the recording begins with frames whose references were cut off.
	ragged bool
	// silent has the sound streams, by index, that hold nothing.
	silent map[int]bool
}

func (t timeline) seconds() float64 { return float64(t.frames) / t.perSecond() }

// packets gathers the lines of ffmpeg's framecrc format. Stream 0 is the picture.
type packets struct {
	ticks    map[int]float64 // seconds in each stream's unit of time
	ends     map[int]float64
	keyFound bool
	firstKey float64
	// beforeKey and leading are set by frames stored before the first key frame, or shown before it.
	beforeKey, leading bool
	// hasBlank is set by a frame whose bytes are all zeros.
	hasBlank bool
	// decoded has the times at which the picture's packets are decoded.
	decoded []float64
}

// leastBlankBytes is more than any coded frame has that may be all zeros.
const leastBlankBytes = 256

// survey reads the packets' times and decodes the picture, since the lengths, rates and sizes in a file's
// header are often missing or wrong.
func survey(ctx context.Context, dir string, r recording) (timeline, error) {
	p := packets{ticks: map[int]float64{}, ends: map[int]float64{}}
	decoded := frameLog{colours: map[colour]*colour{}}
	filters := strings.Join(append(r.aperture.filters(), showFrames(r.isReel || r.reelFrames != nil)), ",")
	arguments := slices.Concat(words("-nostdin -nostats -threads %d", decoderThreads), r.input(),
		r.maps(), words("-c copy -copyinkf -f framecrc pipe:1"),
		words("-map 0:%d -vf %s -autoscale 0 -fps_mode passthrough -enc_time_base %s -f null -", r.picture.Index, filters, fineClock))
	err := job{program: "ffmpeg", arguments: arguments, output: p.add, log: decoded.hear, overruns: r.overruns()}.run(ctx, dir)
	if err != nil {
		return timeline{}, err
	}
	if len(decoded.frames) == 0 {
		return timeline{}, damage{errors.New("no frame of it can be decoded")}
	}
	t := timeline{source: decoded.frames, ragged: p.beforeKey || p.leading, silent: map[int]bool{}}
	t.motion, err = findMotion(ctx, dir, r, t.source)
	if err != nil {
		return t, err
	}
	if p.beforeKey && p.keyFound {
		t.start = max(0, p.firstKey)
	}
	t.start = max(t.start, r.leadIn)
	end := max(p.ends[0], t.source[len(t.source)-1].at+1/t.perSecond()) // A packet may not say when it is shown.
	for i, s := range r.sounds {
		soundEnd := p.ends[i+1]
		t.silent[s.Index] = soundEnd <= t.start+soundOverhang
		if soundEnd > end+soundOverhang {
			end = soundEnd
		}
	}
	if err := cmp.Or(checkSteps(r, p.decoded), checkLateFrames(r, t), checkWhole(r, p, t.source, end), checkReelFrames(r, t)); err != nil {
		return t, err
	}
	if end-t.start > title.MaxChunks*chunkSeconds {
		return t, damage{fmt.Errorf("its timestamps span %.0f hours", (end-t.start)/3600)}
	}
	t.frames = max(1, int(math.Round((end-t.start)*t.perSecond())))
	return t, nil
}

func (p *packets) add(line string) {
	const key, discard = 1, 4
	var index int
	var unit string
	if _, err := fmt.Sscanf(line, "#tb %d: %s", &index, &unit); err == nil {
		p.ticks[index] = fraction(unit)
	}
	var decoded, shown, duration, size, checksum int64
	if _, err := fmt.Sscanf(line, "%d, %d, %d, %d, %d, 0x%x", &index, &decoded, &shown, &duration, &size, &checksum); err != nil {
		return
	}
	flags := uint64(key) // which goes without saying
	if _, rest, found := strings.Cut(line, "F=0x"); found {
		digits, _, _ := strings.Cut(rest, ",")
		flags, _ = strconv.ParseUint(digits, 16, 32)
	}
	at := float64(max(decoded, shown)) * p.ticks[index] // either may be missing, as the least int64
	if flags&discard == 0 {
		p.ends[index] = max(p.ends[index], at+float64(duration)*p.ticks[index])
	}
	if index != 0 {
		return
	}
	p.decoded = append(p.decoded, float64(decoded)*p.ticks[index])
	p.hasBlank = p.hasBlank || size >= leastBlankBytes && checksum == 0 // Adler-32, begun at 0
	switch {
	case p.keyFound:
		p.leading = p.leading || at < p.firstKey
	case flags&key != 0:
		p.keyFound, p.firstKey = true, at
	default:
		p.beforeKey = true
	}
}
