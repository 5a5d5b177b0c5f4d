package screen

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/play/hlsjs"
)

//go:embed page.html
var page []byte

// startWithin is long, since Chromium starts beside a whole town of processes.
const startWithin = 2 * time.Minute

// A View is played from a Position at the time From, up to EndPosition or the time Until.
type View struct {
	URL string
	Leg
	EndPosition float64
}

// Browser is a headless Chromium whose one page plays views with hls.js, on its default settings.
type Browser struct {
	stop    context.CancelFunc
	running sync.WaitGroup
	// ended is closed when Chromium has exited.
	ended chan struct{}
	// The page takes its views from views, and sends back each one's samples.
	views chan []View
	seen  chan seenView
}

type seenView struct {
	number  int
	samples []Sample
}

// Open starts Chromium, with its profile in dir, and waits for its page. The caller must call Close.
func Open(ctx context.Context, dir string) (*Browser, error) {
	listener, err := wire.Listen(ctx, "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	b := &Browser{stop: stop, ended: make(chan struct{}), views: make(chan []View, 1), seen: make(chan seenView)}
	loaded := make(chan struct{})
	server := &http.Server{Handler: b.handler(sync.OnceFunc(func() { close(loaded) })), ReadHeaderTimeout: startWithin}
	b.running.Go(func() { _ = server.Serve(listener) }) // It ends with Close.
	context.AfterFunc(life, func() { _ = server.Close() })

	command := chromium(life, dir, "http://"+listener.Addr().String())
	err = cluster.StartTied(command)
	if err != nil {
		b.Close()
		return nil, fmt.Errorf("start Chromium: %w", err)
	}
	b.running.Go(func() {
		_ = command.Wait() // Whoever waits for the page says that it has gone.
		close(b.ended)
	})
	select {
	case <-loaded:
		return b, nil
	case <-b.ended:
		err = errExited
	case <-time.After(startWithin):
		err = fmt.Errorf("chromium opened no page in %v", startWithin)
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	b.Close()
	return nil, err
}

var errExited = errors.New("chromium has exited")

func chromium(ctx context.Context, dir, url string) *exec.Cmd {
	arguments := []string{
		"--headless", "--user-data-dir=" + dir, "--no-first-run", "--mute-audio", "--autoplay-policy=no-user-gesture-required",
		"--disable-background-networking", "--disable-component-update", "--disable-background-timer-throttling", "--disable-dev-shm-usage",
	}
	if os.Getuid() == 0 { // Chromium refuses to run as root otherwise.
		arguments = append(arguments, "--no-sandbox")
	}
	command := exec.CommandContext(ctx, "chromium", append(arguments, url)...)
	// Killed outright, it would leave its helpers writing to the profile.
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.WaitDelay = 10 * time.Second
	return command
}

func (b *Browser) handler(loaded func()) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(page) })
	mux.Handle("GET /hls.js/", http.StripPrefix("/hls.js", http.FileServerFS(hlsjs.Files)))
	mux.HandleFunc("GET /views", func(w http.ResponseWriter, r *http.Request) {
		loaded()
		select {
		case views := <-b.views:
			_ = json.NewEncoder(w).Encode(views) // It fails only if Chromium has gone.
		case <-r.Context().Done():
		}
	})
	mux.Handle("POST /views/{number}", wire.Handler(func(_ http.ResponseWriter, r *http.Request) (err error) {
		var seen seenView
		seen.number, err = strconv.Atoi(r.PathValue("number"))
		err = errors.Join(err, json.NewDecoder(r.Body).Decode(&seen.samples))
		if err != nil {
			return err
		}
		select {
		case b.seen <- seen:
		case <-r.Context().Done():
		}
		return nil
	}))
	return mux
}

// Watch plays views, each at its time, and gives the samples of each. Call it once.
func (b *Browser) Watch(ctx context.Context, views []View) ([][]Sample, error) {
	b.views <- views
	samples := make([][]Sample, len(views))
	for range views {
		select {
		case seen := <-b.seen:
			samples[seen.number] = seen.samples
		case <-b.ended:
			return nil, errExited
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for what the browsers showed: %w", context.Cause(ctx))
		}
	}
	return samples, nil
}

// Close ends Chromium.
func (b *Browser) Close() {
	b.stop()
	b.running.Wait()
}
