package cut

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
)

// Each stream with any picture, sound or subtitles in it is published, is a lesser copy of the picture that is, or is
// left out at the operator's word.

var (
	// textFormats are those that ffmpeg would draw as a picture of a terminal.
	textFormats   = []string{"tty", "bin", "xbin", "adf", "idf"}
	textSubtitles = []string{"subrip", "ass", "ssa", "mov_text", "webvtt", "text"}
	// subtitleTags are those of subtitles in MP4 that ffprobe takes for data.
	subtitleTags = []string{"stpp", "dfxp", "wvtt"}
)

// illustration is 1 for cover art and the thumbnails of chapters, and otherwise 0.
func (s stream) illustration() int { return max(s.Disposition.Cover, s.Disposition.Thumbnails) }

// comparePreference orders streams of one kind as a player chooses among them.
func comparePreference(a, b stream) int {
	return cmp.Or(a.illustration()-b.illustration(), b.Disposition.Default-a.Disposition.Default,
		a.Disposition.Commentary-b.Disposition.Commentary, a.Disposition.Described-b.Disposition.Described)
}

func (s stream) isPicture() bool { return s.Kind == "video" && s.Width > 0 }

// chooseStreams finds those that are published, and refuses the file if another would be lost.
func (r *recording) chooseStreams(ctx context.Context, dir string, d description, airings map[int]airing) error {
	if r.reels != nil {
		return r.chooseAsFirstReel(d)
	}
	pictures := slices.DeleteFunc(slices.Clone(d.Streams), func(s stream) bool { return !s.isPicture() })
	if len(pictures) == 0 || slices.Contains(textFormats, r.format) {
		return damage{errors.New("it has no picture")}
	}
	copies, err := r.choosePicture(ctx, dir, pictures, airings)
	if err != nil {
		return err
	}
	channel := slices.IndexFunc(d.Programs, func(p program) bool { return p.has(r.picture.Index) })
	lost := map[string][]string{unreadSubtitles: r.dash.unreadText(d.Streams)}
	for index := range max(len(d.Streams), len(airings)) {
		s := stream{Index: index, Kind: airings[index].kind} // It may begin too late to be described.
		if index < len(d.Streams) {
			s = d.Streams[index]
		}
		isElsewhere := len(d.Programs) > 1 && channel >= 0 && !d.Programs[channel].has(index)
		var kind string
		switch {
		case index == r.picture.Index || copies[index] || s.illustration() > 0:
		case isElsewhere && s.Kind != "data":
			kind = otherChannels
		case s.Kind == "video":
			kind = otherPictures
		case s.Kind == "audio" && s.Codec != "" && s.Channels > 0:
			r.sounds = append(r.sounds, s)
		case s.Kind == "audio":
			kind = unreadSounds
		case s.Kind == "subtitle" && slices.Contains(textSubtitles, s.Codec):
			r.subtitles = append(r.subtitles, s)
		case s.Kind == "subtitle" || slices.Contains(subtitleTags, s.Tag):
			kind = unreadSubtitles
		}
		if kind != "" && len(airings[index].packets) > 0 {
			lost[kind] = append(lost[kind], s.String())
		}
	}
	loose, err := r.unlessSilent(ctx, dir, r.findSplitSounds())
	if err != nil {
		return err
	}
	for _, s := range loose {
		lost[unreadSounds] = append(lost[unreadSounds], s.String())
	}
	slices.SortStableFunc(r.sounds, comparePreference)
	if r.isBroadcast() {
		err = checkNoHandover(*r, airings)
	}
	return cmp.Or(err, r.leaveOut(lost))
}

func (s stream) String() string {
	about := cmp.Or(s.Codec, s.Tag, s.Kind)
	if s.isPicture() {
		about = fmt.Sprintf("%dx%d", s.Width, s.Height)
	}
	return fmt.Sprintf("stream %d (%s)", s.Index, about)
}

