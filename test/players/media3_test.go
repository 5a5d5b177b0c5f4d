package players_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/lab/screen"
	"velmora.example/roadside.git/internal/media/hls"
)

// These are the defaults of Media3, which is Android's ExoPlayer. Buffers are in seconds.
const (
	mostBuffer, startBuffer, restartBuffer = 50.0, 1.0, 2.0
	// It steps up only with upBuffer in hand, and down only with less than downBuffer.
	upBuffer, downBuffer = 10.0, 25.0
	usableShare          = 0.7
	firstEstimate        = 1e6
	windowWeight         = 2000.0
	readTimeout          = 8 * time.Second
)

// media3Client fetches a title with sound in its chunks by Media3's rules, and plays it on a clock with no decoder.
// Media3 gives up after three failures unless its app says otherwise, and this never does.
type media3Client struct {
	stop    context.CancelFunc
	running sync.WaitGroup
	// speeds are those of the latest answers, from the header to the end.
	speeds []speed

	mu sync.Mutex
	// loaded counts a chunk's bytes as they come, since each sample can be played at once.
	loaded, position float64
	heights          []int
	samples          []screen.Sample
}

type speed struct{ bits, weight float64 }

func startMedia3(ctx context.Context, address string) playback {
	c := &media3Client{}
	ctx, c.stop = context.WithCancel(ctx)
	c.running.Go(func() { c.play(ctx) })
	c.running.Go(func() { c.load(ctx, address) })
	return c
}

func (c *media3Client) seek(float64) { panic("the stand-in for Media3 only plays on") }
func (c *media3Client) pause(bool)   { panic("the stand-in for Media3 only plays on") }

func (c *media3Client) finish() []screen.Sample {
	c.stop()
	c.running.Wait()
	return c.samples
}

func (c *media3Client) play(ctx context.Context) {
	needs := startBuffer
	for last := unixNow(); pause.For(ctx, 100*time.Millisecond); {
		c.mu.Lock()
		now := unixNow()
		if c.loaded-c.position > needs {
			c.position, needs = min(c.position+now-last, c.loaded), 0
			chunk := min(int(c.position/chunkSeconds), len(c.heights)-1)
			c.samples = append(c.samples, screen.Sample{At: now, Position: c.position, Height: c.heights[chunk]})
		}
		if c.position > 0 && c.position == c.loaded {
			needs = restartBuffer
		}
		last = now
		c.mu.Unlock()
	}
}

func (c *media3Client) buffer() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.loaded - c.position
}

func (c *media3Client) load(ctx context.Context, address string) {
	top, base := c.playlist(ctx, address)
	if top == nil {
		return
	}
	chunks, variant := map[int][]string{}, c.best(top)
	for index := 0; ctx.Err() == nil; index++ {
		pause.For(ctx, time.Duration((c.buffer()-mostBuffer)*float64(s)))
		best := c.best(top)
		if best < variant && c.buffer() >= upBuffer || best > variant && c.buffer() < downBuffer {
			variant = best
		}
		if chunks[variant] == nil {
			chunks[variant] = c.chunkURLs(ctx, beside(base, top.Renditions[variant].URI))
		}
		if index >= len(chunks[variant]) {
			return
		}
		c.get(ctx, chunks[variant][index], func(got, size int64) {
			const topBytes = 6e6 / 8 * chunkSeconds
			rung := min(max(int(math.Round(math.Log2(topBytes/float64(size)))), 0), len(heights)-1)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.loaded = (float64(index) + float64(got)/float64(size)) * chunkSeconds
			c.heights = append(c.heights[:index], heights[rung])
		})
	}
}

func beside(base *url.URL, uri string) string {
	u, _ := base.Parse(uri) // The playlist has been parsed.
	return u.String()
}

// playlist gives nil once ctx has ended.
func (c *media3Client) playlist(ctx context.Context, address string) (*hls.Playlist, *url.URL) {
	text, base := c.get(ctx, address, nil)
	p, err := hls.Parse("index.m3u8", text)
	if err != nil {
		return nil, nil
	}
	return p, base
}

func (c *media3Client) chunkURLs(ctx context.Context, address string) (urls []string) {
	media, base := c.playlist(ctx, address)
	if media == nil {
		return nil
	}
	for _, segment := range media.Segments {
		urls = append(urls, beside(base, segment.URI))
	}
	return urls
}

// best gives the first variant that the weighted median of the speeds carries, or else the last.
func (c *media3Client) best(top *hls.Playlist) int {
	var recent []speed
	left := windowWeight
	for _, v := range slices.Backward(c.speeds) {
		recent = append(recent, speed{v.bits, min(v.weight, left)})
		left -= min(v.weight, left)
	}
	slices.SortFunc(recent, func(a, b speed) int { return cmp.Compare(a.bits, b.bits) })
	estimate, half := firstEstimate, (windowWeight-left)/2
	for _, v := range recent {
		if half > 0 {
			estimate, half = v.bits, half-v.weight
		}
	}
	for i, variant := range top.Renditions {
		bits, _ := strconv.ParseFloat(variant.Bandwidth, 64) // The test wrote it.
		if bits <= usableShare*estimate {
			return i
		}
	}
	return len(top.Renditions) - 1
}

// download is a file that may take several answers.
type download struct {
	address string
	// progress is nil for a playlist, which says nothing of the link.
	progress func(got, size int64)
	body     []byte
	from     *url.URL
}

// get tries until it has the whole file or ctx ends.
func (c *media3Client) get(ctx context.Context, address string, progress func(got, size int64)) ([]byte, *url.URL) {
	d := &download{address: address, progress: progress}
	for failures := 0; c.resume(ctx, d) != nil && ctx.Err() == nil; failures++ {
		pause.For(ctx, time.Duration(min(failures, 5))*s)
	}
	return d.body, d.from
}

func (c *media3Client) resume(ctx context.Context, d *download) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(readTimeout, cancel)
	defer silence.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, d.address, nil)
	if err != nil {
		return err
	}
	request.Header.Set("User-Agent", "AndroidXMedia3")
	if len(d.body) > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", len(d.body)))
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	header, had, size := time.Now(), int64(len(d.body)), answer.ContentLength
	switch answer.StatusCode {
	case http.StatusOK:
		_, err = io.CopyN(io.Discard, answer.Body, had)
	case http.StatusPartialContent:
		size += had
	default:
		return errors.New(answer.Status)
	}
	d.from = answer.Request.URL
	for piece := make([]byte, 32<<10); err == nil; {
		var n int
		silence.Reset(readTimeout)
		n, err = answer.Body.Read(piece)
		d.body = append(d.body, piece[:n]...)
		if errors.Is(err, io.EOF) {
			size = int64(len(d.body))
		}
		if d.progress != nil && size > 0 {
			d.progress(int64(len(d.body)), size)
		}
	}
	brought := float64(int64(len(d.body)) - had)
	if d.progress != nil {
		c.speeds = append(c.speeds, speed{8 * brought / time.Since(header).Seconds(), math.Sqrt(brought)})
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
