package publish

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// sourceKind is a way of storing a marked film.
type sourceKind struct {
	name string
	// refusal is the cause for which it may be refused. An ordinary kind has none.
	refusal string
	make    func(markedFilm) markedSource
}

type markedSource struct {
	files files
	entry string
	// parts are the stretches of the film that it plays, in order.
	parts   [][2]float64
	hasCues bool
	// cueExcess is the seconds by which it has lengthened each cue.
	cueExcess float64
}

const steadyH264 = "-c:v libx264 -preset veryfast -g 25 -sc_threshold 0 "

// stored runs ffmpeg's commands. The last word names the source.
func (m markedFilm) stored(commands ...string) markedSource {
	all := strings.Join(commands, " ")
	return markedSource{
		files: packaged(m.T, commands...), entry: all[strings.LastIndex(all, " ")+1:],
		parts: [][2]float64{{0, markedSeconds}}, hasCues: strings.Contains(all, ".vtt"),
	}
}

func containerKinds() (kinds []sourceKind) {
	for name, coding := range map[string]string{
		"a.ts": steadyH264 + "-c:a ac3", "a.flv": steadyH264 + "-c:a aac", "a.mpg": "-bf 2", "a.wmv": "", "a.nut": "",
		"a.avi": "-c:v mjpeg -c:a pcm_s16le", "a.mxf": "", "slides.ogv": "-c:v libtheora -g 500 -c:a libvorbis",
	} {
		kinds = append(kinds, sourceKind{name: name, make: func(m markedFilm) markedSource {
			var offset float64
			if name == "a.ts" || name == "a.flv" || name == "a.mpg" {
				offset = m.between(0, 5000)
			}
			return m.stored(fmt.Sprintf("%s%s -output_ts_offset %f %s", m.picture()+m.sound(), coding, offset, name))
		}})
	}
	for name, coding := range map[string]string{
		"a.mp4": steadyH264 + "-c:s mov_text", "a.mov": steadyH264 + "-c:a pcm_s16le -c:s mov_text", "a.mkv": steadyH264 + "-c:a aac -c:s ass",
		"a.webm": "-c:v libvpx -deadline realtime -c:a libopus", "fragments.mp4": steadyH264 + "-c:s mov_text -movflags delay_moov -frag_duration 30M",
	} {
		kinds = append(kinds, sourceKind{name: name, make: func(m markedFilm) markedSource {
			lateSound := fmt.Sprintf("-af atrim=start=%f ", m.between(0, 0.8))
			return m.stored(m.picture() + m.sound() + m.subtitles(false) + lateSound + coding + " " + name)
		}})
	}
	return append(kinds,
		sourceKind{name: "offset.mkv", make: func(m markedFilm) markedSource {
			return m.stored(fmt.Sprintf("%s-c:s srt -output_ts_offset %f a.mkv", m.picture()+m.sound()+m.subtitles(false)+steadyH264, m.between(1, 5000)))
		}},
		sourceKind{name: "surround-in-mono-tracks.mov", make: func(m markedFilm) markedSource {
			return m.stored(m.picture() + m.sound() + "-filter_complex [1]pan=5.1|FC=c0,channelsplit=5.1 -map 0 " + steadyH264 + "-c:a pcm_s16le a.mov")
		}},
		sourceKind{name: "stereo-in-mono-tracks.mxf", make: func(m markedFilm) markedSource {
			return m.stored(m.picture() + m.sound() + "-map 0 -map 1 -map 1 -filter:a:0 volume=0 a.mxf")
		}},
		sourceKind{name: "captions-in-mpeg-2.ts", make: func(m markedFilm) markedSource { return m.captioned("-c:v mpeg2video -bf 2 -flags +ildct a.ts") }},
		sourceKind{name: "captions-in-h264.mp4", make: func(m markedFilm) markedSource { return m.captioned(steadyH264 + "a.mp4") }},
	)
}

