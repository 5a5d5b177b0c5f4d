//go:build linux

package players_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/known"
)

// A gatedWriter waits while its gate is locked.
type gatedWriter struct {
	io.Writer
	gate *sync.RWMutex
}

func (w gatedWriter) Write(b []byte) (int, error) {
	w.gate.RLock()
	defer w.gate.RUnlock()
	return w.Writer.Write(b)
}

func (b *box) killAndStart() {
	require.NoError(b.t, b.process.Process.Kill())
	_, _ = b.process.Process.Wait()
	b.start()
}

// gateOrigin has the origin's answers wait while the gate is locked.
func (b *box) gateOrigin() *sync.RWMutex {
	listener, err := new(net.ListenConfig).Listen(b.t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(b.t, err)
	b.t.Cleanup(func() { listener.Close() })
	gate, flag := new(sync.RWMutex), &b.flags[slices.Index(b.flags, "--origin")+1]
	origin := *flag
	*flag = listener.Addr().String()
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go func() {
				defer near.Close()
				far, err := new(net.Dialer).DialContext(b.t.Context(), "tcp", origin)
				if err != nil {
					return
				}
				go func() {
					defer far.Close()
					_, _ = io.Copy(far, near)
				}()
				_, _ = io.Copy(gatedWriter{near, gate}, far)
			}()
		}
	}()
	b.killAndStart()
	return gate
}

func TestKnownIssueFFmpegSkipsAChunkThatARestartCutsOverHTTPS(t *testing.T) {
	const allFrames = 1200
	b := startBox(t)
	gate := b.gateOrigin()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+b.secure+"/titles/Paper%20Boats/published.m3u8", nil)
	require.NoError(t, err)
	begun, err := client.Do(request)
	require.NoError(t, err)
	begun.Body.Close()
	require.Equal(t, http.StatusOK, begun.StatusCode)
	picture, err := begun.Request.URL.Parse("picture.m3u8")
	require.NoError(t, err)

	gate.Lock()
	var frames strings.Builder
	player := exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-v", "debug", "-tls_verify", "0", "-http_persistent", "0", "-http_multiple", "0", "-i", picture.String(), "-c", "copy", "-f", "framecrc", "-")
	player.Stdout = &frames
	log, err := player.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, player.Start())
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if strings.Contains(lines.Text(), "request: GET") && strings.Contains(lines.Text(), ".ts") {
			break
		}
	}
	b.killAndStart()
	gate.Unlock()
	_, _ = io.Copy(io.Discard, log)
	require.NoError(t, player.Wait())
	shown := strings.Count(frames.String(), "\n0,")
	require.Positive(t, shown)
	known.Bug(t, shown == allFrames, "ffmpeg has %d of %d frames", shown, allFrames)
}
