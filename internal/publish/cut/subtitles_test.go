package cut

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
)

func TestALessThanSignInACueStaysText(t *testing.T) {
	require.Equal(t, "<i>I &lt;3 you</i>, and 2 &lt; 3", cueText(`0,0,Default,,0,0,0,,{\i1}I <3 you{\i0}, and 2 < 3`, "subrip"))
}

func TestOnlyWordsAndStylesOfACueAreShown(t *testing.T) {
	for _, c := range [][3]string{
		{"ass", `{\p1}m 0 0 l 100 0{\p0}Bakery, open{check this}`, "Bakery, open"},
		{"ass", `{\pos(1,2)\blur3\b700\i1}a{\r}b\N\Nc{\u1}d`, "<b><i>a</i></b>b\nc<u>d</u>"},
		{"webvtt", `Quoi\h? \{a\} --> b`, "Quoi\u00a0? {a} --&gt; b"},
		{"subrip", `{\an8}{sighs}`, "{sighs}"},
	} {
		require.Equal(t, c[2], cueText("0,0,Default,,0,0,0,,"+c[1], c[0]))
	}
}

func TestSubtitlesReachTheTitleWithoutTheirMarkup(t *testing.T) {
	t.Parallel()
	text := saved(t, "a.vtt", []byte("WEBVTT\n\n00:01.000 --> 00:02.000\nQuoi&nbsp;?\n"))
	out := filepath.Join(t.TempDir(), "cut")
	require.NoError(t, Video(t.Context(), made(t, "-i "+text+" "+shortFilm+"-c:s copy a.mkv"), out, container.MP4, Options{}, func(int64) {}))
	require.Contains(t, string(contentOf(t, filepath.Join(out, "subtitles1-00000.vtt"))), "Quoi\u00a0?")
}
