package publish

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

func TestAnotherEncodersCutIsANewVersionOnlyIfAsked(t *testing.T) {
	origin := newOrigin()
	dir := packaged(t, testPicture+testCoding+"-t 2 film.mp4").write(t)
	p, item := Publisher{Origin: origin, Work: t.TempDir()}, Item{Name: "film", Source: filepath.Join(dir, "film.mp4")}
	_, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	delete(origin.chunks, origin.titles["film"].Tracks[0].Chunks[0].Hash)

	// Another preset stands for another version of x264.
	wrapper := files{"ffmpeg": "#!/bin/bash\nPATH=${PATH#*:}\nexec ffmpeg \"${@/#veryfast/faster}\"\n"}.write(t)
	require.NoError(t, os.Chmod(filepath.Join(wrapper, "ffmpeg"), 0o700))
	t.Setenv("PATH", wrapper+":"+os.Getenv("PATH"))
	_, err = p.Publish(t.Context(), item)
	require.ErrorContains(t, err, "--new-version")
	require.EqualValues(t, 1, origin.titles["film"].Version)

	p.NewVersion = true
	result, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	require.EqualValues(t, 2, result.Version)
}

func TestAnotherWordOnPausesCutsAVideoAgain(t *testing.T) {
	t.Parallel()
	dir := packaged(t, "-f lavfi -i testsrc2=s=96x54:r=25:d=13 -vf select='lt(mod(n,300),10)' -fps_mode vfr -c:v libx264 -bf 0 a.ts").write(t)
	origin := newOrigin()
	for i, pauses := range []string{"close", "keep"} {
		p := Publisher{Origin: origin, Work: t.TempDir(), Cut: cut.Options{Pauses: pauses}}
		result, err := p.Publish(t.Context(), Item{Name: "film", Source: filepath.Join(dir, "a.ts")})
		require.NoError(t, err)
		require.EqualValues(t, i+1, result.Version)
	}
}

func TestATitleIsMendedThoughItsSubtitlesNowComeOutOtherwise(t *testing.T) {
	origin := newOrigin()
	text := filepath.Join(files{"a.srt": "1\n00:00:00,500 --> 00:00:01,000\nWords\n"}.write(t), "a.srt")
	dir := packaged(t, "-i "+text+" "+testPicture+testCoding+"-t 2 film.mkv").write(t)
	p, item := Publisher{Origin: origin, Work: t.TempDir()}, Item{Name: "film", Source: filepath.Join(dir, "film.mkv")}
	first, err := p.Publish(t.Context(), item)
	require.NoError(t, err)

	// Later cues stand for another release's reading of them.
	script := "#!/bin/bash\nPATH=${PATH#*:}\n[[ $* == *'-c:s ass'* ]] && set -- -itsoffset 0.1 \"$@\"\nexec ffmpeg \"$@\"\n"
	wrapper := files{"ffmpeg": script}.write(t)
	require.NoError(t, os.Chmod(filepath.Join(wrapper, "ffmpeg"), 0o700))
	t.Setenv("PATH", wrapper+":"+os.Getenv("PATH"))
	whole := maps.Clone(origin.chunks)
	maps.DeleteFunc(origin.chunks, func(_ title.Hash, b []byte) bool { return !bytes.HasPrefix(b, []byte("WEBVTT")) })
	mended, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	require.EqualValues(t, 1, mended.Version)
	require.Equal(t, first.Manifest, mended.Manifest)
	require.Equal(t, whole, origin.chunks)

	clear(origin.chunks)
	_, err = p.Publish(t.Context(), item)
	require.ErrorIs(t, err, errCutDiffers, "the subtitles themselves are lost")
}

func TestAKeptCutOfAnotherEncoderStandsInNobodysWay(t *testing.T) {
	t.Parallel()
	dir := packaged(t, testPicture+testCoding+"-t 1 film.mp4").write(t)
	origin, item := newOrigin(), Item{Name: "film", Source: filepath.Join(dir, "film.mp4")}
	p := Publisher{Origin: origin, Work: t.TempDir()}
	first, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	// The cut of another film stands for another encoder's.
	keepOtherCut := func() {
		other := packaged(t, testPicture+testCoding+"-vf negate -t 1 -f hls index.m3u8").write(t)
		require.NoError(t, os.CopyFS(filepath.Join(p.Work, origin.sources["film"].String()+"-checked"), os.DirFS(other)))
	}

	clear(origin.chunks)
	keepOtherCut()
	_, err = p.Publish(t.Context(), item)
	require.ErrorIs(t, err, errCutDiffers)
	mended, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	require.Equal(t, first.Manifest, mended.Manifest)

	keepOtherCut()
	p.NewVersion = true
	again, err := p.Publish(t.Context(), item)
	require.NoError(t, err)
	require.Equal(t, first.Manifest, again.Manifest)
}
