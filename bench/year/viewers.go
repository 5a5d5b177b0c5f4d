package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// startsPerSecond is a little more than 60,000 vehicles begin, with films of 74 minutes.
	startsPerSecond = 20
	startWait       = 10 * time.Second
)

// starts is what some views' starts took.
type starts struct {
	// whole has the time of each start, and lookup the part of that which needs etcd.
	whole, lookup milliseconds
	failed        int
}

type milliseconds []float64

func (m milliseconds) quantile(q float64) float64 {
	return slices.Sorted(slices.Values(m))[int(q*float64(len(m)))]
}

// viewDuring begins views at a steady rate, at each node in turn, for as long as work takes.
func (c *cluster) viewDuring(ctx context.Context, films shelf, work func()) (result starts) {
	var tablets []*originapi.Client
	for _, address := range c.addresses {
		tablet := originapi.New([]string{address}, c.tablet, originapi.Options{})
		defer tablet.Close()
		tablets = append(tablets, tablet)
	}
	working, done := context.WithCancel(ctx)
	var all sync.WaitGroup
	var mu sync.Mutex
	all.Go(func() {
		ticks := time.Tick(time.Second / startsPerSecond)
		for n := 0; working.Err() == nil; n++ {
			<-ticks
			all.Go(func() {
				began := time.Now()
				tablet, film := tablets[n%nodes], films.draw()
				lookedUp, err := c.timeStart(ctx, tablet, film)
				mu.Lock()
				defer mu.Unlock()
				result.whole = append(result.whole, time.Since(began).Seconds()*1e3)
				result.lookup = append(result.lookup, lookedUp.Sub(began).Seconds()*1e3)
				if err != nil {
					slog.Warn("a start failed", "error", err)
					result.failed++
				}
			})
		}
	})
	work()
	done()
	all.Wait()
	return result
}

// startView looks a film up, and reads and checks its manifest and its first chunk.
func (c *cluster) startView(ctx context.Context, origin *originapi.Client, film int) error {
	_, err := c.timeStart(ctx, origin, film)
	return err
}

func (c *cluster) timeStart(ctx context.Context, origin *originapi.Client, film int) (lookedUp time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, startWait)
	defer cancel()
	nonce := originapi.NewNonce()
	answer, err := origin.Lookup(ctx, nameOf(film), nonce)
	lookedUp = time.Now()
	if err != nil {
		return lookedUp, err
	}
	lookup, err := originapi.OpenLookup(c.tablet, answer, nameOf(film), nonce)
	if err != nil || lookup.State != originapi.Live {
		return lookedUp, errors.Join(err, fmt.Errorf("%s is %s", nameOf(film), lookup.State))
	}
	return lookedUp, readOpening(ctx, origin, film, lookup)
}

func readOpening(ctx context.Context, origin *originapi.Client, film int, lookup originapi.Lookup) error {
	if _, err := origin.Blob(ctx, lookup.Manifest); err != nil {
		return err
	}
	object := chunkOf(film, 0, 0)
	first := title.Chunk{Hash: object.Hash, Size: int32(len(object.Data))}
	var grounds originapi.Grounds
	if len(lookup.Tracks) > 0 { // Release 04da27c names none.
		grounds.Track = lookup.Tracks[0]
	}
	body, err := origin.OpenChunk(ctx, first, 0, grounds)
	if err != nil {
		return err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return errors.Join(err, first.Verify(data))
}
