package cut

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
)

func TestALessThanSignInACueStaysText(t *testing.T) {
	require.Equal(t, "<i>I &lt;3 you</i>, and 2 &lt; 3", cueText(`0,0,Default,,0,0,0,,{\i1}I <3 you{\i0}, and 2 < 3`, "subrip", nil))
}

func TestOnlyWordsAndStylesOfACueAreShown(t *testing.T) {
	for _, c := range [][3]string{
		{"ass", `{\p1}m 0 0 l 100 0{\p0}Bakery, open{check this}`, "Bakery, open"},
		{"ass", `{\pos(1,2)\blur3\b700\i1}a{\r}b\N\Nc{\u1}d`, "<b><i>a</i></b>b\nc<u>d</u>"},
		{"webvtt", `Quoi\h? \{a\} --> b`, "Quoi\u00a0? {a} --&gt; b"},
		{"subrip", `{\an8}{sighs}`, "{sighs}"},
	} {
		require.Equal(t, c[2], cueText("0,0,Default,,0,0,0,,"+c[1], c[0], nil))
	}
}

func TestSubtitlesReachTheTitleWithoutTheirMarkup(t *testing.T) {
	t.Parallel()
	text := saved(t, "a.vtt", []byte("WEBVTT\n\n00:01.000 --> 00:02.000\nQuoi&nbsp;?\n"))
	out := filepath.Join(t.TempDir(), "cut")
	require.NoError(t, Video(t.Context(), made(t, "-i "+text+" "+shortFilm+"-c:s copy a.mkv"), out, container.MP4, Options{}, func(int64) {}))
	require.Contains(t, string(contentOf(t, filepath.Join(out, "subtitles1-00000.vtt"))), "Quoi\u00a0?")
}

// shownCues gives the lines of each cue of a file's only subtitles that is on the screen for any time.
func shownCues(t *testing.T, file string) (lines []string) {
	t.Helper()
	_, film, err := prepare(t.Context(), t.TempDir(), file, Options{}, func(int64) {})
	require.NoError(t, err)
	require.Len(t, film.texts, 1)
	for _, c := range film.texts[0].cues {
		if c.to-c.from > 0.01 {
			lines = append(lines, c.lines)
		}
	}
	return lines
}

func TestACueThatEndsWhereItBeginsIsNotShown(t *testing.T) {
	t.Parallel()
	text := saved(t, "a.vtt", []byte("WEBVTT\n\n00:00.000 --> 00:00.000\nfirst\n\n00:00.500 --> 00:01.000\nwords\n\n00:01.500 --> 00:01.500\nlast\n"))
	for _, coding := range []string{"srt a.mkv", "ass a.mkv", "mov_text a.mp4", "mov_text -movflags empty_moov a.mp4"} {
		t.Run(coding, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, []string{"words"}, shownCues(t, made(t, "-i "+text+" "+shortFilm+"-c:s "+coding)))
		})
	}
}

func TestACueHasTheLookOfItsStyle(t *testing.T) {
	t.Parallel()
	script := "[Script Info]\nScriptType: v4.00+\n[V4+ Styles]\nFormat: Name, Italic, Fontsize, Bold, Underline\n" +
		"Style: Default,0,20,0,0\nStyle: Voice off,-1,20,0,0\nStyle: Sign, 0, 20, -1, 1\n" +
		"[Events]\nFormat: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n"
	var want []string
	for i, c := range [][3]string{
		{"Default", "a", "a"},
		{"Voice off", "a", "<i>a</i>"},
		{"Voice off", `a{\i0}b{\i}c{\i0}d{\r}e`, "<i>a</i>b<i>c</i>d<i>e</i>"},
		{"Default", `a{\rVoice off}b{\r}c`, "a<i>b</i>c"},
		{"Sign", `a{\b0}b`, "<b><u>a</u></b><u>b</u>"},
		{"Unknown", "a", "a"},
	} {
		script += fmt.Sprintf("Dialogue: 0,0:00:00.%d0,0:00:01.00,%s,,0,0,0,,%s\n", i, c[0], c[1])
		want = append(want, c[2])
	}
	require.Equal(t, want, shownCues(t, made(t, "-i "+saved(t, "a.ass", []byte(script))+" "+shortFilm+"-c:s copy a.mkv")))
}

func TestTheCuesOfATrimmedFileKeepTheirTimesInAList(t *testing.T) {
	t.Parallel()
	text := saved(t, "a.vtt", []byte("WEBVTT\n\n00:01.000 --> 00:02.000\none\n\n00:04.000 --> 00:05.000\ntwo\n\n00:06.000 --> 00:07.000\nthree\n"))
	whole := made(t, "-f lavfi -i testsrc2=s=96x64:d=7 -f lavfi -i sine=d=7 -i "+text+" -g 50 -c:s mov_text a.mp4")
	clip := made(t, "-ss 3 -i "+whole+" -map 0 -c copy clip.mp4")
	list := filepath.Join(filepath.Dir(clip), "film.ffconcat")
	require.NoError(t, os.Rename(whole, filepath.Join(filepath.Dir(clip), "whole.mp4")))
	const lines = "ffconcat version 1.0\nfile whole.mp4\nfile clip.mp4\nfile clip.mp4\n"
	require.NoError(t, os.WriteFile(list, []byte(lines), 0o600))
	_, film, err := prepare(t.Context(), t.TempDir(), list, Options{}, func(int64) {})
	require.NoError(t, err)
	// ffmpeg wrote the clip with a last cue of 3 s, which outlasts its picture by 2 s.
	said := []string{"one", "two", "three", "two", "three", "two", "three"}
	at := []span{{1, 2}, {4, 5}, {6, 7}, {8, 9}, {10, 11}, {12, 13}, {14, 15}}
	require.Len(t, film.texts[0].cues, len(said))
	for i, c := range film.texts[0].cues {
		require.Equal(t, said[i], c.lines)
		require.InDelta(t, at[i].from, c.from, 0.05)
		require.InDelta(t, at[i].to, c.to, 0.05)
	}

	require.NoError(t, os.WriteFile(list, []byte(lines+"outpoint 2\n"), 0o600))
	_, shorter, err := prepare(t.Context(), t.TempDir(), list, Options{}, func(int64) {})
	require.NoError(t, err)
	require.Equal(t, film.texts[0].cues[:6], shorter.texts[0].cues)
}
