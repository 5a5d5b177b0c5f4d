package publish

import (
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/ffmpegtest"
)

var stepSeed = flag.Uint64("step-seed", 1, "draws the marks, offsets and trims of TestEverySourceIsRefusedOrPlaysInStep")

// markedFilm is black and silent, but for three marks. At each the screen flashes, a beep sounds, and a cue begins.
type markedFilm struct {
	*testing.T
	*rand.Rand
	marks []float64
	// trim is a time between the first mark and the second.
	trim float64
}

const markedSeconds, markSeconds = 20, 0.4

func newMarkedFilm(t *testing.T, kind string) markedFilm {
	m := markedFilm{T: t, Rand: rand.New(rand.NewPCG(*stepSeed, uint64(crc32.ChecksumIEEE([]byte(kind)))))}
	m.marks = []float64{m.between(1, 2), m.between(6, 7), m.between(18.4, 19.4)} // The last comes after a long pause.
	m.trim = m.between(3, 5)
	return m
}

// between draws a time at which a frame begins.
func (m markedFilm) between(from, to float64) float64 {
	return from + float64(m.IntN(int(25*(to-from))))/25
}

// during gives an expression of ffmpeg's that is 1 during the marks.
func (m markedFilm) during() string {
	var terms []string
	for _, at := range m.marks {
		terms = append(terms, fmt.Sprintf("between(t,%.3f,%.3f)", at-0.001, at+markSeconds-0.001))
	}
	return "(" + strings.Join(terms, "+") + ")"
}

func (m markedFilm) picture() string {
	return fmt.Sprintf("-f lavfi -i color=black:s=96x64:r=25:d=%d,drawbox=c=white:t=fill:enable='%s' ", markedSeconds, m.during())
}

func (m markedFilm) sound() string {
	return fmt.Sprintf("-f lavfi -i aevalsrc='sin(2000*PI*t)/2*%s':s=48000:d=%d ", m.during(), markedSeconds)
}

// subtitles has a cue for each mark, and one that is on the screen at the trim.
func (m markedFilm) subtitles(across bool) string {
	text := "WEBVTT\n"
	for i, at := range m.marks {
		text += fmt.Sprintf("\n00:%06.3f --> 00:%06.3f\nmark\n", at, at+markSeconds)
		if i == 0 && across {
			text += "\n00:02.500 --> 00:05.500\nacross\n"
		}
	}
	return "-i " + filepath.Join(files{"a.vtt": text}.write(m.T), "a.vtt") + " "
}

// viewing is when a title's marks come, on its own clock.
type viewing struct {
	start, end           float64
	flashes, beeps, cues []float64
	cueSeconds           []float64
}

// view plays a title's first variant, its first sound and its first subtitles.
func view(t *testing.T, origin *fakeOrigin) (v viewing) {
	m := origin.titles["film"]
	first := map[hls.Role]string{}
	for _, r := range slices.Backward(m.Playlist(m.Entry).Renditions) {
		all, _ := m.Inline(m.Playlist(r.Path).Segments[0].Init.Range)
		first[r.Role] = string(all)
		track := slices.IndexFunc(m.Tracks, func(track title.Track) bool { return track.Playlist == r.Path })
		for _, c := range m.Tracks[track].Chunks {
			first[r.Role] += string(origin.chunks[c.Hash])
		}
	}
	if first[hls.Audio] == "" {
		first[hls.Audio] = first[hls.Variant]
	}
	v.watch(t, first[hls.Variant])
	v.listen(t, first[hls.Audio])
	v.readCues(first[hls.Subtitles])
	return v
}

func played(t *testing.T, media, arguments string) (output []byte, log string) {
	file := filepath.Join(files{"media": media}.write(t), "media")
	command := ffmpegtest.Command(t.Context(), "ffmpeg", strings.Fields("-nostdin -nostats -copyts -i "+file+" "+arguments)...)
	var said strings.Builder
	command.Stderr = &said
	output, err := command.Output()
	require.NoError(t, err, said.String())
	return output, said.String()
}

func secondsIn(text string) (seconds float64) {
	for part := range strings.SplitSeq(text, ":") {
		value, _ := strconv.ParseFloat(part, 64)
		seconds = 60*seconds + value
	}
	return seconds
}

