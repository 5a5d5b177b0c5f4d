package publish

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

func publishDASH(t *testing.T, f files, options cut.Options) (*title.Manifest, error) {
	t.Helper()
	origin := newOrigin()
	p := Publisher{Origin: origin, Work: t.TempDir(), Cut: options}
	_, err := p.Publish(t.Context(), Item{Name: "film", Source: filepath.Join(f.write(t), "film.mpd")})
	return origin.titles["film"], err
}

func TestWholeDASHIsPublishedOrItsTrueCauseIsNamed(t *testing.T) {
	t.Parallel()
	f := packaged(t, testPicture+testSound+"-t 4 "+asDASH+"film.mpd").with(files{
		"pt.vtt": "WEBVTT\n\n00:00:01.000 --> 00:00:03.000\nBom dia\n", "pt.ttml": "<tt/>",
	})
	beside := func(attributes, file string) files {
		return f.edit("film.mpd", "</Period>", `<AdaptationSet lang="pt" `+attributes+`><Representation id="pt" bandwidth="256"><BaseURL>`+
			file+"</BaseURL></Representation></AdaptationSet></Period>")
	}
	m, err := publishDASH(t, beside(`mimeType="text/vtt"`, "pt.vtt"), cut.Options{})
	require.NoError(t, err)
	require.NotNil(t, m.File("subtitles1.m3u8"))
	require.InDelta(t, 4, secondsOf(&Package{Manifest: m}), 0.1)
	m, err = cutDASH(t, beside(`mimeType="text/vtt"`, "pt.vtt"))
	require.NoError(t, err)
	require.NotNil(t, m.File("subtitles1.m3u8"))
	require.InDelta(t, 4, secondsOf(&Package{Manifest: m}), 0.1)

	ttml := beside(`mimeType="application/ttml+xml"`, "pt.ttml")
	_, err = publishDASH(t, ttml, cut.Options{LeaveOut: []string{"subtitles"}})
	require.NoError(t, err)
	for cause, refused := range map[string]files{
		"--leave-out subtitles": ttml,
		"pt.ttml, which":        beside(`contentType="text" mimeType="application/ttml+xml"`, "pt.ttml"),
		"DRM":                   f.edit("film.mpd", "video/mp4", "video/webm").edit("film.mpd", "<Representation ", `<ContentProtection value="cenc"/><Representation `),
		"still being written":   f.edit("film.mpd", `type="static"`, `type="dynamic"`),
		"on a server":           f.edit("film.mpd", "<AdaptationSet ", "<BaseURL>https://cdn.example/film/</BaseURL><AdaptationSet "),
	} {
		_, err := publishDASH(t, refused, cut.Options{})
		require.ErrorContains(t, err, cause)
		require.NotContains(t, err.Error(), "damaged")
	}
}

func TestDASHGoesOnAfterItsFirstStreamHasEnded(t *testing.T) {
	t.Parallel()
	film := packaged(t, "-f lavfi -i testsrc2=s=96x54:r=25:d=4 -f lavfi -i sine=d=3 "+asDASH+"film.mpd")
	m, err := cutDASH(t, film)
	require.NoError(t, err)
	require.InDelta(t, 4, secondsOf(&Package{Manifest: m}), 0.1)
	m, err = publishDASH(t, film, cut.Options{})
	require.NoError(t, err)
	require.InDelta(t, 4, secondsOf(&Package{Manifest: m}), 0.1)
}

func TestDASHWhoseSoundEndsASegmentEarlyNeedsTheOperatorsWord(t *testing.T) {
	t.Parallel()
	f := packaged(t, "-f lavfi -i testsrc2=s=96x54:r=25:d=4.4 -f lavfi -i sine=r=48000:d=3.9 "+asDASH+"-use_timeline 0 film.mpd")
	_, err := publishDASH(t, f, cut.Options{})
	require.ErrorContains(t, err, "--capture")
	m, err := publishDASH(t, f, cut.Options{Capture: true})
	require.NoError(t, err)
	require.InDelta(t, 4.4, secondsOf(&Package{Manifest: m}), 0.1)
}
