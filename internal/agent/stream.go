package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/wire"
)

const (
	heartbeat = holder.HeartbeatSeconds * time.Second
	// silence is two missed answers. It leaves time to reach another node before being declared dead.
	silence = 2*heartbeat + heartbeat/4
	// leastGap keeps a station that changes all the time from flooding the origin.
	leastGap = 20 * time.Millisecond

	// An agent waits a random part of its backoff before each new attempt. The first spreads a lost
	// node's agents out, and the longest keeps a fleet's handshakes from crowding out an election.
	firstPause, longestPause = 2 * time.Second, 12 * time.Second
	steady                   = 3 * silence
	// homesick is the mean time between looks at whether the home node is back.
	homesick = time.Minute

	maxNewsBytes = 64 << 20
)

var errHomeIsBack = errors.New("the home node is back")

// Run keeps the agent connected until ctx ends. It prefers a home node, chosen by index so that the
// nodes have equal shares. When a node fails, its agents spread evenly over the others.
func (a *Agent) Run(ctx context.Context) {
	urls := a.config.Origin.URLs
	if len(urls) == 0 {
		a.config.Log.Error("no origin address is set")
		return
	}
	home := int(a.config.Index) % len(urls)
	node, backoff, warned := home, firstPause, false
	for {
		began := time.Now()
		err := a.converse(ctx, urls[node], urls[home])
		// A stream that soon failed may be a sign of overload, which a quick return would add to.
		if a.connected.Swap(false) && time.Since(began) >= steady {
			backoff, warned = firstPause, false
		}
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errHomeIsBack) {
			node = home
			continue
		}
		refused := a.config.Trouble.Note(urls[node], err)
		if !warned || refused {
			a.config.Log.Warn("no stream to the origin", "node", urls[node], "error", err)
		}
		node = (node + 1 + rand.IntN(max(len(urls)-1, 1))) % len(urls)
		pause.For(ctx, rand.N(backoff))
		backoff, warned = min(2*backoff, longestPause), true
	}
}

// converse runs one stream until it fails.
func (a *Agent) converse(ctx context.Context, node, home string) error {
	group, ctx := errgroup.WithContext(ctx)
	stream, err := fleetapi.OpenStream(ctx, a.config.Origin.HTTP, node+fleetapi.PathStream+"?address="+url.QueryEscape(a.config.Address), silence)
	group.Go(func() error {
		if err != nil {
			return err
		}
		defer stream.Close()
		return a.listen(stream)
	})
	if err == nil {
		group.Go(func() error { return a.speak(ctx, stream) })
	}
	if a.config.Revocations != nil {
		group.Go(func() error { a.config.Revocations.handBack(ctx, a.config.Origin, a.config.Log); return nil })
	}
	if node != home {
		group.Go(func() error { return a.awaitHome(ctx, home) })
	}
	return group.Wait()
}

func (a *Agent) listen(stream *fleetapi.Stream) error {
	for {
		var news fleetapi.News
		if err := stream.Receive(maxNewsBytes, &news); err != nil {
			return err
		}
		a.connected.Store(true)
		a.config.Trouble.Clear()
		a.hear(&news)
	}
}

func (a *Agent) speak(ctx context.Context, stream *fleetapi.Stream) error {
	// The first wait is random, so that agents which connected together don't beat together.
	timer := time.NewTimer(rand.N(heartbeat))
	defer timer.Stop()
	for first := true; ; first = false {
		if err := stream.Send(a.beat(first)); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-a.changed:
			pause.For(ctx, leastGap)
		case <-timer.C:
			timer.Reset(heartbeat)
		}
	}
}

// awaitHome returns errHomeIsBack once the home node is ready.
func (a *Agent) awaitHome(ctx context.Context, home string) error {
	for pause.For(ctx, homesick/2+rand.N(homesick)) {
		if a.ready(ctx, home) == nil {
			return errHomeIsBack
		}
	}
	return ctx.Err()
}

func (a *Agent) ready(ctx context.Context, node string) error {
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node+wire.PathReady, nil)
	if err != nil {
		return err
	}
	response, err := a.config.Origin.HTTP.Do(request) //nolint:bodyclose // Decode closes it.
	if err != nil {
		return err
	}
	return wire.JSON.Decode(response, maxNewsBytes, nil)
}
