package cut

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/language"
)

const topPlaylist = "top.m3u8"

func soundName(i int) string     { return fmt.Sprintf("sound%d", i+1) }
func subtitlesName(i int) string { return fmt.Sprintf("subtitles%d", i+1) }

// writeTopPlaylist writes the subtitles, and then the playlist that lists every rendition.
func (p packer) writeTopPlaylist(ctx context.Context) error {
	var separateSound measurement
	var err error
	if len(p.sounds) > 1 {
		separateSound, err = p.measure(soundName(0))
		if err != nil {
			return err
		}
	}
	lines := slices.Concat([]string{"#EXTM3U", "#EXT-X-INDEPENDENT-SEGMENTS"}, p.soundTags(), p.subtitlesTags())
	var clock float64
	for _, r := range p.rungs {
		m, err := p.measure(r.name)
		if err != nil {
			return err
		}
		d, err := describe(ctx, p.dir, append(words("-f mpegts"), input(m.firstChunk)...)) // a tiny one isn't recognised
		if err != nil {
			return err
		}
		picture := d.Streams[0]
		clock = fraction(picture.StartTime)
		tag := fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%.0f,AVERAGE-BANDWIDTH=%.0f,RESOLUTION=%dx%d,FRAME-RATE=%.3f,%s",
			m.peakBitRate+separateSound.peakBitRate, m.meanBitRate+separateSound.meanBitRate, picture.Width, picture.Height, p.perSecond(), p.codecsAndGroups(picture))
		lines = append(lines, tag, r.name+".m3u8")
	}
	for i, s := range p.subtitles {
		if err := p.packSubtitles(s, subtitlesName(i), clock); err != nil {
			return err
		}
	}
	return p.writeLines(topPlaylist, lines)
}

func (p packer) writeLines(name string, lines []string) error {
	return os.WriteFile(p.path(name), []byte(strings.Join(lines, "\n")+"\n"), 0o600)
}

func (p packer) codecsAndGroups(picture stream) string {
	const highProfile, aacLowComplexity = "avc1.6400", ",mp4a.40.2"
	codecs := fmt.Sprintf("%s%02x", highProfile, picture.Level)
	var groups string
	if len(p.sounds) > 0 {
		codecs += aacLowComplexity
	}
	if len(p.soundTags()) > 0 {
		groups += `,AUDIO="sound"`
	}
	if len(p.subtitles) > 0 {
		groups += `,SUBTITLES="subtitles"`
	}
	return `CODECS="` + codecs + `"` + groups
}

func (p packer) soundTags() (tags []string) {
	if p.soundIsInChunks() && languageOf(p.sounds[0]) == "" { // there is nothing to say of it
		return nil
	}
	for i, label := range labels(p.sounds, "Sound") {
		tag := fmt.Sprintf(`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",%s,DEFAULT=%s,AUTOSELECT=YES,CHANNELS="2"`, label, yesIf(i == 0))
		if !p.soundIsInChunks() {
			tag += `,URI="` + soundName(i) + `.m3u8"`
		}
		tags = append(tags, tag)
	}
	return tags
}

func (p packer) subtitlesTags() (tags []string) {
	preferred := slices.IndexFunc(p.subtitles, func(s stream) bool { return s.Disposition.Default != 0 })
	for i, label := range labels(p.subtitles, "Subtitles") {
		tags = append(tags, fmt.Sprintf(`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="subtitles",%s,DEFAULT=%s,AUTOSELECT=YES,FORCED=%s,URI="%s.m3u8"`,
			label, yesIf(i == preferred), yesIf(p.subtitles[i].Disposition.Forced != 0), subtitlesName(i)))
	}
	return tags
}

func yesIf(condition bool) string {
	if condition {
		return "YES"
	}
	return "NO"
}

// labels gives the NAME and LANGUAGE attributes of a group's streams. No two have the same name.
func labels(streams []stream, kind string) (attributes []string) {
	taken := map[string]bool{}
	for i, s := range streams {
		code := languageOf(s)
		name := cmp.Or(quotable(s.Tags.Title), quotable(s.Tags.Name), code, kind)
		for taken[name] {
			name = fmt.Sprintf("%s %d", name, i+1)
		}
		taken[name] = true
		text := `NAME="` + name + `"`
		if code != "" {
			text += `,LANGUAGE="` + code + `"`
		}
		attributes = append(attributes, text)
	}
	return attributes
}

// quotable makes text fit between the quotes of an attribute, which has no escapes.
func quotable(text string) string {
	words := strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) })
	return strings.ReplaceAll(strings.Join(words, " "), `"`, "'")
}

// languageOf gives the tag that players match on, such as "pt" for a file's "por", or "".
func languageOf(s stream) string {
	tag, err := language.Parse(s.Tags.Language)
	if err != nil || tag == language.Und {
		return ""
	}
	return tag.String()
}
