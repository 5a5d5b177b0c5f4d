package cut

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheBestCopyOfThePictureIsUsed(t *testing.T) {
	t.Parallel()
	const sizes = "-f lavfi -i testsrc2=s=320x180:r=10:d=2 -map 0 -map 0 -map 0 -map 0 -c:v libx264 -preset ultrafast " +
		"-s:v:0 96x54 -s:v:1 160x90 -s:v:3 128x72 "
	for _, output := range []string{"-adaptation_sets id=0,streams=v one-set.mpd", "a.mpd", "a.mkv", "a.mp4", "a.ts"} {
		t.Run(output, func(t *testing.T) {
			t.Parallel()
			r, err := probe(t.Context(), t.TempDir(), made(t, sizes+output), Options{})
			require.NoError(t, err)
			require.Equal(t, 2, r.picture.Index)
		})
	}
}

func TestAStreamIsLeftOutOnlyAtTheOperatorsWord(t *testing.T) {
	t.Parallel()
	const angle = "-f lavfi -i testsrc=s=96x54:d=3 "
	text := saved(t, "a.srt", []byte("1\n00:00:01,000 --> 00:00:02,000\nOlá\n"))
	// A presentation segment of Blu-ray's subtitles that shows nothing, and the end of its set.
	drawn := saved(t, "a.sup", []byte("PG\x00\x00\x00\x00\x00\x00\x00\x00\x16\x00\x0b\x00\xa0\x00\x60\x10\x00\x00\x80\x00\x00\x00"+
		"PG\x00\x00\x00\x00\x00\x00\x00\x00\x80\x00\x00"))
	for name, c := range map[string]struct{ inputs, kind string }{
		"angle.mkv":   {angle + shortFilm + "-map 1 -map 0 -map 2", otherPictures},
		"twin.mkv":    {shortFilm + "-map 0 -map 0", otherPictures},
		"angle.mpd":   {angle + shortFilm + "-map 1 -map 0 -map 2", otherPictures},
		"channels.ts": {angle + shortFilm + "-map 1 -map 0 -map 2 -program st=0:st=2 -program st=1", otherChannels},
		"ttml.mp4":    {"-i " + text + " " + shortFilm + "-map 1 -map 0 -c:s ttml", unreadSubtitles},
		"blu-ray.mkv": {"-i " + drawn + " " + shortFilm + "-map 1 -map 0 -c:s copy", unreadSubtitles},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := made(t, c.inputs+" "+name)
			_, err := probe(t.Context(), t.TempDir(), file, Options{LeaveOut: []string{unreadSounds}})
			require.ErrorContains(t, err, "--leave-out "+c.kind+" ")
			r, err := probe(t.Context(), t.TempDir(), file, Options{LeaveOut: []string{c.kind}})
			require.NoError(t, err)
			require.Equal(t, 160, r.picture.Width)
		})
	}
}

func TestAnEncryptedVideoIsNotCalledDamaged(t *testing.T) {
	t.Parallel()
	const key = "00112233445566778899aabbccddeeff"
	file := made(t, shortFilm+"-encryption_scheme cenc-aes-ctr -encryption_key "+key+" -encryption_kid "+key+" a.mp4")
	_, err := probe(t.Context(), t.TempDir(), file, Options{})
	require.ErrorContains(t, err, "encrypted with DRM")
}
