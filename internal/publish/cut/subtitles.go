package cut

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// subtitlesSeconds makes a chunk of a few kilobytes, so that a film has few to fetch.
const subtitlesSeconds = 600

// cue is a subtitle, with its times in seconds.
type cue struct {
	from, to float64
	// rest is all that follows the times: settings, then lines of text.
	rest string
}

var (
	cueTimes = regexp.MustCompile(`(?m)^([\d:.]+) --> ([\d:.]+)`)
	// opening matches the tags that ffmpeg writes, and any other "<", which would hide the rest of its cue.
	opening   = regexp.MustCompile(`</?[biu]>|<`)
	lineBreak = regexp.MustCompile(`[\r\n]+`)
)

// readCues reads WebVTT as ffmpeg writes it. That may have blank lines within a cue, which would end it.
func readCues(text string) (cues []cue) {
	text = strings.ToValidUTF8(strings.ReplaceAll(text, "\x00", ""), "\ufffd")
	matches := cueTimes.FindAllStringSubmatch(text, -1)
	for i, rest := range cueTimes.Split(text, -1)[1:] {
		rest = lineBreak.ReplaceAllString(strings.TrimRight(rest, "\r\n"), "\n")
		rest = opening.ReplaceAllStringFunc(rest, func(found string) string {
			if found == "<" {
				return "&lt;"
			}
			return found
		})
		cues = append(cues, cue{from: readTime(matches[i][1]), to: readTime(matches[i][2]), rest: strings.ReplaceAll(rest, "->", "-&gt;")})
	}
	return cues
}

func readTime(text string) (seconds float64) {
	for part := range strings.SplitSeq(text, ":") {
		value, _ := strconv.ParseFloat(part, 64) // the pattern lets only numbers through
		seconds = 60*seconds + value
	}
	return seconds
}

func writeTime(seconds float64) string {
	millis := int(math.Round(seconds * 1000))
	return fmt.Sprintf("%02d:%02d:%02d.%03d", millis/3600e3, millis/60e3%60, millis/1e3%60, millis%1e3)
}

// packSubtitles writes a media playlist of subtitles. The cues are put on the chunks' own clock,
// which begins at clock, since not every player reads X-TIMESTAMP-MAP.
func (p packer) packSubtitles(s stream, name string, clock float64) error {
	text, err := os.ReadFile(filepath.Join(p.dir, subtitlesFile(s)))
	if err != nil {
		return err
	}
	cues := readCues(string(text))
	playlist := []string{"#EXTM3U", "#EXT-X-VERSION:3", fmt.Sprintf("#EXT-X-TARGETDURATION:%.0f", math.Ceil(min(subtitlesSeconds, p.seconds()))), "#EXT-X-PLAYLIST-TYPE:VOD"}
	for i := 0; float64(i*subtitlesSeconds) < p.seconds(); i++ {
		begin := float64(i * subtitlesSeconds)
		end := min(begin+subtitlesSeconds, p.seconds())
		lines := []string{"WEBVTT", "X-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000", ""}
		for _, c := range cues {
			from, to := max(0, c.from-p.start), c.to-p.start
			if from < end && to > begin {
				lines = append(lines, writeTime(clock+from)+" --> "+writeTime(clock+to)+c.rest, "")
			}
		}
		file := fmt.Sprintf("%s-%05d.vtt", name, i)
		if err := p.writeLines(file, lines); err != nil {
			return err
		}
		playlist = append(playlist, fmt.Sprintf("#EXTINF:%f,", end-begin), file)
	}
	return p.writeLines(name+".m3u8", append(playlist, "#EXT-X-ENDLIST"))
}
