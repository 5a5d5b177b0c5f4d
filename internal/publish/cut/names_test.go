package cut

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheTracksOfAnMP4KeepTheirNames(t *testing.T) {
	t.Parallel()
	text := saved(t, "a.srt", []byte("1\n00:00:00,200 --> 00:00:00,800\nWords\n"))
	film := made(t, "-f lavfi -i testsrc2=s=96x54:r=10:d=1 -f lavfi -i sine=d=1 -i "+text+" -map 0 -map 1 -map 1 -map 2 -ac 2 -c:s mov_text "+
		"-metadata:s language=eng -metadata:s:a:1 title=Comentário -metadata:s:s:0 title=SDH a.mp4")
	r, err := probe(t.Context(), t.TempDir(), film, Options{})
	require.NoError(t, err)
	require.Equal(t, []string{`NAME="en",LANGUAGE="en"`, `NAME="Comentário",LANGUAGE="en"`}, labels(r.sounds, "Sound"))
	require.Equal(t, []string{`NAME="SDH",LANGUAGE="en"`}, labels(r.subtitles, "Subtitles"))
}
