package publish

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/dash"
	"velmora.example/roadside.git/internal/media/drmtest"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/publish/cut"
)

const asWebMDASH = "-c:v libvpx -deadline realtime -g 10 -c:a libopus -f dash -dash_segment_type webm -seg_duration 2 "

func (f files) rewriteManifest(pattern, replacement string) files {
	return f.with(files{"film.mpd": regexp.MustCompile(pattern).ReplaceAllString(f["film.mpd"], replacement)})
}

// beginningAt10s gives each stream a presentationTimeOffset of 10 s.
func (f files) beginningAt10s() files {
	return f.rewriteManifest(`timescale="(\d+)"`, `$0 presentationTimeOffset="${1}0"`)
}

func requireDASHRefused(t *testing.T, byCause map[string]files) {
	t.Helper()
	for cause, f := range byCause {
		t.Run(cause, func(t *testing.T) {
			_, err := publishDASH(t, f, cut.Options{})
			require.Error(t, err)
			require.Contains(t, strings.ReplaceAll(err.Error(), filepath.Dir(t.TempDir()), ""), cause)
		})
	}
}

func TestDamageInDASHIsRefusedAndNotCut(t *testing.T) {
	t.Parallel()
	const page = "<html><body>404 Not Found</body></html>"
	const early, late = "chunk-stream1-00002.m4s", "chunk-stream1-00006.m4s"
	f := packaged(t, testPicture+testSound+asDASH+"film.mpd")
	webM := packaged(t, testPicture+testSound+asWebMDASH+"film.mpd")
	requireDASHRefused(t, map[string]files{
		"web page":     f.with(files{"chunk-stream0-00008.m4s": page}),
		"out of order": f.with(files{early: f[late], late: f[early]}),
		"00008.webm":   webM.with(files{"chunk-stream0-00008.webm": page}),
	})
	_, err := publishDASH(t, f.with(files{early: f[late], late: f[early]}), cut.Options{Capture: true})
	require.ErrorContains(t, err, "out of order")
}

func TestWholeDASHThatHLSCannotCarryIsCut(t *testing.T) {
	t.Parallel()
	for _, form := range []string{asWebMDASH, asWebMDASH + "-use_timeline 0 ", "-c:v mpeg4 -g 10 -f dash -seg_duration 2 "} {
		m, err := publishDASH(t, packaged(t, testPicture+testSound+"-t 4 "+form+"film.mpd"), cut.Options{})
		require.NoError(t, err, form)
		require.NotEqual(t, dash.Entry, m.Entry)
		require.InDelta(t, 4, secondsOf(&Package{Manifest: m}), 0.11)
	}
}

func TestDASHThatWouldPlayAsAnotherFilmIsRefused(t *testing.T) {
	t.Parallel()
	const subtitles = `<AdaptationSet mimeType="text/vtt"><Representation id="pt"><BaseURL>pt.vtt</BaseURL></Representation></AdaptationSet>`
	for name, form := range map[string]string{"kept": asDASH, "cut": asWebMDASH} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := packaged(t, testPicture+testSound+form+"film.mpd").with(files{"pt.vtt": "WEBVTT\n\n00:01.000 --> 00:03.000\nBom dia\n"})
			numbered := f.rewriteManifest(`(?s)<SegmentTimeline>.*?</SegmentTimeline>`, "")
			requireDASHRefused(t, map[string]files{
				"presentationTimeOffset": f.beginningAt10s().edit("film.mpd", "PT16.0S", "PT6S"),
				"duration is 13.0 s":     f.edit("film.mpd", "PT16.0S", "PT13S"),
				"duration is 12.0 s":     f.edit("film.mpd", "<Period ", `<Period duration="PT12S" `),
				"duration is 11.0 s":     f.edit("film.mpd", `start="PT0.0S"`, `start="PT5S"`),
				"one clock":              f.edit("film.mpd", "<SegmentTemplate ", `<SegmentTemplate presentationTimeOffset="1500" `),
				`"pt" differ`:            f.beginningAt10s().edit("film.mpd", "</Period>", subtitles+"</Period>"),
				"SegmentTimeline":        numbered.rewriteManifest(`timescale="\d+"`, `timescale="10" duration="28"`),
				"endNumber":              f.edit("film.mpd", "<SegmentTemplate ", `<SegmentTemplate endNumber="3" `),
				"presentationDuration":   f.edit("film.mpd", "<SegmentTemplate ", `<SegmentTemplate presentationDuration="9" `),
				"xlink:href":             f.edit("film.mpd", "</Period>", `<AdaptationSet xlink:href="dub.xml"/></Period>`),
				"urn:example:tiles":      f.edit("film.mpd", "<Representation ", `<EssentialProperty schemeIdUri="urn:example:tiles"/><Representation `),
				"16 seconds":             f.edit("film.mpd", "PT16.0S", "16 seconds"),
			})
		})
	}
}

