package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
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
	// heard has each sound's decoded frames, and copied the packets of the picture and each sound, by index.
	heard  map[int][]span
	copied map[int]airing
	// origin is the time on the file's clock at which ffmpeg's begins.
	origin float64
	// captionBytes counts those of the closed captions in the picture.
	captionBytes int
	// texts has the subtitles and captions, once they are read.
	texts []text
}

func (t timeline) film() span { return span{t.start, t.start + t.seconds()} }

func (t timeline) seconds() float64 { return float64(t.frames) / t.perSecond() }

// packets gathers the lines of ffmpeg's framecrc format. Stream 0 is the picture.
type packets struct {
	listing
	all      map[int][]airedPacket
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

// survey reads the packets' times and decodes the picture and the sounds, since the lengths, rates and sizes in a file's
// header are often missing or wrong.
func survey(ctx context.Context, dir string, r recording) (timeline, error) {
	p := packets{listing: listing{}, all: map[int][]airedPacket{}, ends: map[int]float64{}}
	decoded := frameLog{colours: map[colour]*colour{}, declared: r.declared}
	filters := strings.Join(append(r.aperture.filters(), showFrames(r.isReel || r.reelFrames != nil)), ",")
	arguments := slices.Concat(words("-y -nostdin -nostats -threads %d", decoderThreads), r.input(),
		r.maps(), words("-c copy -copyinkf -f framecrc pipe:1"), r.hearing(),
		words("-map 0:%d -vf %s -autoscale 0 -fps_mode passthrough -enc_time_base %s -f null -", r.picture.Index, filters, fineClock))
	err := job{program: "ffmpeg", arguments: arguments, output: p.add, log: decoded.hear, overruns: r.overruns()}.run(ctx, dir)
	if err != nil {
		return timeline{}, err
	}
	if len(decoded.frames) == 0 {
		return timeline{}, damage{errors.New("no frame of it can be decoded")}
	}
	t := timeline{source: decoded.frames, ragged: p.beforeKey || p.leading, silent: map[int]bool{}}
	t.captionBytes = decoded.captionBytes
	t.copied, t.origin = p.byIndex(r), p.origin(r)
	t.heard, err = readHeard(dir, r)
	if err != nil {
		return t, err
	}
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
	if err := cmp.Or(checkSteps(r, p.decoded), checkLateFrames(r, t), checkWhole(r, p, t.source, end), checkReelFrames(r, t), checkLateSound(r, t), checkInpoints(r, t)); err != nil {
		return t, err
	}
	if listed := r.listedEnd(); listed > 0 && listed-t.origin > end+stepSlack {
		end = listed - t.origin
	}
	if edited := r.editedEnd() - t.origin; end > edited+editSlack {
		end = edited
	}
	if end-t.start > title.MaxChunks*chunkSeconds {
		return t, damage{fmt.Errorf("its timestamps span %.0f hours", (end-t.start)/3600)}
	}
	t.frames = max(1, int(math.Round((end-t.start)*t.perSecond())))
	return t, nil
}

func (p *packets) add(line string) {
	packet, ok := p.read(line)
	if !ok {
		return
	}
	p.all[packet.stream] = append(p.all[packet.stream], packet.airedPacket)
	if !packet.isHidden {
		p.ends[packet.stream] = max(p.ends[packet.stream], packet.span().to)
	}
	if packet.stream != 0 {
		return
	}
	p.decoded = append(p.decoded, packet.decoded)
	p.hasBlank = p.hasBlank || packet.size >= leastBlankBytes && packet.isZeros
	switch {
	case p.keyFound:
		p.leading = p.leading || packet.shown < p.firstKey
	case packet.isKey:
		p.keyFound, p.firstKey = true, packet.shown
	default:
		p.beforeKey = true
	}
}

func (p *packets) byIndex(r recording) map[int]airing {
	airings := map[int]airing{}
	for i, s := range r.timed() {
		airings[s.Index] = airing{kind: s.Kind, packets: p.all[i]}
	}
	return airings
}

// origin gives how far ffmpeg has moved the first packet that says when it is shown. All others must move as far.
func (p *packets) origin(r recording) float64 {
	for i, s := range r.timed() {
		own, copied := r.airings[s.Index].packets, p.all[i]
		if len(own) > 0 && len(copied) > 0 && own[0].saysShown && s.Disposition.Cover == 0 {
			return own[0].shown - copied[0].shown
		}
	}
	return 0
}
