package tablet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/publish"
)

const dubbedPlaylist = `#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="English",URI="e.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="French",URI="f.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=100000,RESOLUTION=80x80,AUDIO="a"
p.m3u8
`

// dubbedFilm publishes 8 chunks of 0.25 s in the tracks p, e and f: a picture, and English and French sound.
func (w *world) dubbedFilm(top string) {
	dir := w.TempDir()
	write := func(name, text string) {
		require.NoError(w, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	for _, track := range "pef" {
		media := "#EXTM3U\n#EXT-X-TARGETDURATION:4\n"
		for i := range 8 {
			name := fmt.Sprintf("%c%d.bin", track, i)
			write(name, strings.Repeat(name, 1000))
			media += "#EXTINF:0.25,\n" + name + "\n"
		}
		write(string(track)+".m3u8", media+"#EXT-X-ENDLIST\n")
	}
	write("index.m3u8", top)
	p, err := publish.ReadHLS(w.Context(), "film", dir, nil)
	require.NoError(w, err)
	nameAsTS(p.Manifest)
	w.publish(p)
}

func TestAStepBackCountsAgainUnlessItComesWithAnotherSound(t *testing.T) {
	// mpv tries each sound, and has read to the end while it shows the second chunk.
	const opening = "p0 e0 f0 e1 p1 e2 p2 e3 p3 e4 p4 e5 p5 e6 p6 e7 p7 "
	for name, c := range map[string]struct {
		requests string
		chunks   float64
	}{
		"another sound first":   {"f1 f2 p1 p2 f3 p3 f4 p4 f5 p5 f6 p6 f7 p7", 8},
		"the picture first":     {"p1 p2 f1 f2 f3 p3 f4 p4 f5 p5 f6 p6 f7 p7", 8},
		"and back again":        {"f1 p1 f2 p2 f3 p3 f4 p4 p1 e1 p2 e2 p3 e3 p4 e4 p5 e5 p6 e6 p7 e7", 8},
		"a restart in between":  {"p1 restart p2 f1 restart f2 p3 p4 p5 p6 p7", 8},
		"a rewind":              {"e1 p1 e2 p2 e3 p3 e4 p4 e5 p5 e6 p6 e7 p7", 15},
		"a short rewind":        {"p5 restart p6 e5 e6 e7 p7", 11},
		"a rewind after change": {"f4 p4 f5 p5 f6 p6 f7 p7 p3 f3 p4 f4 p5 f5 p6 f6 p7 f7", 13},
	} {
		t.Run(name, func(t *testing.T) {
			requireCounted(t, asFFmpeg, dubbedPlaylist, opening+c.requests, c.chunks)
		})
	}
}

func requireCounted(t *testing.T, player []string, top, requests string, chunks float64) {
	w := newWorld(t)
	w.dubbedFilm(top)
	a := w.ap(&fakeAP{})
	r := w.rider(withSpool(t.TempDir())).goTo(a)
	view := w.call(http.MethodGet, r.address()+TitlePath("film"), "").Request.URL.JoinPath("..").Path
	for chunk := range strings.FieldsSeq(requests) {
		if chunk == "restart" {
			r.halt()
			r = w.rider(withSpool(r.cfg.Spool)).goTo(a)
			continue
		}
		got := w.call(http.MethodGet, r.address()+view+"/"+chunk+".ts", "", player...)
		require.NoError(t, got.err)
		require.Equal(t, http.StatusOK, got.StatusCode)
	}
	r.halt()
	require.InDelta(t, chunks*0.25, w.paidFor(r.cfg.Spool), 1e-6)
}

func TestAChangeFromOrToThePicturesOwnSoundIsNoRewind(t *testing.T) {
	const english, french = "p0 f0 f1 p1 p2 p3 p4 p5 p6 p7 ", "p0 f0 f1 p1 f2 p2 f3 p3 f4 p4 f5 p5 f6 f7 p6 p7 "
	const againInEnglish, againInFrench = "p1 p2 p3 p4 p5 p6 p7 ", "f1 f2 p1 p2 f3 p3 f4 p4 f5 p5 f6 p6 f7 p7 "
	for name, c := range map[string]struct {
		requests string
		chunks   float64
	}{
		"from it":               {english + againInFrench, 8},
		"the picture first":     {english + "p1 p2 f1 f2 f3 p3 f4 p4 f5 p5 f6 p6 f7 p7", 8},
		"with no other tried":   {"p0 " + againInEnglish + againInFrench, 8},
		"to it":                 {french + againInEnglish, 8},
		"and back again":        {english + againInFrench + "p1 restart p2 restart p3 p4 p5 p6 p7", 8},
		"a rewind":              {english + againInEnglish, 15},
		"a short rewind":        {english + "p5 p6 p7", 11},
		"an early rewind":       {"p0 f0 f1 p1 p2 p3 " + againInEnglish, 11},
		"its sound first":       {french + "f0 f1 p0 p1 p2 f2 f3 p3 f4 p4 f5 p5 f6 p6 f7 p7", 16},
		"a rewind in the other": {french + "p1 p2 f1 f2 f3 p3 f4 p4 f5 p5 f6 p6 f7 p7", 15},
	} {
		t.Run(name, func(t *testing.T) {
			requireCounted(t, asFFmpeg, strings.Replace(dubbedPlaylist, `,URI="e.m3u8"`, "", 1), c.requests, c.chunks)
		})
	}
}

func TestAReportWhoseAnswerIsLostCountsOnce(t *testing.T) {
	r, board := newWorld(t).rider(), experience.NewBoard()
	for range 200 {
		r.locked(func() { r.reporter.Count(experience.Starts, 1) })
		report := r.reported()
		board.Hear(0, report)
		r.locked(func() {
			r.reporter.PutBack(report)
			r.reporter.Count(experience.Starts, 1)
		})
		board.Hear(0, r.reported())
	}
	board.Hear(0, r.reported())
	require.InDelta(t, 400, board.Total[experience.Starts], 0)
}

func TestABrowsersRewindInADubCountsThoughItHasKeptTheSound(t *testing.T) {
	const french, again = "p0 f0 f1 p1 f2 p2 f3 p3 f4 p4 f5 p5 f6 f7 p6 p7 ", "p1 p2 p3 p4 p5 p6 p7"
	requireCounted(t, []string{"User-Agent", "Mozilla/5.0"}, strings.Replace(dubbedPlaylist, `,URI="e.m3u8"`, "", 1), french+again, 15)
}
