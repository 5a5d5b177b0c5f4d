package cut

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/media/container"
)

const (
	// lastResortPixels is 426 by 240, the usual size for about 140 kbps.
	lastResortPixels = 426 * 240
	// lastResortPreset costs little at that size. It looks further ahead, and so spends more of x264's buffer.
	lastResortPreset, presetOvershoot = "medium", 1.12
	// speechBitRate keeps speech clear up to speechCutoff, in one channel or in two that are the same.
	speechBitRate, speechCutoff = 40e3, 8000
	// surroundBitRate is for each channel of a sound that has more.
	surroundBitRate = 16e3
	// mostChannels are encoded again. Releases of ffmpeg disagree on the layout of eight, and later ones can't write it as ADTS.
	mostChannels = 6
	// soundContext is how many frames before and after a segment are encoded with it, so that it joins its neighbours as if they were one.
	soundContext = 12
)

// A Passage is a segment's sound between those of its neighbours, which may be nil.
type Passage struct{ Before, Own, After container.Sound }

// BitRate gives that of its last resort.
func (p Passage) BitRate() float64 {
	const worthEncoding = 1.25
	wanted := max(speechBitRate, surroundBitRate*float64(p.Own.Channels()))
	if p.Own.BitRate() < worthEncoding*wanted || p.Own.Channels() > mostChannels {
		return p.Own.BitRate()
	}
	return wanted
}

// withContext gives the frames to encode, and how many of them come before its own.
func (p Passage) withContext() (frames container.Sound, before int) {
	if p.Own.IsLike(p.Before) {
		frames = slices.Clone(p.Before[max(0, len(p.Before)-soundContext):])
	}
	before, frames = len(frames), append(frames, p.Own...)
	if p.Own.IsLike(p.After) {
		frames = append(frames, p.After[:min(len(p.After), soundContext)]...)
	}
	return frames, before
}

// within finds the passage's own frames among the encoder's, which begin with one of silence. It gives the original's where they
// don't correspond: HE-AAC passes for plain AAC until it is decoded.
func (p Passage) within(encoded container.Sound) container.Sound {
	frames, before := p.withContext()
	if !encoded.IsLike(p.Own) || len(encoded) <= len(frames) {
		return p.Own
	}
	return encoded[1+before:][:len(p.Own)]
}

// LastResort gives a raw picture of about so many bytes, as Shrink does, unless the segment has none. It also gives each sound again,
// frame for frame.
func LastResort(ctx context.Context, dir string, segment Segment, pictureBytes float64, passages []Passage) (picture []byte, sounds []container.Sound, err error) {
	const pictureName = "picture"
	if !segment.Look.IsHEVC() {
		pictureBytes /= presetOvershoot
	}
	var inputs, outputs []string
	count := 0
	if segment.Look.picture.Width > 0 {
		inputs, outputs, count = segment.input(), append(segment.output(fitLastResort, pictureBytes, lastResortPreset), pictureName), 1
		err = segment.write(dir)
	}
	names := make([]string, len(passages))
	for i, p := range passages {
		if p.BitRate() == p.Own.BitRate() {
			continue
		}
		names[i] = soundName(i)
		frames, _ := p.withContext()
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, names[i]+".aac"), slices.Concat(frames...), 0o600))
		inputs = append(inputs, words("-f aac -i %s.aac", names[i])...)
		outputs = slices.Concat(outputs, words("-map %d:a", count), p.encoder(), words("-f adts %s", names[i]))
		count++
	}
	if err == nil && count > 0 {
		err = ffmpeg(func(int64) {}, words("-y -noautorotate"), inputs, outputs).run(ctx, dir)
	}
	if err == nil && segment.Look.picture.Width > 0 {
		picture, err = os.ReadFile(filepath.Join(dir, pictureName))
	}
	for i := 0; err == nil && i < len(passages); i++ {
		var b []byte
		if names[i] != "" {
			b, err = os.ReadFile(filepath.Join(dir, names[i]))
		}
		sounds = append(sounds, passages[i].within(container.ReadSound(b)))
	}
	return picture, sounds, err
}

// encoder keeps the layout, which a player can't change within a variant. Two channels that are the same cost as little as one.
// At this rate the default coder leaves ten times the noise: see journal/last-resort-for-every-title.md.
func (p Passage) encoder() []string {
	arguments := words("-c:a aac -aac_coder fast -aac_pns 0 -aac_is 0 -b:a %.0f -cutoff %d", p.BitRate(), speechCutoff)
	if p.Own.Channels() == 2 {
		arguments = append(arguments, words("-aac_ms 1 -af pan=stereo|c0=0.5*c0+0.5*c1|c1=0.5*c0+0.5*c1")...)
	}
	return arguments
}

func fitLastResort(lines int) string {
	return scaleBy(fmt.Sprintf("min(1\\,sqrt(%d/(iw*ih)))", lastResortPixels), lines)
}
