package cut

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
)

const (
	packageFolder = "package"

	// topQuality is an x264 rate factor that looks like the source on a tablet. Beyond the
	// other two, more bytes show nothing, and fewer leave no picture worth watching.
	topQuality, bestQuality, worstQuality = 21, 10, 42
	// usualStep is how far the rate factor rises for half the bytes, by x264's design. For grain
	// it is as little as leastStep. A measured step outside these bounds is chance.
	usualStep, leastStep, mostStep = 6, 1.5, 12
	// topBitRate keeps a chunk to about 3 MB, which one short contact can carry.
	topBitRate = 5.5e6
	// soundBitRate is transparent in stereo AAC, and leastSoundBitRate keeps speech clear.
	soundBitRate, leastSoundBitRate = 160e3, 32e3

	// sizeSlack is how far a rung may miss its bytes before it is worth encoding again.
	sizeSlack = 0.15
	maxTries  = 3
	// leastChange is the change of rate factor that moves the size by a few percent.
	leastChange = 0.3
	// fullHD is the largest picture that the lower rungs' bit rates can fill, by its shorter side.
	fullHD = 1080
)

// frameOverhead is the bytes for a frame of any size: its headers, and in MPEG-TS half a packet of stuffing.
var frameOverhead = map[container.Format]float64{container.TS: 120, container.MP4: 12}

// rung is one size of the picture.
type rung struct {
	name string
	// bytes and side are fractions of the top rung's.
	bytes, side float64

	quality      float64
	soundBitRate float64
	// triedQuality is that of the try before, whose picture was too large by triedHalvings.
	triedQuality, triedHalvings float64
}

// nextQuality gives the quality at which the picture would be smaller by so many halvings.
func (r *rung) nextQuality(halvings float64) float64 {
	change := usualStep * max(halvings, -1) // a leap up would hit the cap on bit rate, and teach nothing
	if r.triedQuality != 0 {
		step := (r.quality - r.triedQuality) / (r.triedHalvings - halvings)
		change = min(max(step, leastStep), mostStep) * halvings
	}
	r.triedQuality, r.triedHalvings = r.quality, halvings
	return min(max(r.quality+change, bestQuality), worstQuality)
}

// scale gives the filter that makes the rung's size of the top one's, with a multiple of so many lines.
func (r *rung) scale(lines int) string {
	return scaleBy(fmt.Sprintf("%f*min(1\\,%d/min(iw\\,ih))", r.side, fullHD), lines)
}

func scaleBy(factor string, lines int) string {
	return fmt.Sprintf("scale=2*ceil(iw*%s/2-0.5):%d*ceil(ih*%[1]s/%[2]d-0.5)", factor, lines)
}

// ladder gives 1080, 720, 540 and 360 lines from full HD.
func ladder() []*rung {
	return []*rung{
		{name: "index", bytes: 1, side: 1, soundBitRate: soundBitRate},
		{name: "half", bytes: 1. / 2, side: 2. / 3},
		{name: "quarter", bytes: 1. / 4, side: 1. / 2},
		{name: "eighth", bytes: 1. / 8, side: 1. / 3},
	}
}

// packer cuts the converted streams in dir into the package. A lone sound goes into the picture's
// chunks, so that a view has one track to fetch. Several get a playlist each.
type packer struct {
	dir string
	recording
	timeline
	format  container.Format
	rungs   []*rung
	advance func(int64)
}

func (p packer) soundIsInChunks() bool { return len(p.sounds) == 1 }

func (p packer) pack(ctx context.Context) error {
	arguments := slices.Concat(words("-map 0:v -c:v copy"), p.soundOf(p.rungs[0]), p.chunks(p.rungs[0].name))
	if !p.soundIsInChunks() {
		for i := range p.sounds {
			arguments = slices.Concat(arguments, p.aac(i, soundBitRate), p.chunks(soundName(i)))
		}
	}
	if err := p.job(p.advance, arguments).run(ctx, p.dir); err != nil {
		return err
	}
	if err := p.packLowerRungs(ctx); err != nil {
		return err
	}
	return p.writeTopPlaylist(ctx)
}

func (p packer) job(advance func(int64), outputs []string) job {
	inputs := words("-y -copyts -i %s", pictureFile)
	for _, s := range p.sounds {
		inputs = append(inputs, "-i", soundFile(s))
	}
	return ffmpeg(advance, inputs, outputs)
}

