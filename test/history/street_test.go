//go:build drill && linux

package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
)

// The film has one rung of filmMbps, in chunks of 4 s.
const filmMbps, chunkTime = 0.8, 4 * time.Second

// A street is an origin of three nodes, access points and buses, each a process. Every link is a proxy on loopback.
type street struct {
	t            *testing.T
	dir, program string
	peers        []string
	origins      []*exec.Cmd
	sites        map[string]*site
}

type site struct {
	address  string
	lon, lat float64
	process  *exec.Cmd
}

func (s *street) freeAddress() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func (s *street) command(words ...string) *exec.Cmd {
	cmd := exec.Command(s.program, words...)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "ROADSIDE_ORIGIN="+strings.Join(s.peers, ","), "XDG_CACHE_HOME="+s.dir, "TZ=UTC")
	return cmd
}

func (s *street) roadside(words ...string) string {
	out, err := s.command(words...).Output()
	if failure, ok := errors.AsType[*exec.ExitError](err); ok {
		s.t.Fatalf("roadside %v: %s", words, failure.Stderr)
	}
	require.NoError(s.t, err)
	return string(out)
}

// spawn keeps a process's output in NAME.log.
func (s *street) spawn(name string, words ...string) *exec.Cmd {
	log, err := os.OpenFile(filepath.Join(s.dir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(s.t, err)
	defer log.Close()
	cmd := s.command(words...)
	cmd.Stdout, cmd.Stderr = log, log
	require.NoError(s.t, cmd.Start())
	s.t.Cleanup(func() { end(cmd, syscall.SIGKILL) })
	return cmd
}

// end does nothing to a process that has ended.
func end(cmd *exec.Cmd, signal syscall.Signal) {
	_ = cmd.Process.Signal(signal)
	_ = cmd.Wait()
}

func (s *street) await(what string, holds func(*fleetapi.Status) bool) (status fleetapi.Status) {
	require.Eventually(s.t, func() bool {
		status = fleetapi.Status{}
		out, err := s.command("status", "--json", "--brief").Output()
		return err == nil && json.Unmarshal(out, &status) == nil && holds(&status)
	}, 2*time.Minute, 500*time.Millisecond, what)
	return status
}

func (s *street) startOrigin(i int) {
	name := fmt.Sprint("origin", i+1)
	s.origins[i] = s.spawn(name, "origin", "--peers", strings.Join(s.peers, ","), "--node", fmt.Sprint(i+1), "--listen", s.peers[i], "--data", name)
}

// newStreet publishes a film that is not placed, so that all of it comes over the backhauls.
func newStreet(t *testing.T) *street {
	s := &street{t: t, dir: t.TempDir(), origins: make([]*exec.Cmd, 3), sites: map[string]*site{}}
	s.program = filepath.Join(s.dir, "roadside")
	rate := fmt.Sprint(filmMbps * 1e6)
	require.NoError(t, os.Mkdir(filepath.Join(s.dir, "film"), 0o700))
	for _, argv := range [][]string{
		{"go", "build", "-o", s.program, "../../cmd/roadside"},
		strings.Fields("ffmpeg -v error -f lavfi -i testsrc2=s=128x72:r=5:d=400 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 -sc_threshold 0 " +
			"-x264-params nal-hrd=cbr -b:v " + rate + " -maxrate " + rate + " -bufsize " + rate + " -f hls -hls_time 4 -hls_playlist_type vod " + s.dir + "/film/index.m3u8"),
	} {
		out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", out)
	}
	s.peers = []string{s.freeAddress(), s.freeAddress(), s.freeAddress()}
	s.roadside("init")
	for i := range s.origins {
		s.startOrigin(i)
	}
	s.await("a leader", func(*fleetapi.Status) bool { return true })
	s.roadside("release", "hold")
	s.roadside("publish", "film")
	return s
}

func (s *street) addSite(name string, lon, lat, backhaulMbps float64) {
	added := s.roadside("aps", "add", name, fmt.Sprint("--lon=", lon), fmt.Sprint("--lat=", lat))
	var origins []string
	for _, peer := range s.peers {
		origins = append(origins, s.link(func() (string, func() float64) { return peer, func() float64 { return backhaulMbps } }))
	}
	a := &site{address: s.freeAddress(), lon: lon, lat: lat}
	a.process = s.spawn(name, "ap", "--dir", name, "--origin", strings.Join(origins, ","), "--trust", "keys/bundle.pem", "--listen", a.address,
		"--token", regexp.MustCompile(`[A-Z0-9]{20,}`).FindString(added), "--storage-gb", "0.1", "--backhaul-mbps", fmt.Sprint(backhaulMbps))
	s.sites[name] = a
}

// link gives the address of a proxy. For each connection, choose gives the far end and its rate in Mbps. While that is 0, nothing passes.
func (s *street) link(choose func() (far string, mbps func() float64)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.t, err)
	ctx := s.t.Context()
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			address, mbps := choose()
			far, err := net.Dial("tcp", address)
			if err != nil {
				near.Close()
				continue
			}
			go carry(ctx, near, far, mbps)
			go carry(ctx, far, near, mbps)
		}
	}()
	return listener.Addr().String()
}

