package publish

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/dash"
	"velmora.example/roadside.git/internal/media/drmtest"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish/cut"
)

const dashLadder = testPicture + testSound + "-t 5 -map 0 -map 0 -map 1 -s:v:0 48x28 " + asDASH

// ladderInDASH has both pictures in one set, the smaller first.
func ladderInDASH(t *testing.T, form string) files {
	f := packaged(t, dashLadder+form+" film.mpd")
	between := regexp.MustCompile(`</AdaptationSet>\s*<AdaptationSet id="1"[^>]*>`)
	return f.with(files{"film.mpd": between.ReplaceAllString(f["film.mpd"], "")})
}

func requireKept(t *testing.T, f files) *title.Manifest {
	t.Helper()
	origin := newOrigin()
	_, err := Publisher{Origin: origin}.Publish(t.Context(), Item{Name: "film", Source: filepath.Join(f.write(t), "film.mpd")})
	require.NoError(t, err)
	m := origin.titles["film"]
	require.Equal(t, dash.Entry, m.Entry)
	require.Len(t, m.Ladders()[0], 2)
	require.Equal(t, "96x54", m.Ladders()[0][0].Resolution)
	for _, track := range m.Tracks {
		media := m.Playlist(track.Playlist)
		require.InDelta(t, 5, media.Duration.Seconds(), 0.1)
		for i, s := range media.Segments {
			require.True(t, strings.HasPrefix(f[s.Path][s.Offset:], string(origin.chunks[track.Chunks[i].Hash])))
		}
	}
	return m
}

func TestCMAFInEveryFormOfDASHKeepsItsBytes(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"", "-use_timeline 0", "-use_template 0", "-single_file 1", "-media_seg_name $RepresentationID$-$Bandwidth$-$Number$.m4s"} {
		requireKept(t, ladderInDASH(t, "-b:v:0 20k -b:v:1 200k "+form))
	}
	indexed := ladderInDASH(t, "-single_file 1 -global_sidx 1")
	indexed["film.mpd"] = regexp.MustCompile(`(?s)<SegmentList.*?</SegmentList>`).ReplaceAllString(indexed["film.mpd"], "<SegmentBase/>")
	requireKept(t, indexed)

	moved := files{}
	for name, content := range ladderInDASH(t, "") {
		moved["all media/"+name] = content
	}
	moved["film.mpd"] = strings.Replace(moved["all media/film.mpd"], "<Period", "<BaseURL>all%20media/</BaseURL><Period", 1)
	requireKept(t, moved)
}

