package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"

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
	// texts has the subtitles and captions, once they are read.
	texts []text
}

func (t timeline) film() span { return span{t.start, t.start + t.seconds()} }

// captionedFrames counts those of the source that have closed captions.
func (t timeline) captionedFrames() (count int) {
	for _, f := range t.source {
		if f.hasCaptions {
			count++
		}
	}
	return count
}

func (t timeline) seconds() float64 { return float64(t.frames) / t.perSecond() }

// packets gathers those that ffmpeg has copied. Stream 0 is the picture.
type packets struct {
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
	p := packets{all: map[int][]airedPacket{}, ends: map[int]float64{}}
	frames, err := decodeAll(ctx, dir, r, &p)
	if err != nil {
		return timeline{}, err
	}
	t := timeline{source: frames, ragged: p.beforeKey || p.leading, silent: map[int]bool{}}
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

// decodeAll gives the picture's frames, and adds every packet to p. It leaves the files of hearing in dir.
func decodeAll(ctx context.Context, dir string, r recording, p *packets) (frames []frame, err error) {
	const copiedFile, sumsFile = "copied.txt", "sums.txt"
	wantsSums, sink := r.isReel || r.reelFrames != nil, "-f null -"
	filters := strings.Join(append(r.aperture.filters(), "settb=AVTB", markFrames(toOutput)), ",")
	if wantsSums { // ffmpeg would convert each frame to the first one's format.
		filters, sink = filters+","+asBT709+",format=yuv420p", "-c:v rawvideo -f framecrc "+sumsFile
	}
	arguments := slices.Concat(words("-y -threads %d", decoderThreads), r.input(),
		r.maps(), words("-c copy -copyinkf -f framecrc %s", copiedFile), r.hearing(),
		words("-map 0:%d -vf %s -noautoscale -fps_mode passthrough -enc_time_base %s %s", r.picture.Index, filters, fineClock, sink))
	var times []float64
	hear := func(line string) {
		if micros, isMark := readMark(line); isMark {
			times = append(times, float64(micros)/1e6)
		}
	}
	var probing sync.WaitGroup
	var probeErr error
	probing.Go(func() { frames, probeErr = probeFrames(ctx, dir, r, decoderThreads) })
	err = job{program: "ffmpeg", arguments: arguments, output: hear, overruns: r.overruns()}.run(ctx, dir)
	probing.Wait()
	if err == nil && len(times) == 0 {
		err = damage{errors.New("no frame of it can be decoded")}
	}
	if err == nil && probeErr == nil && len(frames) < len(times) { // With several threads, ffprobe may drop the frames before a broken last one.
		frames, probeErr = probeFrames(ctx, dir, r, 1)
	}
	if err := cmp.Or(err, probeErr); err != nil {
		return nil, err
	}
	copied, err := readListing(dir, copiedFile)
	sums := make([]listedPacket, len(frames))
	if err == nil && wantsSums {
		sums, err = readListing(dir, sumsFile)
	}
	if err != nil || len(times) != len(frames) || len(sums) != len(frames) {
		return nil, cmp.Or(err, error(errReadingsDiffer))
	}
	for i := range frames {
		frames[i].at, frames[i].sum = times[i], sums[i].checksum
	}
	for _, packet := range copied {
		p.add(packet)
	}
	return frames, nil
}

func (p *packets) add(packet listedPacket) {
	p.all[packet.stream] = append(p.all[packet.stream], packet.airedPacket)
	if !packet.isHidden {
		p.ends[packet.stream] = max(p.ends[packet.stream], packet.span().to)
	}
	if packet.stream != 0 {
		return
	}
	p.decoded = append(p.decoded, packet.decoded)
	p.hasBlank = p.hasBlank || packet.size >= leastBlankBytes && packet.checksum == 0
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