func carry(ctx context.Context, from, to net.Conn, mbps func() float64) {
	defer to.Close()
	buffer, free := make([]byte, 4096), time.Now()
	for {
		n, err := from.Read(buffer)
		rate := mbps()
		for ; rate == 0 && pause.For(ctx, 100*time.Millisecond); rate = mbps() {
		}
		if err != nil || rate <= 0 {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
		if slack := time.Now().Add(-5 * time.Millisecond); free.Before(slack) {
			free = slack
		}
		free = free.Add(time.Duration(float64(n) * 8e3 / rate))
		time.Sleep(time.Until(free))
	}
}

// A bus has a tablet with room for 16 s of film, and one passenger. It is told no route.
type bus struct {
	at       atomic.Pointer[site]
	inTunnel atomic.Bool
	// stalledAt is when its player last began a long wait, by its own clock.
	stalledAt atomic.Pointer[time.Time]
}

func (s *street) addBus(name, line, start string, hasCellular bool) *bus {
	b, address := new(bus), s.freeAddress()
	b.at.Store(s.sites[start])
	gateway := s.link(func() (string, func() float64) {
		joined := b.at.Load()
		if joined == nil {
			return "", nil
		}
		return joined.address, func() float64 {
			if b.at.Load() != joined {
				return -1
			}
			return 40
		}
	})
	require.NoError(s.t, os.WriteFile(filepath.Join(s.dir, "small.json"), []byte(`{"chunk_bytes": 400000, "tablet_gb": 0.0017}`), 0o600))
	words := []string{"tablet", "--bundle", "keys/bundle.pem", "--listen", address, "--spool", name, "--physics", "small.json", "--gateway", gateway, "--vehicle", name, "--line", line}
	for _, peer := range s.peers {
		signal := func() float64 {
			if b.inTunnel.Load() {
				return 0
			}
			return 10
		}
		if hasCellular {
			words = append(words, "--origin", s.link(func() (string, func() float64) { return peer, signal }))
		}
	}
	s.spawn(name, words...)
	go b.watch(s.t.Context(), "http://"+address+"/titles/film/index.m3u8")
	return b
}

func get(ctx context.Context, address string) (body []byte, from *url.URL, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, nil, err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return nil, nil, errors.New(answer.Status)
	}
	body, err = io.ReadAll(answer.Body)
	return body, answer.Request.URL, err
}

// chunksOf follows a playlist, and then its first if it lists others.
func chunksOf(ctx context.Context, playlist string) (chunks []string) {
	text, from, err := get(ctx, playlist)
	if err != nil {
		return nil
	}
	for line := range strings.Lines(string(text)) {
		if entry, err := from.Parse(strings.TrimSpace(line)); err == nil && line[0] != '#' && line != "\n" {
			chunks = append(chunks, entry.String())
		}
	}
	if strings.Contains(string(text), "#EXT-X-STREAM-INF") {
		return chunksOf(ctx, chunks[0])
	}
	return chunks
}

// watch plays with two chunks in hand.
func (b *bus) watch(ctx context.Context, playlist string) {
	var chunks []string
	for len(chunks) == 0 && pause.For(ctx, 500*time.Millisecond) {
		chunks = chunksOf(ctx, playlist)
	}
	runsOut := time.Now()
	for len(chunks) > 0 && pause.For(ctx, max(time.Until(runsOut)-2*chunkTime, 200*time.Millisecond)) {
		_, _, err := get(ctx, chunks[0])
		if time.Since(runsOut) > 10*time.Second {
			b.stalledAt.Store(new(runsOut))
		}
		if err != nil {
			continue
		}
		if time.Now().After(runsOut) {
			runsOut = time.Now()
		}
		chunks, runsOut = chunks[1:], runsOut.Add(chunkTime)
	}
}
