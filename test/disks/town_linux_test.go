package disks

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/lab/cluster"
)

const (
	// answerLimit is twice the longest wait for a disk that the manual states.
	answerLimit = 30 * time.Second
	// patience is for what must happen in the end, on a loaded machine.
	patience = 60 * time.Second
	chunks   = 3
)

// A town is the daemons of one trial, each a process with a folder on the town's disk.
type town struct {
	*testing.T
	binary, dir string
	disk        *disk
	origins     []string
	cores       int
	// launcher comes before each command line.
	launcher        []string
	variant         variant
	env, voterFlags []string
	// daemons are by their folders.
	daemons map[string]*daemon
	bundle  *trust.Bundle
	// films are the titles that have been published, in order.
	films []string
	// objects is the bucket, if there is one.
	objects *blobtest.MemoryBucket
	// losses counts the objects of which every copy has been damaged.
	losses int
}

type daemon struct {
	name, address, scheme string
	args                  []string
	client                *http.Client
	pid                   int
	exited                chan struct{}
	kill                  func()
}

func newTown(t *testing.T, binary string) *town {
	w := &town{T: t, binary: binary, cores: 2, dir: t.TempDir(), disk: newDisk(t), daemons: map[string]*daemon{}}
	w.run("init")
	require.NoError(t, os.CopyFS(filepath.Join(w.dir, "first-keys"), os.DirFS(filepath.Join(w.dir, "keys"))))
	w.loadBundle()
	return w
}

func (w *town) loadBundle() {
	var err error
	w.bundle, err = trust.LoadTabletBundle(filepath.Join(w.dir, "keys/bundle.pem"))
	require.NoError(w, err)
}

// secured gives a transport that follows the town's keys.
func (w *town) secured(config func(*trust.Bundle) *tls.Config) *http.Transport {
	return &http.Transport{DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		return (&tls.Dialer{Config: config(w.bundle)}).DialContext(ctx, network, address)
	}}
}

func (w *town) command(ctx context.Context, args ...string) *exec.Cmd {
	line := slices.Concat(w.launcher, []string{w.binary}, args)
	cmd := exec.CommandContext(ctx, line[0], line[1:]...)
	cmd.Dir = w.dir
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", w.cores), "XDG_CACHE_HOME="+w.dir, "ROADSIDE_ORIGIN="+strings.Join(w.origins, ","))
	cmd.Env = append(cmd.Env, w.env...)
	return cmd
}

// run is an operator's command, which must succeed.
func (w *town) run(args ...string) string {
	w.Helper()
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	var complaints strings.Builder
	cmd := w.command(ctx, args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	require.NoError(w, err, "roadside %v: %s", args, &complaints)
	return string(out)
}

func (w *town) newAddress() string {
	port, err := cluster.ReservePort()
	require.NoError(w, err)
	w.Cleanup(func() { require.NoError(w, port.Release()) })
	return port.Address
}

func (w *town) folder(name string) string { return filepath.Join(w.disk.dir, name) }

func (w *town) add(name, address string, transport *http.Transport, args ...string) *daemon {
	d := &daemon{name: name, address: address, scheme: "https", args: append(args, "--listen", address)}
	d.client = &http.Client{Transport: transport, Timeout: answerLimit}
	transport.DisableKeepAlives = true
	if transport.DialTLSContext == nil {
		d.scheme = "http"
	}
	w.daemons[name] = d
	w.start(d)
	return d
}

func (w *town) start(d *daemon) {
	var log bytes.Buffer
	cmd, exited := w.command(context.Background(), d.args...), make(chan struct{})
	cmd.Stdout, cmd.Stderr = &log, &log
	require.NoError(w, cluster.StartTied(cmd))
	go func() {
		defer close(exited)
		_ = cmd.Wait() // Its log says why.
	}()
	d.pid, d.exited = cmd.Process.Pid, exited
	d.kill = sync.OnceFunc(func() {
		if !isClosed(exited) {
			_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // A tablet's group has the keeper of its port too.
		}
		<-exited
		if w.Failed() {
			w.Logf("the end of the log of %s:\n%s", d.name, log.Bytes()[max(log.Len()-2500, 0):])
		}
	})
	w.Cleanup(d.kill)
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (w *town) addVoters(count int, args ...string) {
	for range count {
		w.origins = append(w.origins, w.newAddress())
	}
	for i, address := range w.origins {
		name := fmt.Sprint("voter", i+1)
		own := slices.Concat([]string{"origin", "--data", w.folder(name)}, w.voterFlags, args)
		if count > 1 {
			own = append(own, "--peers", strings.Join(w.origins, ","), "--node", strconv.Itoa(i+1))
		}
		w.add(name, address, w.secured((*trust.Bundle).OriginTLS), own...)
	}
	for _, d := range w.daemons {
		w.await(d.ready)
	}
}

func (w *town) addServer() {
	address := w.newAddress()
	w.await(w.add("server", address, w.secured((*trust.Bundle).OriginTLS),
		"origin", "--serve-only", address, "--peers", strings.Join(w.origins, ","), "--data", w.folder("server")).ready)
}

func (w *town) addSite() {
	w.run("aps", "add", "site", "--lon", "0", "--lat", "0", "--storage-gb", "1", "--backhaul-mbps", "200")
	listed := strings.TrimSpace(w.run("aps", "tokens", "site"))
	token := listed[strings.LastIndexAny(listed, ", \n")+1:]
	w.await(w.add("site", w.newAddress(), w.secured(func(b *trust.Bundle) *tls.Config { return b.APTLS("site") }),
		"ap", "--dir", w.folder("site"), "--origin", w.origins[0], "--trust", "first-keys/bundle.pem", "--token", token,
		"--storage-gb", "1", "--backhaul-mbps", "200").ready)
}

func (w *town) addTablet() {
	w.await(w.add("tablet", w.newAddress(), &http.Transport{},
		"tablet", "--bundle", "first-keys/bundle.pem", "--gateway", w.daemons["site"].address, "--spool", w.folder("tablet"),
		"--origin", w.origins[0], "--cellular-cap", "5GB", "--tablet-gb", "2.5").ready)
}

// await calls check until it gives nil. A wrong answer ends the test at once.
func (w *town) await(check func() error) {
	w.Helper()
	giveUp := time.Now().Add(patience)
	err := check()
	for err != nil && !errors.Is(err, errWrongBytes) && time.Now().Before(giveUp) {
		time.Sleep(200 * time.Millisecond)
		err = check()
	}
	require.NoError(w, err)
}

func chunkOf(film string, index int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "chunk %d of %s. ", index, film), 1000)
}