func (v *viewing) watch(t *testing.T, media string) {
	_, log := played(t, media, "-map 0:v:0 -vf showinfo -f null -")
	frames := regexp.MustCompile(`pts_time:([-\d.]+).*?mean:\[(\d+)`).FindAllStringSubmatch(log, -1)
	require.NotEmpty(t, frames)
	v.start, v.end = secondsIn(frames[0][1]), secondsIn(frames[len(frames)-1][1])
	var wasLit bool
	for _, frame := range frames {
		light, _ := strconv.Atoi(frame[2])
		if light > 128 && !wasLit {
			v.flashes = append(v.flashes, secondsIn(frame[1]))
		}
		wasLit = light > 128
	}
}

func (v *viewing) listen(t *testing.T, media string) {
	const rate, loud = 8000, 2500
	samples, log := played(t, media, "-map 0:a:0 -af ashowinfo -ac 1 -ar 8000 -f s16le -")
	start := secondsIn(regexp.MustCompile(`pts_time:([-\d.]+)`).FindStringSubmatch(log)[1])
	lastLoud := -rate
	for i := range len(samples) / 2 {
		if int16(binary.LittleEndian.Uint16(samples[2*i:])) < loud {
			continue
		}
		if i-lastLoud > rate/10 {
			v.beeps = append(v.beeps, start+float64(i)/rate)
		}
		lastLoud = i
	}
}

func (v *viewing) readCues(text string) {
	var shift float64
	if ticks := regexp.MustCompile(`MPEGTS:(\d+)`).FindStringSubmatch(text); ticks != nil {
		shift = secondsIn(ticks[1])/90000 - secondsIn(regexp.MustCompile(`LOCAL:([\d:.]+)`).FindStringSubmatch(text)[1])
	}
	for _, cue := range regexp.MustCompile(`([\d:.]+) --> ([\d:.]+).*\nmark\n`).FindAllStringSubmatch(text, -1) {
		v.cues = append(v.cues, secondsIn(cue[1])+shift)
		v.cueSeconds = append(v.cueSeconds, secondsIn(cue[2])-secondsIn(cue[1]))
	}
}

func TestEverySourceIsRefusedOrPlaysInStep(t *testing.T) {
	t.Parallel()
	for _, kind := range slices.Concat(containerKinds(), trimmedKinds(), dashKinds(), oddKinds()) {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			t.Logf("replay with -step-seed %d", *stepSeed)
			film, origin := newMarkedFilm(t, kind.name), newOrigin()
			source := kind.make(film)
			item := Item{Name: "film", Source: filepath.Join(source.files.write(t), source.entry)}
			_, err := Publisher{Origin: origin, Work: t.TempDir()}.Publish(t.Context(), item)
			if err != nil && kind.refusal != "" {
				require.ErrorContains(t, err, kind.refusal)
				return
			}
			require.NoError(t, err, "an ordinary kind is refused")
			source.requireInStep(film, view(t, origin))
		})
	}
}

func (s markedSource) requireInStep(film markedFilm, v viewing) {
	const inStep, inPlace = 0.1, 0.25
	var want []float64
	end := v.start
	for _, part := range s.parts {
		for _, at := range film.marks {
			if at >= part[0] && at < part[1] {
				want = append(want, end+at-part[0])
			}
		}
		end += part[1] - part[0]
	}
	requireTimes := func(what string, want, got []float64, slack float64) {
		require.Len(film.T, got, len(want), "%s are due at %.2f", what, want)
		require.InDeltaSlice(film.T, want, got, slack, "%s are due at %.2f, and come at %.2f", what, want, got)
	}
	requireTimes("flashes", want, v.flashes, inPlace)
	requireTimes("beeps", v.flashes, v.beeps, inStep)
	if s.hasCues {
		requireTimes("cues", v.flashes, v.cues, inStep)
	}
	for _, seconds := range v.cueSeconds {
		require.InDelta(film.T, markSeconds+s.cueExcess, seconds, inStep, "how long a cue is shown")
	}
	require.InDelta(film.T, end, v.end, inPlace, "its end")
}
