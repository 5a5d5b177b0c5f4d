package players_test

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/lab/screen"
	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/publish"
)

var footage = flag.String("footage", "", "a video `file` with sound, to play through the last resort in place of a test picture")

// lastResortForms has how each title is packaged.
var lastResortForms = []struct {
	name, arguments string
	hasSoundApart   bool
}{
	{"avc-ts", "-c:v copy", false},
	{"avc-fmp4", "-c:v copy -hls_segment_type fmp4", false}, // Video files are cut like this.
	{"avc-fmp4-apart", "-c:v copy -hls_segment_type fmp4", true},
	{"hevc-ts", asHEVC, false},
	{"hevc-fmp4", asHEVC + " -tag:v hvc1 -hls_segment_type fmp4", false},
}

const (
	asHEVC                        = "-c:v libx265 -preset ultrafast -b:v 1200k -x265-params log-level=none:pools=none:open-gop=0:scenecut=0:keyint=40"
	footageLines, lastResortLines = 480, 240
	withSoundApart                = `#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="sound",NAME="Sound",DEFAULT=YES,URI="sound.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1500000,AUDIO="sound"
picture.m3u8
`
)

// makeFootage gives the source of each of lastResortForms.
func makeFootage(t *testing.T, seconds int) (sources []string) {
	dir, input := t.TempDir(), "-f lavfi -i testsrc2=s=426x240:r=10,noise=alls=20:allf=t -f lavfi -i sine=sample_rate=48000"
	if *footage != "" {
		input = "-stream_loop -1 -i " + *footage
	}
	ffmpeg(t, dir, fmt.Sprintf("%s -t %d -vf fps=10,scale=854:%d,setsar=1 -c:v libx264 -preset superfast -b:v 1200k -maxrate 1200k -bufsize 1200k -g 40 -sc_threshold 0 -ac 2 -b:a 128k video.mp4",
		input, seconds, footageLines))
	for _, f := range lastResortForms {
		source, common := filepath.Join(dir, f.name), "-i ../video.mp4 -c:a copy -hls_time 4 -hls_playlist_type vod "
		require.NoError(t, os.Mkdir(source, 0o700))
		if f.hasSoundApart {
			ffmpeg(t, source, common+f.arguments+" -an picture.m3u8")
			ffmpeg(t, source, common+"-hls_segment_type fmp4 -hls_fmp4_init_filename sound.mp4 -vn sound.m3u8")
			require.NoError(t, os.WriteFile(filepath.Join(source, "index.m3u8"), []byte(withSoundApart), 0o600))
		} else {
			ffmpeg(t, source, common+f.arguments+" index.m3u8")
		}
		sources = append(sources, source)
	}
	return sources
}

// inLastResort has the chunks that come from it: two in a row, and then one alone.
var inLastResort = []bool{false, true, true, false, true, false, false}

// serveZigzag serves a title as a tablet puts it together, but with the rungs of inLastResort, whatever the link.
func serveZigzag(t *testing.T, origin *originapi.Client, m *title.Manifest) string {
	mixed := mix.New(m, mix.Ladders(m))
	rungAt := func(v *mix.Variant, index int) (int, []byte) {
		track := v.Tracks()[0]
		if inLastResort[min(index, len(inLastResort)-1)] {
			track = v.Tracks()[1]
		}
		b, err := origin.Chunk(t.Context(), m.Tracks[track].Chunks[index])
		assert.NoError(t, err)
		return track, b
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var position, index int
		var b []byte
		switch numbers, _ := fmt.Sscanf(r.URL.RawQuery, "%d.%d", &position, &index); {
		case numbers == 2:
			v, splice := mixed.Variant(position), container.Ends{}
			if index > 0 {
				track, before := rungAt(v, index-1)
				splice.First = v.Ends(track, int32(index-1), before).Next
			}
			track, own := rungAt(v, index)
			fitted, err := v.Fit(track, int32(index), own, splice)
			assert.NoError(t, err)
			b = fitted
		case numbers == 1:
			b = mixed.Variant(position).Playlist(func(index int32) string { return fmt.Sprint(position, ".", index) })
		case r.URL.Path == "/"+m.Entry:
			b = mixed.Top(strconv.Itoa)
		default:
			b = m.File(r.URL.Path[1:]).Parts[0].Inline
		}
		w.Header().Set("Access-Control-Allow-Origin", "*")
		_, _ = w.Write(b) // The player may have gone.
	}))
	t.Cleanup(server.Close)
	return server.URL + "/" + m.Entry
}

func TestPlayersGoIntoTheLastResortAndBackWithNoGap(t *testing.T) {
	const ride = 28 * s
	sources, origin, page := makeFootage(t, 36), origintest.Start(t, 1, nil).Operator, openPage(t)
	hasHEVC := browsertest.Eval[bool](page, `MediaSource.isTypeSupported('video/mp4; codecs="hvc1.1.6.L93.90"')`)
	var addresses []string
	for i, f := range lastResortForms {
		result, err := publish.Publisher{Origin: origin, Work: t.TempDir()}.Publish(t.Context(), publish.Item{Name: f.name, Source: sources[i]})
		require.NoError(t, err)
		require.Empty(t, result.NoLastResort)
		m, err := origin.Manifest(t.Context(), result.Manifest)
		require.NoError(t, err)
		addresses = append(addresses, serveZigzag(t, origin, m))
	}
	var riding sync.WaitGroup
	for i, f := range lastResortForms {
		for _, player := range stockPlayers {
			if strings.HasPrefix(f.name, "hevc") && player != mpv && !hasHEVC {
				t.Logf("%s is not played in %s: Chromium decodes HEVC only with a graphics card", f.name, player)
				continue
			}
			riding.Go(func() {
				t.Run(f.name+" "+player, func(t *testing.T) {
					leg, playing := screen.Leg{From: unixNow()}, start(t, page, player, addresses[i])
					time.Sleep(ride)
					leg.Until = unixNow()
					requireZigzag(t, playing.finish(), leg)
				})
			})
			time.Sleep(stagger)
		}
	}
	riding.Wait()
}

func requireZigzag(t *testing.T, samples []screen.Sample, leg screen.Leg) {
	rungs := screen.Ladder{Heights: []int{footageLines, lastResortLines}, Pictures: []float64{1, 0}, ChunkS: chunkSeconds}
	shown, shownRungs := rungs.Judge(samples, []screen.Leg{leg}), rungs.Rungs(samples)
	t.Log(shown)
	const sampling = 0.4
	assert.Zero(t, shown.Skipped)
	assert.Less(t, shown.Stalled, sampling)
	for index, isLow := range inLastResort[:len(inLastResort)-1] {
		require.Contains(t, shownRungs, int32(index))
		assert.Equal(t, isLow, shownRungs[int32(index)] == 1, "chunk %d", index)
	}
}
