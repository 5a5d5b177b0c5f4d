package players_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/lab/screen"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/tablet"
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

func TestPlayersGoIntoTheLastResortAndBackWithNoGap(t *testing.T) {
	sources := makeFootage(t, 56)
	city, live := newCity(t, 2, 0.2)
	town := &town{Drill: startDrill(t, city, live, func(ctx context.Context, c *cluster.Cluster) error {
		for i, f := range lastResortForms {
			result, err := publish.Publisher{Origin: c.Operator, Work: t.TempDir()}.Publish(ctx, publish.Item{Name: f.name, Source: sources[i]})
			require.NoError(t, err)
			require.Empty(t, result.NoLastResort)
			t.Log(f.name, result.Ladders)
		}
		return nil
	})}
	// Only the last resort fits through the middle of the road.
	r := &road{length: 48 * s, mbps: 4, trace: slices.Concat(slices.Repeat([]float64{4}, 4), slices.Repeat([]float64{0.28}, 24), []float64{12})}
	page := openPage(t)
	hasHEVC := browsertest.Eval[bool](page, `MediaSource.isTypeSupported('video/mp4; codecs="hvc1.1.6.L93.90"')`)
	var riding sync.WaitGroup
	for _, f := range lastResortForms {
		for _, player := range stockPlayers {
			riding.Go(func() {
				t.Run(f.name+" "+player, func(t *testing.T) {
					if strings.HasPrefix(f.name, "hevc") && player != mpv && !hasHEVC {
						t.Skip("this browser has no HEVC decoder")
					}
					v := parkedVehicle(t, r)
					address := town.throughTablet(t, v, r) + tablet.TitlePath(f.name)
					v.setOff()
					leg, playing := screen.Leg{From: unixNow()}, start(t, page, player, address)
					time.Sleep(r.length)
					leg.Until = unixNow()
					requireThereAndBack(t, playing.finish(), leg)
				})
			})
			time.Sleep(stagger)
		}
	}
	riding.Wait()
}

func requireThereAndBack(t *testing.T, samples []screen.Sample, leg screen.Leg) {
	var shownLines []int
	for _, s := range samples {
		if s.Height != 0 {
			shownLines = slices.Compact(append(shownLines, s.Height))
		}
	}
	shown := screen.Ladder{Heights: []int{footageLines, lastResortLines}, Pictures: []float64{1, 0}, ChunkS: chunkSeconds}.Judge(samples, []screen.Leg{leg})
	t.Log(shown, shownLines)
	const sampling = 0.4
	assert.Zero(t, shown.Skipped)
	assert.Less(t, shown.Stalled, sampling)
	assert.Greater(t, shown.Played, 35.0)
	require.GreaterOrEqual(t, len(shownLines), 3)
	assert.Equal(t, []int{footageLines, lastResortLines, footageLines}, shownLines[len(shownLines)-3:])
}