// captioned has CEA-608 captions in its frames, which pop on at the marks.
func (m markedFilm) captioned(coding string) markedSource {
	const firstSlice, load, show, erase = "\x00\x00\x01\x01", "\x94\x20", "\x94\x2f", "\x94\x2c"
	pairs := slices.Repeat([]string{"\x80\x80"}, 25*markedSeconds)
	for _, at := range m.marks {
		frame := int(math.Round(25 * at))
		copy(pairs[frame-4:], []string{load, load, "\x6d\x61", "\xf2\x6b", show, show})
		pairs[frame+10] = erase
	}
	frames := strings.Split(packaged(m.T, m.picture()+"a.m2v")["a.m2v"], firstSlice)
	for i, pair := range pairs {
		frames[i] += "\x00\x00\x01\xb2GA94\x03\x41\xff\xfc" + pair + "\xff"
	}
	bare := filepath.Join(files{"a.m2v": strings.Join(frames, firstSlice)}.write(m.T), "a.m2v")
	source := m.stored("-i " + bare + " " + m.sound() + "-vf setpts=N/25/TB " + coding)
	source.hasCues = true
	return source
}

func trimmedKinds() (kinds []sourceKind) {
	for name, coding := range map[string]string{"clip.mkv": "", "clip.mp4": "-c:s mov_text"} {
		kinds = append(kinds, sourceKind{name: name, make: func(m markedFilm) markedSource {
			from := math.Ceil(m.trim) // a key frame
			source := m.stored(m.picture()+m.sound()+steadyH264+"-bf 0 film.mp4",
				fmt.Sprintf("-ss %f -i film.mp4 -ss %[1]f %s -c copy %s %s", from, m.subtitles(true), coding, name))
			source.parts[0][0] = from
			if name == "clip.mp4" { // ffmpeg adds to each what the first has before the cut.
				source.cueExcess = from - 2.5
			}
			return source
		}})
	}
	const slides = "-vf mpdecimate=max=400,tpad=stop=1:stop_mode=clone -fps_mode vfr -bf 0 "
	edited := func(name, refusal, options string, parts func(trim float64) [][2]float64) sourceKind {
		return sourceKind{name, refusal, func(m markedFilm) markedSource {
			source := m.stored(m.picture() + m.sound() + m.subtitles(false) + steadyH264 + options + "-c:s mov_text a.mp4")
			source.parts = parts(m.trim)
			source.files["a.mp4"] = string(withEdits([]byte(source.files["a.mp4"]), source.parts))
			return source
		}}
	}
	return append(kinds,
		edited("trimmed-start.mp4", "", "", func(trim float64) [][2]float64 { return [][2]float64{{trim, 20}} }),
		edited("trimmed-ends.mp4", "", "", func(trim float64) [][2]float64 { return [][2]float64{{trim, trim + 9}} }),
		edited("trimmed-slides.mp4", "", slides, func(trim float64) [][2]float64 { return [][2]float64{{trim, trim + 9}} }),
		edited("middle-cut-out.mp4", "", "", func(trim float64) [][2]float64 { return [][2]float64{{0, trim}, {trim + 9, 20}} }),
		edited("out-of-order.mp4", "edit list", "", func(trim float64) [][2]float64 { return [][2]float64{{trim + 9, 20}, {0, trim}} }),
		edited("played-twice.mp4", "edit list", "", func(trim float64) [][2]float64 { return [][2]float64{{0, 9}, {trim, 9}} }),
		edited("gap.mp4", "edit list", "", func(trim float64) [][2]float64 { return [][2]float64{{0, trim}, {-3, 0}, {trim, 20}} }),
	)
}

