package cut

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// subtitlesSeconds makes a chunk of a few kilobytes, so that a film has few to fetch.
const subtitlesSeconds = 600

// cue is a subtitle, on the title's clock. Its lines are WebVTT.
type cue struct {
	span
	lines string
}

// text is a stream of subtitles, or a channel of captions.
type text struct {
	stream
	cues []cue
}

func subtitlesDump(s stream) string { return fmt.Sprintf("subtitles-%d", s.Index) }

func storedFile(s stream) string { return fmt.Sprintf("stored-%d.txt", s.Index) }

func scriptFile(s stream) string { return fmt.Sprintf("script-%d.ass", s.Index) }

// readSubtitles takes the cues at the times that the file stores, and places them itself. ffmpeg would move them all
// if the first came before the picture, or after the start of an edit.
func readSubtitles(ctx context.Context, dir string, r recording, t timeline) (texts []text, err error) {
	if len(r.subtitles) == 0 {
		return nil, nil
	}
	if r.reels != nil {
		return readReelSubtitles(ctx, dir, r, t)
	}
	r.editing = ignoreEdits
	arguments := slices.Concat(words("-y -copyts"), r.forEachStream(r.source()))
	for _, s := range r.subtitles {
		arguments = append(arguments, dump(r.mapOf(s)+" -c:s ass", subtitlesDump(s))...)
		arguments = append(arguments, words("%s -c copy -f framecrc %s", r.mapOf(s), storedFile(s))...)
		arguments = append(arguments, words("%s -c:s ass %s", r.mapOf(s), scriptFile(s))...)
	}
	var j judge
	// The picture keeps the reports of progress coming while nobody speaks. Its times are replaced, so that nothing complains of them.
	reader := ffmpeg(func(int64) {}, arguments, words("%s -c copy -bsf:v setts=ts=N -f null -", r.mapOf(r.picture)))
	reader.log, reader.overruns = j.hear, r.overruns()
	if err := reader.run(ctx, dir); err != nil {
		return nil, err
	}
	if j.early.message != "" && !t.ragged {
		return nil, failure{j.early.message}
	}
	for _, s := range r.subtitles {
		events, err := readEvents(dir, s)
		if err := cmp.Or(err, checkAllCues(r, s, len(events))); err != nil {
			return nil, err
		}
		script, err := os.ReadFile(filepath.Join(dir, scriptFile(s)))
		if err != nil {
			return nil, err
		}
		texts = append(texts, text{s, placeCues(r, t, s, events, readStyles(string(script)))})
	}
	return texts, nil
}

// readEvents gives a stream's cues. In MP4 each lasts until the next sample, and ffmpeg doesn't say how long that is in a fragment.
func readEvents(dir string, s stream) ([]listedPacket, error) {
	events, err := readDump(dir, subtitlesDump(s))
	if err != nil || s.Codec != "mov_text" {
		return events, err
	}
	stored, err := readListing(dir, storedFile(s))
	for i, event := range events {
		isLater := func(p listedPacket) bool { return toMillis(p.shown-event.shown) > 0 }
		isReplaced := i+1 < len(events) && !isLater(events[i+1])
		if event.lasts > 0 || isReplaced {
			continue
		}
		end, upToIt := math.Inf(1), stored
		if next := slices.IndexFunc(stored, isLater); next >= 0 {
			end, upToIt = stored[next].shown, stored[:next]
		}
		isErased := len(upToIt) > 0 && airing{kind: s.Kind}.isBlank(upToIt[len(upToIt)-1].airedPacket)
		if !isErased {
			events[i].lasts = end - event.shown
		}
	}
	return events, err
}

// checkAllCues refuses subtitles of which ffmpeg has decoded fewer than the file has.
func checkAllCues(r recording, s stream, decoded int) error {
	given := r.airings[s.Index]
	places := map[int64]bool{} // An edit list may play one twice.
	for _, p := range given.packets {
		if !given.isBlank(p) {
			places[p.at] = true
		}
	}
	if decoded < len(places) {
		return misread(r, s, fmt.Sprintf("would lack %d of its %d cues", len(places)-decoded, len(places)))
	}
	return nil
}

func placeCues(r recording, t timeline, s stream, events []listedPacket, styles styleSheet) (cues []cue) {
	for _, event := range events {
		lines := cueText(string(event.bytes), s.Codec, styles)
		for _, played := range r.edits[s.Index].place(event.span()) {
			played = played.shifted(-t.origin)
			if math.IsInf(played.to, 1) {
				played.to = t.film().to
			}
			cues = append(cues, cue{span{toMillis(played.from), toMillis(played.to)}.shifted(-t.start), lines})
		}
	}
	slices.SortStableFunc(cues, func(a, b cue) int { return cmp.Compare(a.from, b.from) })
	return cues
}

func toMillis(seconds float64) float64 { return math.Round(seconds*1000) / 1000 }

func writeTime(seconds float64) string {
	millis := int(math.Round(seconds * 1000))
	return fmt.Sprintf("%02d:%02d:%02d.%03d", millis/3600e3, millis/60e3%60, millis/1e3%60, millis%1e3)
}

// packSubtitles writes a media playlist of subtitles. The cues are put on the chunks' own clock,
// which begins at clock, since not every player reads X-TIMESTAMP-MAP.
func (p packer) packSubtitles(cues []cue, name string, clock float64) error {
	playlist := []string{"#EXTM3U", "#EXT-X-VERSION:3", fmt.Sprintf("#EXT-X-TARGETDURATION:%.0f", math.Ceil(min(subtitlesSeconds, p.seconds()))), "#EXT-X-PLAYLIST-TYPE:VOD"}
	for i := 0; float64(i*subtitlesSeconds) < p.seconds(); i++ {
		begin := float64(i * subtitlesSeconds)
		end := min(begin+subtitlesSeconds, p.seconds())
		lines := []string{"WEBVTT", "X-TIMESTAMP-MAP=MPEGTS:0,LOCAL:00:00:00.000", ""}
		for _, c := range cues {
			from, to := max(0, c.from), c.to
			if from < end && to > begin {
				times := writeTime(clock+from) + " --> " + writeTime(clock+to)
				lines = append(lines, strings.TrimSuffix(times+"\n"+c.lines, "\n"), "")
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
