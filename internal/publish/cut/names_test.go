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

func TestAJoinedSoundIsNotNamedAfterAChannel(t *testing.T) {
	t.Parallel()
	for names, want := range map[[2]string]string{{"Left", "Right"}: "en", {"Main", "Main"}: "Main"} {
		film := made(t, "-f lavfi -i testsrc2=s=96x54:r=10:d=1 -f lavfi -i sine=d=1 -filter_complex [1]aformat=channel_layouts=stereo,channelsplit -map 0:v "+
			"-c:a pcm_s16le -metadata:s language=eng -metadata:s:a:0 title="+names[0]+" -metadata:s:a:1 title="+names[1]+" a.mov")
		r, err := probe(t.Context(), t.TempDir(), film, Options{})
		require.NoError(t, err)
		require.Len(t, r.splitSounds, 1)
		require.Equal(t, `NAME="`+want+`",LANGUAGE="en"`, labels(r.sounds, "Sound")[0])
	}
}
