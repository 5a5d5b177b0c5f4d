package cut

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/media/hls"
)

const topPlaylist = "top.m3u8"

func soundName(i int) string     { return fmt.Sprintf("sound%d", i+1) }
func subtitlesName(i int) string { return fmt.Sprintf("subtitles%d", i+1) }

// writeTopPlaylist writes the subtitles, and then the playlist that lists every rendition.
func (p packer) writeTopPlaylist(ctx context.Context) error {
	var separateSound measurement
	var err error
	for i := len(p.sounds) - 1; i >= 0 && !p.soundIsInChunks(); i-- { // The first, which is the default, counts.
		separateSound, err = p.measure(soundName(i))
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
		d, err := describe(ctx, p.dir, m.opening)
		if err != nil {
			return err
		}
		picture := d.Streams[0]
		clock = fraction(picture.StartTime)
		tag := fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%.0f,AVERAGE-BANDWIDTH=%.0f,RESOLUTION=%dx%d,FRAME-RATE=%.3f,%s",
			m.peakBitRate+separateSound.peakBitRate, m.meanBitRate+separateSound.meanBitRate, picture.Width, picture.Height, p.perSecond(), p.codecsAndGroups(picture))
		lines = append(lines, tag, r.name+".m3u8")
	}
	for i, s := range p.texts {
		if err := p.packSubtitles(s.cues, subtitlesName(i), clock); err != nil {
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
	if len(p.texts) > 0 {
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
		tag += p.sounds[i].mark()
		if !p.soundIsInChunks() {
			tag += `,URI="` + soundName(i) + `.m3u8"`
		}
		tags = append(tags, tag)
	}
	return tags
}

func (p packer) subtitlesTags() (tags []string) {
	var streams []stream
	for _, t := range p.texts {
		streams = append(streams, t.stream)
	}
	preferred := slices.IndexFunc(streams, func(s stream) bool { return s.Disposition.Default != 0 })
	for i, label := range labels(streams, "Subtitles") {
		tags = append(tags, fmt.Sprintf(`#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="subtitles",%s,DEFAULT=%s,AUTOSELECT=YES,FORCED=%s,URI="%s.m3u8"`,
			label, yesIf(i == preferred), yesIf(streams[i].Disposition.Forced != 0), subtitlesName(i)))
	}
	return tags
}

func yesIf(condition bool) string {
	if condition {
		return "YES"
	}
	return "NO"
}

// labels gives the NAME and LANGUAGE attributes of a group's streams.
func labels(streams []stream, kind string) (attributes []string) {
	taken := hls.Labels{}
	for _, s := range streams {
		name := cmp.Or(s.ownName(), languageOf(s), kind)
		attributes = append(attributes, taken.Next(name, s.Tags.Language))
	}
	return attributes
}

func languageOf(s stream) string { return hls.Language(s.Tags.Language) }