func TestTheFirstOfSeveralBaseURLsIsTaken(t *testing.T) {
	t.Parallel()
	f := ladderInDASH(t, "")
	for _, element := range []string{"<Period", "<AdaptationSet", "<Representation", "<SegmentTemplate"} {
		requireKept(t, f.edit("film.mpd", element, "<BaseURL>./</BaseURL><BaseURL>mirror/</BaseURL>"+element))
	}
}

// defaultSounds gives the language of each group's default.
func defaultSounds(t *testing.T, f files) (languages []string) {
	t.Helper()
	m, err := publishDASH(t, f, cut.Options{})
	require.NoError(t, err)
	defaults := regexp.MustCompile(`TYPE=AUDIO.*LANGUAGE="(\w+)".*DEFAULT=YES`)
	for _, found := range defaults.FindAllStringSubmatch(string(m.Playlist(m.Entry).Text), -1) {
		languages = append(languages, found[1])
	}
	return languages
}

const twoSounds = testPicture + testSound + "-t 4 -map 0 -map 1 -map 1 -metadata:s:a:0 language=fra -metadata:s:a:1 language=eng "

func TestADescriptionOrADubIsNotTheDefaultSoundOfDASH(t *testing.T) {
	t.Parallel()
	for _, form := range []string{asDASH, asWebMDASH} {
		f := packaged(t, twoSounds+form+"film.mpd")
		for _, mark := range []string{
			`<Role value="description"/>`,
			`<Role value="dub"/>`,
			`<Role value="main"/><Accessibility schemeIdUri="urn:tva:metadata:cs:AudioPurposeCS:2007" value="1"/>`,
		} {
			require.Equal(t, []string{"en"}, defaultSounds(t, f.rewriteManifest(`<AdaptationSet id="1".*?>`, "$0"+mark)), mark)
		}
	}
}

func TestACommentaryOfDASHIsMarkedAsSuch(t *testing.T) {
	t.Parallel()
	f := packaged(t, twoSounds+asDASH+"film.mpd").rewriteManifest(`<AdaptationSet id="2".*?>`, `$0<Role value="commentary"/>`)
	m, err := publishDASH(t, f, cut.Options{})
	require.NoError(t, err)
	require.Regexp(t, `LANGUAGE="en".*public.auxiliary-content`, string(m.Playlist(m.Entry).Text))
}

func TestNoChoiceOfCodecChangesTheLanguageOfDASH(t *testing.T) {
	t.Parallel()
	for other := range 2 {
		f := packaged(t, fmt.Sprintf("%s-metadata:s:a:1 role=main %s-c:a:%d eac3 -b:a:%[3]d 96k film.mpd", twoSounds, asDASH, other))
		languages := defaultSounds(t, f)
		require.Contains(t, languages, "en")
		require.NotContains(t, languages, "fr")
	}
}

