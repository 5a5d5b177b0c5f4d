package players_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/lab/screen"
)

const hlsJS, shaka, mpv, media3 = "hls.js", "Shaka", "mpv", "Media3"

// boldShaka has a higher first guess at the link.
const boldShaka = "Shaka+"

var stockPlayers = []string{hlsJS, shaka, mpv}

func unixNow() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

// playback is a player that is playing.
type playback interface {
	seek(position float64)
	pause(paused bool)
	finish() []screen.Sample
}

func openPage(t testing.TB) *browsertest.Browser {
	files := map[string]string{
		"/": "testdata/page.html", "/hls.min.js": "../../internal/play/hlsjs/hls.min.js",
		"/drm.js":                   "../../internal/play/passenger/page/drm.js",
		"/shaka-player.compiled.js": "testdata/shaka-player/shaka-player.compiled.js",
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, files[r.URL.Path]) }))
	t.Cleanup(server.Close)
	page := browsertest.StartFor(t, 10*time.Minute)
	page.Do(chromedp.Navigate(server.URL))
	return page
}

func start(t testing.TB, page *browsertest.Browser, player, url string) playback {
	switch player {
	case mpv:
		return startMPV(t, url)
	case media3:
		return startMedia3(t.Context(), url)
	}
	return video{page, browsertest.Eval[int](page, fmt.Sprintf("play(%q, %q)", player, url))}
}

type video struct {
	page   *browsertest.Browser
	number int
}

func (v video) seek(position float64) {
	browsertest.Eval[float64](v.page, fmt.Sprintf("screens[%d].video.currentTime = %f", v.number, position))
}

func (v video) pause(paused bool) {
	browsertest.Eval[int](v.page, fmt.Sprintf("{const v = screens[%d].video; %t ? v.pause() : v.play().catch(() => {}); 0}", v.number, paused))
}

func (v video) finish() []screen.Sample {
	return browsertest.Eval[[]screen.Sample](v.page, fmt.Sprintf("finish(%d)", v.number))
}

// mpvProcess is driven through mpv's JSON protocol.
type mpvProcess struct {
	conn    net.Conn
	samples chan []screen.Sample
}

func startMPV(t testing.TB, url string) playback {
	dir, err := os.MkdirTemp("", "mpv") // A test's own folder may be too long a path for a socket.
	require.NoError(t, err)
	socket := filepath.Join(dir, "socket")
	command := exec.CommandContext(t.Context(), "mpv", "--no-config", "--vo=null", "--ao=null", "--really-quiet", "--ytdl=no", "--input-ipc-server="+socket, url)
	require.NoError(t, command.Start(), "this test needs mpv")
	t.Cleanup(func() {
		_ = command.Wait() // It has quit, or been killed.
		require.NoError(t, os.RemoveAll(dir))
	})
	p := &mpvProcess{samples: make(chan []screen.Sample, 1)}
	require.Eventually(t, func() bool {
		p.conn, err = new(net.Dialer).DialContext(t.Context(), "unix", socket)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	p.command(`"observe_property", 1, "time-pos"`)
	p.command(`"observe_property", 2, "video-params/h"`)
	go p.watch()
	return p
}

func (p *mpvProcess) watch() {
	var samples []screen.Sample
	var now screen.Sample
	for lines := bufio.NewScanner(p.conn); lines.Scan(); {
		var change struct {
			Name string
			Data *float64
		}
		if json.Unmarshal(lines.Bytes(), &change) != nil || change.Data == nil {
			continue
		}
		if change.Name == "time-pos" {
			now.At, now.Position = unixNow(), *change.Data
			samples = append(samples, now)
		} else {
			now.Height = int(*change.Data)
		}
	}
	p.samples <- samples
}

// command ignores an mpv that has given up, which shows as a stall.
func (p *mpvProcess) command(arguments string) {
	_, _ = fmt.Fprintf(p.conn, `{"command": [%s]}`+"\n", arguments)
}

func (p *mpvProcess) seek(position float64) {
	p.command(fmt.Sprintf(`"seek", %f, "absolute+exact"`, position))
}

func (p *mpvProcess) pause(paused bool) {
	p.command(fmt.Sprintf(`"set_property", "pause", %t`, paused))
}

func (p *mpvProcess) finish() []screen.Sample {
	p.command(`"quit"`)
	return <-p.samples
}