func (w *town) publish(film string) { w.publishOfLength(film, chunks) }

func (w *town) publishOfLength(film string, length int) {
	dir, playlist := filepath.Join(w.dir, film), "#EXTM3U\n#EXT-X-TARGETDURATION:4\n"
	require.NoError(w, os.Mkdir(dir, 0o700))
	for i := range length {
		playlist += fmt.Sprintf("#EXTINF:4,\n%d.bin\n", i)
		require.NoError(w, os.WriteFile(filepath.Join(dir, fmt.Sprint(i, ".bin")), chunkOf(film, i), 0o600))
	}
	require.NoError(w, os.WriteFile(filepath.Join(dir, "index.m3u8"), []byte(playlist+"#EXT-X-ENDLIST\n"), 0o600))
	w.run("publish", film)
}

// change gives every daemon something to save.
func (w *town) change() {
	round := len(w.films)
	w.films = append(w.films, fmt.Sprint("film", round))
	w.publish(w.films[round])
	w.publish(fmt.Sprint("scrap", round))
	w.run("withdraw", fmt.Sprint("scrap", round))
	w.run("purge", fmt.Sprint("scrap", round))
	w.run("settings", "set", fmt.Sprintf("cellular-cap=%dGB", 10+round))
	w.run("credentials", "token", "tablet", fmt.Sprint("stolen", round))
	w.run("credentials", "revoke", "tablet", fmt.Sprint("stolen", round))
}

var (
	errRefused    = errors.New("refused")
	errWrongBytes = errors.New("wrong bytes")
)

// ask gives errRefused for an answer that blames the daemon. Any other error is a failure to answer, or a wrong answer.
func (d *daemon) ask(method, path, body string) (answer []byte, at string, err error) {
	request, err := http.NewRequest(method, d.scheme+"://"+d.address+path, strings.NewReader(body))
	if err != nil {
		return nil, "", err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := d.client.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	switch {
	case response.StatusCode >= http.StatusInternalServerError:
		err = fmt.Errorf("%s %s: %w: %s", method, path, errRefused, answer)
	case response.StatusCode >= http.StatusMultipleChoices:
		err = fmt.Errorf("%s %s: %s: %s", method, path, response.Status, answer)
	}
	return answer, response.Request.URL.Path, err
}

func (d *daemon) ready() error {
	_, _, err := d.ask(http.MethodGet, "/readyz", "")
	return err
}

func (d *daemon) gives(path string, want []byte) error {
	got, _, err := d.ask(http.MethodGet, path, "")
	if err == nil && !bytes.Equal(got, want) {
		return fmt.Errorf("%s: %w", path, errWrongBytes)
	}
	return err
}