// withEdits gives each track among an MP4's boxes an edit list that plays these parts. One that begins before 0 is a gap.
func withEdits(boxes []byte, parts [][2]float64) (edited []byte) {
	const movieScale = 1000
	order := binary.BigEndian
	box := func(name string, body []byte) []byte {
		return slices.Concat(order.AppendUint32(nil, uint32(8+len(body))), []byte(name), body)
	}
	for rest := boxes; len(rest) > 0; rest = rest[order.Uint32(rest):] {
		name, body := string(rest[4:8]), rest[8:order.Uint32(rest)]
		switch name {
		case "moov", "trak":
			body = withEdits(body, parts)
		case "edts":
			scale := float64(order.Uint32(rest[bytes.Index(rest, []byte("mdhd"))+16:]))
			delay := order.Uint32(body[len(body)-8:])
			list := order.AppendUint64(nil, uint64(len(parts)))
			for _, part := range parts {
				from := uint32(math.MaxUint32)
				if part[0] >= 0 {
					from = delay + uint32(math.Round(part[0]*scale))
				}
				for _, field := range []uint32{uint32(math.Round((part[1] - part[0]) * movieScale)), from, 1 << 16} {
					list = order.AppendUint32(list, field)
				}
			}
			body = box("elst", list)
		}
		edited = append(edited, box(name, body)...)
	}
	return edited
}

func dashKinds() (kinds []sourceKind) {
	const cmaf = steadyH264 + "-c:a aac -f dash -seg_duration 3 "
	const webm = "-c:v libvpx -deadline realtime -g 25 -c:a libopus -f dash -dash_segment_type webm -seg_duration 5 "
	for name, options := range map[string]string{
		"timeline": cmaf, "numbers": cmaf + "-use_timeline 0", "list": cmaf + "-use_template 0", "ranges": cmaf + "-single_file 1",
		"index": cmaf + "-single_file 1 -global_sidx 1", "times": cmaf + "-media_seg_name $RepresentationID$-$Time$.m4s",
		"webm": webm, "webm-numbers": webm + "-use_timeline 0",
	} {
		kinds = append(kinds, sourceKind{name: name + ".mpd", make: func(m markedFilm) markedSource {
			source := m.stored(m.picture() + m.sound() + options + " film.mpd")
			if first, isMisnamed := source.files["1--1024.m4s"]; isMisnamed { // ffmpeg's manifest counts it from 0.
				source.files["1-0.m4s"] = first
			}
			return source
		}})
	}
	for name, options := range map[string]string{"clip.mpd": cmaf + "-seg_duration 5 ", "webm-clip.mpd": webm} {
		kinds = append(kinds, sourceKind{name, "film.mpd", func(m markedFilm) markedSource {
			source := m.stored(m.picture() + m.sound() + options + "-use_timeline 0 film.mpd")
			length := regexp.MustCompile(`mediaPresentationDuration="[^"]*"`)
			source.files["film.mpd"] = length.ReplaceAllString(source.files["film.mpd"], `mediaPresentationDuration="PT17S"`)
			for file := range source.files {
				if strings.Contains(file, "00005") { // the last sliver of sound
					delete(source.files, file)
				}
			}
			source.parts[0][1] = 17
			return source
		}})
	}
	return kinds
}

// oddKinds have a sound whose clock goes back at the trim.
func oddKinds() []sourceKind {
	slipped := func(m markedFilm) markedSource {
		const firstTag, sound, framing = 13, 8, 15
		source := m.stored(m.picture() + m.sound() + steadyH264 + "-c:a aac a.flv")
		b, slip := []byte(source.files["a.flv"]), uint32(1000*m.between(0.4, 3))
		for tag := b[firstTag:]; len(tag) > 0; tag = tag[framing+binary.BigEndian.Uint32(tag)&0xffffff:] {
			if millis := binary.BigEndian.Uint32(tag[4:]) >> 8; tag[0] == sound && float64(millis) > 1000*m.trim {
				binary.BigEndian.PutUint32(tag[4:], (millis-slip)<<8)
			}
		}
		source.files["a.flv"] = string(b)
		return source
	}
	kinds := []sourceKind{{"sound-slips.flv", "--drop-late-frames", slipped}}
	for _, name := range []string{"sound-slips.mp4", "sound-slips.mkv", "sound-slips.ts"} {
		kinds = append(kinds, sourceKind{name, "clock", func(m markedFilm) markedSource {
			return m.stored("-i " + filepath.Join(slipped(m).files.write(m.T), "a.flv") + " -c copy " + name)
		}})
	}
	return kinds
}
