package cut

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/publish/ffmpegtest"
)

const twelveSeconds = "-f lavfi -i testsrc2=s=96x64:r=25:d=12 -f lavfi -i sine=d=12:r=48000 "

// reelsMadeBy runs ffmpeg in a folder that has a.srt, with cues at 1 s and 7 s.
func reelsMadeBy(t *testing.T, runs ...string) (dir string) {
	dir = filepath.Dir(saved(t, "a.srt", []byte("1\n00:00:01,000 --> 00:00:02,000\none\n\n2\n00:00:07,000 --> 00:00:11,000\ntwo\n")))
	for _, arguments := range runs {
		command := ffmpegtest.Command(t.Context(), "ffmpeg", strings.Fields("-nostdin -v error "+arguments)...)
		command.Dir = dir
		said, err := command.CombinedOutput()
		require.NoError(t, err, "%s", said)
	}
	return dir
}

func prepareList(t *testing.T, dir string, lines ...string) (recording, timeline, error) {
	list := filepath.Join(dir, "film.ffconcat")
	require.NoError(t, os.WriteFile(list, []byte("ffconcat version 1.0\r\n"+strings.Join(lines, "\r\n")), 0o600))
	return prepare(t.Context(), t.TempDir(), list, Options{}, func(int64) {})
}

func TestEachReelTakesJustItsOwnTime(t *testing.T) {
	t.Parallel()
	const split = "-i a.mp4 -c copy -f segment -segment_time 4 "
	dir := reelsMadeBy(t, twelveSeconds+"-g 25 a.mp4", split+"p%d.mp4", split+"p%d.mkv", split+"p%d.ts", "-i a.mp4 -frames 1 a.png")
	for _, lines := range [][]string{
		{"file p0.mp4", "file 'p1.mp4'", "# the end", "file p2.mp4"},
		{"file p0.mkv", "file p1.mkv", "file p2.mkv"},
		{"file p0.ts", "file p1.ts", "file p2.ts"},
		{"file p0.mp4", "outpoint 1:00", "file a.mp4", "inpoint 4000ms"},
		{"file p0.ts", "outpoint 60", "file p1.ts", "file p2.ts"},
		{"file a.png", "outpoint 6", "file a.png", "outpoint 6"},
		{"file a.png", "duration 5", "file a.png", "duration 00:00:07"},
	} {
		_, film, err := prepareList(t, dir, lines...)
		require.NoError(t, err, lines)
		require.InDelta(t, 12, film.seconds(), 0.4, lines)
	}
}

func TestAListKeepsWhatItsReelsSayOfTheirStreams(t *testing.T) {
	t.Parallel()
	dir := reelsMadeBy(t, "-f lavfi -i color=s=32x32 -frames 1 a.png",
		twelveSeconds+"-i a.srt -t 3 -map 0 -map 1 -map 1 -map 2 -c:a aac -disposition:1 comment -disposition:2 default -disposition:3 forced a.mkv",
		twelveSeconds+"-i a.png -t 3 -map 0 -map 1 -map 2 -c:2 copy -disposition:2 attached_pic cover.mp4",
		twelveSeconds+"-t 3 -map 0 -map 1 -map 1 a.mxf")
	list, _, err := prepareList(t, dir, "file a.mkv", "file a.mkv")
	require.NoError(t, err)
	require.Equal(t, []int{2, 1, 1}, []int{list.sounds[0].Index, list.sounds[1].Disposition.Commentary, list.subtitles[0].Disposition.Forced})
	for _, name := range []string{"cover.mp4", "a.mxf"} {
		list, _, err = prepareList(t, dir, "file "+name, "file "+name)
		require.NoError(t, err, name)
		require.Len(t, list.sounds, 1, name)
	}
}

func TestAListThatWouldPlayOtherSoundIsRefused(t *testing.T) {
	t.Parallel()
	const twoSounds, sides = twelveSeconds + "-t 3 -map 0 -map 1 -map 1 ", "-c:a pcm_s16le -filter:1 channelmap=0:%s -filter:2 channelmap=0:%s "
	inOrder := func(first, second string) string { return strings.Join(words(sides, first, second), " ") }
	dir := reelsMadeBy(t, twoSounds+"-c:a aac -disposition:1 comment a.mkv", twoSounds+"-c:a aac -disposition:2 comment b.mkv",
		twoSounds+inOrder("FL", "FR")+" a.mov", twoSounds+inOrder("FR", "FL")+" b.mov",
		twelveSeconds+"-g 500 -sc_threshold 0 a.mp4", twelveSeconds+"-t 4 -an card.mp4")
	for cause, lines := range map[string][]string{
		"b.mkv has the role":        {"file a.mkv", "file b.mkv"},
		"b.mov has the speakers":    {"file a.mov", "file b.mov"},
		"before its inpoint":        {"file a.mp4", "file card.mp4", "file a.mp4", "inpoint 9"},
		"plays nothing of a.mp4":    {"file a.mp4", "inpoint 30", "file a.mp4"},
		"plays nothing of card.mp4": {"file a.mp4", "file card.mp4", "outpoint 0"},
		`"stream"`:                  {"stream", "exact_stream_id 1", "file a.mp4"},
	} {
		_, _, err := prepareList(t, dir, lines...)
		require.ErrorContains(t, err, cause)
	}
}

func TestAListCutsCuesWhereItCutsTheirReel(t *testing.T) {
	t.Parallel()
	dir := reelsMadeBy(t, twelveSeconds+"-i a.srt -g 25 -c:s mov_text a.mp4")
	_, film, err := prepareList(t, dir, "file a.mp4", "outpoint 8", "file a.mp4", "inpoint 9")
	require.NoError(t, err)
	var times []float64
	for _, c := range film.texts[0].cues {
		times = append(times, c.from, c.to)
	}
	require.InDeltaSlice(t, []float64{1, 2, 7, 8, 8, 10}, times, 0.1)

	_, film, err = prepareList(t, dir, "file a.mp4", "duration 4")
	require.NoError(t, err)
	require.Len(t, film.texts[0].cues, 2, "nothing follows the last reel, so it plays to its end")
}

func TestSubtitlesAreReadBesideTwoFramesOfOneTime(t *testing.T) {
	t.Parallel()
	dir := reelsMadeBy(t, twelveSeconds+`-i a.srt -bf 0 -bsf:v setts=ts=if(eq(N\,9)\,PREV_OUTPTS\,TS) a.mkv`)
	_, film, err := prepare(t.Context(), t.TempDir(), filepath.Join(dir, "a.mkv"), Options{}, func(int64) {})
	require.NoError(t, err)
	require.Len(t, film.texts[0].cues, 2)
}

func TestAHugeListIsRefusedBeforeItsFilesAreOpened(t *testing.T) {
	t.Parallel()
	for cause, lines := range map[string]int{"lists over 10000 files": mostReels + 1, "is text of": mostTextBytes / 10} {
		list := saved(t, "film.ffconcat", []byte("ffconcat version 1.0\n"+strings.Repeat("file absent.mp4\n", lines)))
		_, err := Parts(t.Context(), list, Options{})
		require.ErrorContains(t, err, cause)
	}
}
