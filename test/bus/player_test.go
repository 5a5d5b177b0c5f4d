package bus

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
)

// A player is an HLS player that keeps up to 30 s in hand.
type player struct {
	*street
	client *http.Client
	// base is where its seat is served.
	base string
	film *title.Manifest

	start, stalled time.Duration
	// rungs counts its chunks in each.
	rungs [lastResort + 1]int
}

func (s *street) newPlayer(base string, film int) *player {
	transport := &http.Transport{DialContext: wire.Dialer(new(net.Dialer))}
	s.Cleanup(transport.CloseIdleConnections)
	return &player{street: s, client: &http.Client{Transport: transport}, base: "http://" + base, film: s.films[film]}
}

// get gives the body, and the URL that it came from.
func (p *player) get(ctx context.Context, address string) ([]byte, *url.URL, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("User-Agent", "Mozilla/5.0")
	answer, err := p.client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err == nil && answer.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", answer.Status, body)
	}
	return body, answer.Request.URL, err
}

// open gives the URLs of the film's chunks.
func (p *player) open(ctx context.Context) ([]string, error) {
	links := []string{p.base + "/titles/" + p.film.Name + "/index.m3u8"}
	for strings.Contains(links[0], ".m3u8") {
		playlist, at, err := p.get(ctx, links[0])
		if err != nil {
			return nil, err
		}
		links = nil
		for _, line := range strings.Fields(string(playlist)) {
			if link, err := at.Parse(line); err == nil && line[0] != '#' {
				links = append(links, link.String())
			}
		}
	}
	return links, nil
}

// chunk checks a chunk against those that were published, and counts its rung.
func (p *player) chunk(ctx context.Context, links []string, index int) error {
	body, _, err := p.get(ctx, links[index])
	if err != nil {
		return err
	}
	rung := slices.IndexFunc(p.film.Tracks, func(t title.Track) bool { return t.Chunks[index].Verify(body) == nil })
	if rung < 0 {
		return fmt.Errorf("chunk %d of %s: %w", index, p.film.Name, title.ErrWrongBytes)
	}
	p.rungs[rung]++
	return nil
}

func (p *player) play(length time.Duration) {
	const buffer = 30 * time.Second
	ctx, cancel := context.WithTimeout(p.Context(), length)
	defer cancel()
	began := time.Now()
	links, err := p.open(ctx)
	if err == nil {
		err = p.chunk(ctx, links, 0)
	}
	p.start = time.Since(began)
	runsOut := time.Now().Add(chunkTime)
	for index := 1; err == nil && index < len(links) && pause.For(ctx, time.Until(runsOut)-buffer); index++ {
		err = p.chunk(ctx, links, index)
		late := max(time.Since(runsOut), 0)
		p.stalled += late
		runsOut = runsOut.Add(late + chunkTime)
	}
	if ctx.Err() == nil {
		p.check(err)
	}
}

// A ride is what all players got.
type ride struct {
	stalled, slowestStart time.Duration
	rungs                 [lastResort + 1]int
	// radio and cellular are in MB, as if nothing had been shrunk.
	radio, cellular float64
}

func (r ride) String() string {
	return fmt.Sprintf("stalled %.1f s, slowest start %.2f s, %.0f MB by radio, %.1f MB by cellular, chunks by rung %v",
		r.stalled.Seconds(), r.slowestStart.Seconds(), r.radio, r.cellular, r.rungs)
}

// ride has players begin 0.2 s apart, and watch for a minute each.
func (s *street) ride(players []*player, isMoving bool) (r ride) {
	time.Sleep(3 * time.Second) // The tablets join the site.
	megabytes := func(pipes ...*pipe) (sum float64) {
		for _, p := range pipes {
			sum += float64(p.carried.Swap(0)) * float64(s.shrink) / 1e6
		}
		return sum
	}
	megabytes(s.air, &s.modem.up, &s.modem.down)
	ctx, arrive := context.WithCancel(s.Context())
	var playing, driving sync.WaitGroup
	if isMoving {
		driving.Go(func() { s.drive(ctx) })
	}
	for _, p := range players {
		playing.Go(func() { p.play(time.Minute) })
		time.Sleep(200 * time.Millisecond)
	}
	playing.Wait()
	r.radio, r.cellular = megabytes(s.air), megabytes(&s.modem.up, &s.modem.down)
	arrive()
	driving.Wait()
	for _, p := range players {
		r.stalled, r.slowestStart = r.stalled+p.stalled, max(r.slowestStart, p.start)
		for rung, chunks := range p.rungs {
			r.rungs[rung] += chunks
		}
	}
	return r
}

// check fails the test from any goroutine.
func (p *player) check(err error) { assert.NoError(p, err, p.film.Name) }