func TestDASHWithDRMGetsItsKeyTagsAndOneLadder(t *testing.T) {
	t.Parallel()
	f := ladderInDASH(t, "-hls_playlist 1")
	dir := f.write(t)
	for stream := range byte(3) {
		drmtest.Protection{Scheme: "cenc", Key: stream}.Apply(t, dir, fmt.Sprintf("media_%d.m3u8", stream))
		id := drmtest.ID(stream)
		header := "\x00\x00\x00\x32pssh\x00\x00\x00\x00\xed\xef\x8b\xa9\x79\xd6\x4a\xce\xa3\xc8\x27\xdc\xd5\x1d\x21\xed\x00\x00\x00\x12\x12\x10" + string(id)
		f["film.mpd"] = regexp.MustCompile(fmt.Sprintf(`<Representation id="%d"[^>]*>`, stream)).ReplaceAllString(f["film.mpd"],
			`$0<ContentProtection schemeIdUri="urn:uuid:E2719D58-A985-B3C9-781A-B030AF78D30E"/>`+
				`<ContentProtection><cenc:pssh>`+base64.StdEncoding.EncodeToString([]byte(header))+`</cenc:pssh></ContentProtection>`)
	}
	f.takeSegments(t, dir)
	m := requireKept(t, f)
	media := m.Playlist("sound1.m3u8")
	require.Regexp(t, `METHOD=SAMPLE-AES-CTR,.*KEYID=0xa2a2.*`+hls.Widevine+`.*\n.*`+hls.ClearKey, string(media.Text))
	section, _ := m.Inline(media.Segments[0].Init.Range)
	require.Len(t, container.KeyHeaders(section), 2)

	for cause, refused := range map[string]files{
		"chunk-stream1-00003.m4s is empty": f.with(files{"chunk-stream1-00003.m4s": ""}),
		"2 periods":                        f.edit("film.mpd", "</Period>", "</Period><Period/>"),
		"still being written":              f.edit("film.mpd", `type="static"`, `type="dynamic"`),
		"another server":                   f.edit("film.mpd", "<Period", "<BaseURL>https://cdn.example/</BaseURL><Period"),
		"leaves the package":               f.edit("film.mpd", "<Period", "<BaseURL>../</BaseURL><Period"),
		"not CMAF":                         f.edit("film.mpd", "video/mp4", "video/webm"),
		"of the film's 50.0":               f.edit("film.mpd", `Duration="PT5.0S"`, `Duration="PT50S"`),
		"one clock":                        f.edit("film.mpd", "<SegmentTemplate ", `<SegmentTemplate presentationTimeOffset="9000" `),
		"131072 segments":                  f.edit("film.mpd", "<SegmentTimeline>", `<SegmentTimeline><S d="1" r="999999999999"/>`),
		"--leave-out subtitles":            f.edit("film.mpd", "</Period>", `<AdaptationSet mimeType="application/ttml+xml"><Representation/></AdaptationSet></Period>`),
	} {
		_, err := publishDASH(t, refused, cut.Options{})
		require.ErrorContains(t, err, "DRM", cause)
		require.ErrorContains(t, err, cause)
	}
}

// publishAsTS publishes a video as an earlier release did.
func publishAsTS(t *testing.T, p Publisher, item Item) {
	cuts, err := p.cutsOf(t.Context(), item, newWitness())
	require.NoError(t, err)
	_, err = p.sendUntilIn(t.Context(), item, 0, title.Hash{}, cuts.toTS.send)
	require.NoError(t, err)
}

func TestATitleThatWasCutToTSIsMendedAsTS(t *testing.T) {
	t.Parallel()
	dir := packaged(t, testPicture+testCoding+"-t 1 film.mp4", testPicture+"-t 1 "+asDASH+"film.mpd").write(t)
	for _, name := range []string{"film.mp4", "film.mpd"} {
		origin := newOrigin()
		p, item := Publisher{Origin: origin, Work: t.TempDir()}, Item{Name: "film", Source: filepath.Join(dir, name)}
		publishAsTS(t, p, item)
		lost := origin.titles["film"].Tracks[0].Chunks[0].Hash
		delete(origin.chunks, lost)
		result, err := p.Publish(t.Context(), item)
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Version)
		require.Equal(t, container.TS, container.Sniff(origin.chunks[lost]))

		p.NewVersion = true
		_, err = p.Publish(t.Context(), item)
		require.NoError(t, err)
		require.Equal(t, container.MP4, container.Sniff(origin.chunks[origin.titles["film"].Tracks[0].Chunks[0].Hash]))
	}
}

func TestDASHWhoseFragmentsChangeTheKeyIsRefused(t *testing.T) {
	t.Parallel()
	f := ladderInDASH(t, "-hls_playlist 1")
	dir := f.write(t)
	drmtest.Protection{Scheme: "cenc", KeyChangesAt: 2}.Apply(t, dir, "media_0.m3u8")
	f.takeSegments(t, dir)
	_, err := publishDASH(t, f, cut.Options{})
	require.ErrorContains(t, err, "the key changes at chunk-stream0-00003.m4s")
}

func (f files) takeSegments(t *testing.T, dir string) {
	for name := range f {
		if strings.HasSuffix(name, ".m4s") {
			b, err := os.ReadFile(filepath.Join(dir, name))
			require.NoError(t, err)
			f[name] = string(b)
		}
	}
}