func TestDASHIsTaggedOnlyWithTheKeySystemsThatItHas(t *testing.T) {
	t.Parallel()
	dir := packaged(t, testPicture+"-t 4 "+asDASH+"-hls_playlist 1 film.mpd").write(t)
	drmtest.Protection{Scheme: "cenc"}.Apply(t, dir, "media_0.m3u8")
	naming := func(system, inside string) files {
		element := `<ContentProtection schemeIdUri="urn:uuid:` + system + `">` + inside + `</ContentProtection>`
		return filesIn(t, dir).edit("film.mpd", "<Representation ", element+"<Representation ")
	}
	const playReady = "9A04F079-9840-4286-AB92-E65BE0885F95"
	requireDASHRefused(t, map[string]files{
		"names Widevine":  naming("edef8ba9-79d6-4ace-a3c8-27dcd51d21ed", ""),
		"names PlayReady": naming(playReady, ""),
		"5e629af538da":    naming("5e629af5-38da-4063-8977-97ffbd9902d4", ""),
	})
	m, err := publishDASH(t, naming(playReady, "<mspr:pro>dGVybXM=</mspr:pro>"), cut.Options{})
	require.NoError(t, err)
	tags := string(m.Playlist("picture1.m3u8").Text)
	require.Regexp(t, "dGVybXM=.*"+hls.PlayReady, tags)
	require.NotContains(t, tags, hls.ClearKey)
}

func TestTheStreamsInAFolderOfDASHAreNoTitles(t *testing.T) {
	t.Parallel()
	dir := files{"film.mpd": "<MPD/>", "film-stream0.mp4": "picture", "film-stream1.mp4": "sound"}.write(t)
	_, _, err := Items(dir)
	require.ErrorContains(t, err, "film.mpd")
}

func TestDASHWhoseSoundIsLongerOrBeginsLateIsCut(t *testing.T) {
	t.Parallel()
	for _, sound := range []string{"-f lavfi -i sine=d=15 ", "-itsoffset 6 -f lavfi -i sine=d=2 "} {
		m, err := publishDASH(t, packaged(t, "-f lavfi -i testsrc2=s=96x54:r=10:d=8 "+sound+asDASH+"film.mpd"), cut.Options{})
		require.NoError(t, err, sound)
		require.Greater(t, secondsOf(&Package{Manifest: m}), 7.9)
	}
}

func TestDASHThatOnlyAnEditListKeepsInStepIsCut(t *testing.T) {
	t.Parallel()
	const picture, sound, late = "-f lavfi -i testsrc2=s=96x54:r=10:d=6 ", "-f lavfi -i sine=d=6 ", "-itsoffset 0.8 "
	for _, streams := range []string{picture + late + sound, late + picture + sound + "-fps_mode passthrough "} {
		m, err := publishDASH(t, packaged(t, streams+asDASH+"film.mpd"), cut.Options{})
		require.NoError(t, err, streams)
		require.NotEqual(t, dash.Entry, m.Entry, streams)
	}
}

func TestANumberedStreamThatOutlastsItsManifestIsRefused(t *testing.T) {
	t.Parallel()
	numbered := func(seconds string) files {
		return packaged(t, testPicture+testSound+"-t "+seconds+" "+asDASH+"-use_timeline 0 film.mpd")
	}
	long := numbered("12")
	requireDASHRefused(t, map[string]files{"would be left out": long.edit("film.mpd", "PT12.0S", "PT7.5S")})
	_, err := publishDASH(t, long.with(numbered("7")), cut.Options{})
	require.NoError(t, err, "the files of an earlier packaging don't go on from its end")
	_, err = publishDASH(t, packaged(t, "-f lavfi -i testsrc2=s=96x54:r=10:d=3.8 -f lavfi -i sine=d=4.08 "+asDASH+"-use_timeline 0 film.mpd"), cut.Options{})
	require.NoError(t, err, "a frame of sound after the film's end is no part of it")
}

func TestAnEncodersOffsetInOneStreamOfDASHIsKept(t *testing.T) {
	t.Parallel()
	f := packaged(t, testPicture+testSound+"-t 4 "+asDASH+"film.mpd")
	m, err := publishDASH(t, f.edit("film.mpd", "<SegmentTemplate ", `<SegmentTemplate presentationTimeOffset="1024" `), cut.Options{})
	require.NoError(t, err)
	require.Equal(t, dash.Entry, m.Entry)
}

func TestDASHWhoseSegmentsOutlastTheirNominalDurationIsNotCalledHalfCopied(t *testing.T) {
	t.Parallel()
	const inOneFile = "-c:v libx264 -g 20 -sc_threshold 0 -f dash -seg_duration 5 -single_file 1 film.mpd"
	requireDASHRefused(t, map[string]files{"lists them as 20.0 s": packaged(t, "-f lavfi -i testsrc2=s=96x54:r=10:d=23 "+inOneFile)})
}
