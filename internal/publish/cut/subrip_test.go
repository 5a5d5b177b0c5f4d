package cut

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
)

func TestASubRipCueReachesTheTitleWithItsTimesAndItsLessThanSigns(t *testing.T) {
	t.Parallel()
	text := saved(t, "a.srt", []byte("1\n00:00:01,000 --> 00:00:02,000\n<i>I <3 you</i>, and 2 < 3\n"))
	out := filepath.Join(t.TempDir(), "cut")
	require.NoError(t, Video(t.Context(), made(t, "-i "+text+" "+shortFilm+"-an -c:s copy a.mkv"), out, container.MP4, Options{}, func(int64) {}))
	cues := string(contentOf(t, filepath.Join(out, "subtitles1-00000.vtt")))
	require.Contains(t, cues, "00:00:02.000 --> 00:00:03.000\n<i>I &lt;3 you</i>, and 2 &lt; 3\n", "the chunks' clock begins at 1 s")
}