// packLowerRungs encodes from the top rung's own frames, so key frames and timestamps are the same.
// Each is at a constant quality, which keeps its share of the bytes chunk by chunk, and that
// quality is corrected until the whole has about the right size.
func (p packer) packLowerRungs(ctx context.Context) error {
	top, err := p.measure(p.rungs[0].name)
	if err != nil {
		return err
	}
	pending := p.rungs[1:]
	for _, r := range pending {
		r.quality = topQuality
		quarterOfRung := top.meanBitRate * r.bytes / 4
		r.soundBitRate = min(soundBitRate, max(soundBitRate*r.bytes, quarterOfRung, leastSoundBitRate))
	}
	for try := 0; try < maxTries && len(pending) > 0; try++ {
		var jobs []job
		advance := p.advance
		for _, r := range pending {
			jobs = append(jobs, p.job(advance, slices.Concat(pictureOf(r, top), p.soundOf(r), p.chunks(r.name))))
			advance = func(int64) {} // The largest takes longest.
		}
		if err := together(ctx, p.dir, jobs); err != nil {
			return err
		}
		pending, err = p.correct(pending, top.meanBitRate)
		if err != nil {
			return err
		}
	}
	return nil
}

// correct changes the quality of the rungs that missed their size, and returns them.
func (p packer) correct(rungs []*rung, topRate float64) (again []*rung, err error) {
	for _, r := range rungs {
		got, err := p.measure(r.name)
		if err != nil {
			return nil, err
		}
		wanted := topRate * r.bytes
		fixed := 8 * frameOverhead[p.format] * p.perSecond()
		if p.soundIsInChunks() {
			fixed += r.soundBitRate
		}
		halvings := math.Log2(max(got.meanBitRate-fixed, 1) / max(wanted-fixed, 1))
		quality := r.nextQuality(halvings)
		if math.Abs(got.meanBitRate/wanted-1) > sizeSlack && math.Abs(quality-r.quality) >= leastChange {
			r.quality = quality
			again = append(again, r)
		}
	}
	return again, nil
}

// pictureOf holds a rung to its share of the top rung's busiest chunk.
func pictureOf(r *rung, top measurement) []string {
	scale := words("-map 0:v -vf %s", r.scale(2))
	return slices.Concat(scale, h264(r.quality, min(topBitRate, top.peakBitRate)*r.bytes, topBitRate*r.bytes))
}

func (p packer) soundOf(r *rung) []string {
	if !p.soundIsInChunks() {
		return nil
	}
	return p.aac(0, r.soundBitRate)
}

// aac encodes a sound, with silence wherever the timeline has none.
func (p packer) aac(sound int, bitRate float64) []string {
	return words("-map %d:a -af %s -c:a aac -b:a %.0f", 1+sound, padTo(p.seconds()), bitRate)
}

func padTo(seconds float64) string {
	return fmt.Sprintf("aresample=async=1:first_pts=0,apad,atrim=end=%f", seconds)
}

// mp4Options put the clock into the fragments, since players differ on edit lists.
const mp4Options = "movflags=+frag_discont+skip_sidx:use_editlist=0:avoid_negative_ts=disabled"

// chunks writes a media playlist. With the offset no timestamp is negative, so ffmpeg shifts
// none, and all playlists share one clock.
func (p packer) chunks(name string) []string {
	kind, ending := "-hls_segment_type fmp4 -hls_fmp4_init_filename "+name+"-init.mp4 -hls_segment_options "+mp4Options, "m4s"
	if p.format == container.TS {
		kind, ending = "", "ts"
	}
	return words("-output_ts_offset 1 -f hls -hls_time %d -hls_playlist_type vod %s -hls_segment_filename %s/%s-%%05d.%s %[3]s/%[4]s.m3u8",
		chunkSeconds, kind, packageFolder, name, ending)
}

// measurement is what a media playlist came out as.
type measurement struct {
	meanBitRate, peakBitRate float64
	// opening has the arguments with which ffprobe reads its first chunk.
	opening []string
}

func (p packer) path(name string) string { return filepath.Join(p.dir, packageFolder, name) }

// measure refuses a playlist that is not as long as the film.
func (p packer) measure(name string) (m measurement, err error) {
	text, err := os.ReadFile(p.path(name + ".m3u8"))
	if err != nil {
		return m, err
	}
	playlist, err := hls.Parse(name+".m3u8", text)
	if err != nil {
		return m, err
	}
	if math.Abs(playlist.Duration.Seconds()-p.seconds()) > stepSlack {
		return m, fmt.Errorf("ffmpeg has made %.1f s of %s.m3u8, and the film has %.1f s", playlist.Duration.Seconds(), name, p.seconds())
	}
	for _, s := range playlist.Segments {
		info, err := os.Stat(p.path(s.Path))
		if err != nil {
			return m, err
		}
		bits := 8 * float64(info.Size())
		m.meanBitRate += bits / playlist.Duration.Seconds()
		m.peakBitRate = max(m.peakBitRate, bits/chunkSeconds) // a short last chunk is mostly its key frame
	}
	m.peakBitRate = max(m.peakBitRate, m.meanBitRate)
	first := playlist.Segments[0]
	m.opening = words("-f mp4 -i concat:%s/%s|%[1]s/%[3]s", packageFolder, first.Init.Path, first.Path)
	if p.format == container.TS {
		m.opening = append(words("-f mpegts"), input(filepath.Join(packageFolder, first.Path))...) // A tiny one isn't recognised.
	}
	return m, nil
}