func (r recording) leaveOut(lost map[string][]string) error {
	var kinds, causes []string
	for _, c := range [][2]string{
		{otherPictures, "other pictures than " + r.picture.String() + ", as a second angle or a change of PID gives"},
		{otherChannels, "other channels than that of " + r.picture.String() + ", with their own pictures or sounds"},
		{unreadSounds, "sounds that ffmpeg can't decode, or that may be channels of one (join those into one track, or give each its language)"},
		{unreadSubtitles, "subtitles that can't become WebVTT"},
	} {
		kind, streams := c[0], strings.Join(lost[c[0]], ", ")
		if streams != "" && slices.Contains(r.LeaveOut, kind) {
			slog.Info("leaving out "+kind, "file", r.path, "streams", streams)
		} else if streams != "" {
			kinds, causes = append(kinds, kind), append(causes, c[1]+": "+streams)
		}
	}
	if len(kinds) == 0 {
		return nil
	}
	return fmt.Errorf("%s has %s. They would be lost: give --leave-out %s to publish it without them", r.path, strings.Join(causes, "; and "), strings.Join(kinds, ","))
}

// choosePicture takes the best copy of the picture that a player would show. It gives the other copies, by index.
func (r *recording) choosePicture(ctx context.Context, dir string, pictures []stream, airings map[int]airing) (map[int]bool, error) {
	bytesOf := func(s stream) (sum int64) {
		for _, p := range airings[s.Index].packets {
			sum += p.size
		}
		return sum
	}
	area := func(s stream) int { return s.Width * s.Height }
	shown := slices.MinFunc(pictures, comparePreference)
	// Muxers make the first picture the default unasked. A later one is so because somebody has said that it is the film.
	isNamed := shown.Disposition.Default > pictures[0].Disposition.Default
	copies := map[int]bool{}
	r.picture = shown
	for _, s := range pictures {
		isBeside := r.format == "dash" || airings[s.Index].runsWith(airings[shown.Index])
		if s.Index == shown.Index || s.illustration() > 0 || !isBeside {
			continue
		}
		isPreview := isNamed && s.Index < shown.Index && area(s) < area(shown)
		copies[s.Index] = isPreview || r.dash.inOneSet(s.Tags.ID, shown.Tags.ID)
		if !copies[s.Index] {
			likeness, err := r.likeness(ctx, dir, s, shown)
			if err != nil {
				return nil, err
			}
			copies[s.Index] = likeness >= sameFilm
		}
		if copies[s.Index] && cmp.Or(area(s)-area(r.picture), cmp.Compare(bytesOf(s), bytesOf(r.picture))) > 0 {
			r.picture, copies[shown.Index] = s, true
		}
	}
	for _, s := range pictures { // One of the same size may differ in too little for a thumbnail, as in words on it.
		if r.format != "dash" && area(s) == area(r.picture) {
			delete(copies, s.Index)
		}
	}
	return copies, nil
}

// sameFilm is a likeness that any size and bit rate of one picture reach, and another framing of it doesn't.
const sameFilm = 32

// likeness compares two pictures throughout, at the size of a thumbnail. It gives their PSNR, in decibels.
func (r recording) likeness(ctx context.Context, dir string, a, b stream) (decibels float64, err error) {
	const small, key = "scale=16:9:flags=area,format=yuv444p", "lavfi.psnr.mse_avg"
	arguments := slices.Concat(r.input(), words("-filter_complex [0:%d]%s[a];[0:%d]%[2]s[b];[a][b]psnr=shortest=1,metadata=print:key=%[4]s:direct=1:file=%[5]s -an -sn -f null -",
		a.Index, small, b.Index, key, toOutput))
	var frames, squaredErrors float64
	hear := func(line string) {
		if value, found := strings.CutPrefix(line, key+"="); found {
			frames, squaredErrors = frames+1, squaredErrors+numberOr(value, math.Inf(1))
		}
	}
	err = job{program: "ffmpeg", arguments: arguments, output: hear, overruns: r.overruns()}.run(ctx, dir)
	if Refused(err) || err == nil && frames == 0 { // One of them can't be decoded.
		return 0, nil
	}
	return 10 * math.Log10(math.MaxUint8*math.MaxUint8*frames/squaredErrors), err
}
