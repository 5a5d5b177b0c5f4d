package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/model/duty"
)

const (
	heartbeat = duty.HeartbeatSeconds * time.Second
	// silence is two missed answers. It leaves time to reach another node before being declared dead.
	silence = 2*heartbeat + heartbeat/4
	// longestSilence ends a stream though no other node answers. TCP's retries are that far apart by then.
	longestSilence = time.Minute
	// leastGap keeps a station that changes all the time from flooding the origin.
	leastGap = 20 * time.Millisecond

	// An agent waits a random part of its backoff before each new attempt. The first spreads a lost
	// node's agents out, and the longest keeps a fleet's handshakes from crowding out an election.
	firstPause, longestPause = 2 * time.Second, 12 * time.Second
	steady                   = 3 * silence
	// homesick is the mean time between looks at whether the home node is back. The longest is half as much again.
	homesick = 30 * time.Second
	// movingTime spreads out the agents that go to a new node.
	movingTime = 10 * time.Second

	maxNewsBytes = 64 << 20
)

// A move ends a stream because another node has just answered.
type move struct {
	node string
	// cause is nil when the agent only goes home.
	cause error
}

func (m *move) Error() string { return fmt.Sprint("moving to node ", m.node) }

// Run keeps the agent connected until ctx ends. It prefers a home node, chosen by index so that the
// nodes have equal shares. When a node fails, its agents spread evenly over the others.
func (a *Agent) Run(ctx context.Context) {
	if len(a.config.Origin.URLs) == 0 {
		a.config.Log.Error("no origin address is set")
		return
	}
	a.config.Origin.Number(uint64(a.config.Index))
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { a.workOnDisk(ctx) })
	beside.Go(func() { a.reports.watchForPauses(ctx) })
	node, backoff, warned := a.home(), firstPause, false
	for {
		began := time.Now()
		err := a.converse(ctx, node)
		to, moving := errors.AsType[*move](err)
		goesHome := moving && to.cause == nil && ctx.Err() == nil
		wasConnected := a.connected.Load()
		a.connected.Store(wasConnected && goesHome) // Both nodes have just answered.
		// A stream that soon failed may be a sign of overload, which a quick return would add to.
		if wasConnected && time.Since(began) >= steady {
			backoff, warned, a.tried = firstPause, false, nil
		}
		if ctx.Err() != nil {
			return
		}
		if goesHome {
			node = to.node
			continue
		}
		if moving {
			err = to.cause
		}
		refused := a.config.Trouble.Note(node, err)
		if !warned || refused {
			a.config.Log.Warn("no stream to the origin", "node", node, "error", err)
		}
		switch {
		case moving:
			node = to.node
		case wire.Status(err) == fleetapi.StatusNotRegistered, wire.Status(err) == http.StatusForbidden:
			node = a.another(node)
			a.askAccess(ctx, rand.N(backoff))
		case wire.Status(err) == http.StatusServiceUnavailable && !wire.Overloaded(err):
			node = a.another(node)
			a.askAccessOnce(ctx, rand.N(backoff))
		default:
			node = a.another(node)
			pause.For(ctx, rand.N(backoff))
		}
		backoff, warned = min(2*backoff, longestPause), true
	}
}

// another draws one of the other nodes, or gives the only one. None is drawn twice until all have been tried.
func (a *Agent) another(node string) string {
	others := slices.DeleteFunc(slices.Clone(a.config.Origin.All()), func(other string) bool { return other == node })
	if len(others) == 0 {
		return node
	}
	untried := slices.DeleteFunc(slices.Clone(others), func(other string) bool { return slices.Contains(a.tried, other) })
	if len(untried) == 0 {
		untried, a.tried = others, nil
	}
	next := untried[rand.IntN(len(untried))]
	a.tried = append(a.tried, node, next)
	return next
}

func (a *Agent) home() string { return a.config.Origin.Home() }

// converse runs one stream until it fails, or the agent moves.
func (a *Agent) converse(ctx context.Context, node string) error {
	group, ctx := errgroup.WithContext(ctx)
	rehoused := make(chan struct{}, 1)
	a.heard()
	group.Go(func() error { return a.awaitBetter(ctx, node) })
	address := node + fleetapi.PathStream + "?address=" + url.QueryEscape(a.config.Address) + fmt.Sprint("&cluster=", a.list.cluster())
	stream, err := fleetapi.OpenStream(ctx, a.config.Origin.HTTP, address, longestSilence, a.heard)
	group.Go(func() error {
		if err != nil {
			return err
		}
		defer stream.Close()
		return a.listen(node, stream, rehoused)
	})
	if err == nil {
		group.Go(func() error { return a.speak(ctx, stream) })
		group.Go(func() error { return a.guides.send(ctx, stream) })
	}
	if a.config.List != nil {
		group.Go(func() error { a.followList(ctx); return nil })
		group.Go(func() error { a.keepHandingBack(ctx); return nil })
	}
	group.Go(func() error { return a.awaitHome(ctx, node, rehoused) })
	return group.Wait()
}

func (a *Agent) heard() { a.heardAt.Store(new(time.Now())) }

// quiet gives the time since the stream began, or last brought a byte.
func (a *Agent) quiet() time.Duration { return time.Since(*a.heardAt.Load()) }

// awaitBetter returns a move once the node is silent and another answers. Silence alone proves nothing: a
// full downlink drops the answers while the beats still get out, and would drop a new handshake too.
func (a *Agent) awaitBetter(ctx context.Context, node string) error {
	backoff := firstPause
	for pause.For(ctx, max(silence-a.quiet(), 0)+rand.N(backoff)) {
		if a.quiet() < silence {
			backoff, a.tried = firstPause, nil
			continue
		}
		other := a.another(node)
		err := a.ready(ctx, other)
		if err == nil && a.quiet() >= silence {
			return &move{node: other, cause: fleetapi.ErrSilent}
		}
		backoff = min(2*backoff, longestPause)
	}
	return ctx.Err()
}

func (a *Agent) listen(node string, stream *fleetapi.Stream, rehoused chan<- struct{}) error {
	defer a.guides.lose()
	defer a.forgetStream()
	defer a.reports.loseStream()
	for {
		var news fleetapi.News
		if err := stream.Receive(maxNewsBytes, &news); err != nil {
			return err
		}
		a.guides.hear(&news)
		if news.Reply != nil {
			continue
		}
		if err := a.hear(&news); err != nil {
			return wire.Errorf(fleetapi.StatusNotRegistered, "%v", err)
		}
		a.connected.Store(true)
		a.config.Trouble.Clear()
		a.noteWord(node, &news)
		if news.Servers != nil && a.learn(*news.Servers) && len(rehoused) == 0 {
			rehoused <- struct{}{}
		}
	}
}

// learn takes the nodes that only serve, and reports whether that has given the agent another home.
func (a *Agent) learn(servers []string) bool {
	before := a.home()
	a.config.Origin.Learn(servers)
	return a.home() != before
}

func (a *Agent) speak(ctx context.Context, stream *fleetapi.Stream) error {
	// The first wait is random, so that agents which connected together don't beat together.
	timer := time.NewTimer(rand.N(heartbeat))
	defer timer.Stop()
	var said listSaid
	var saidSettings *device.Stamp
	// Half of the node's burst is left for beats that the network bunches together.
	pace := rate.NewLimiter(fleetapi.BeatsPerSecond, fleetapi.BeatsPerSecond/2)
	for {
		if err := pace.Wait(ctx); err != nil {
			return err
		}
		beat := a.beat()
		if said.saved == nil {
			beat.Version, beat.Protocol = version.Current(), version.Protocol
		}
		inForce := a.config.Settings.InForce()
		if saidSettings == nil || *saidSettings != inForce {
			beat.Settings, saidSettings = &inForce, &inForce
		}
		a.list.tell(beat, &said)
		if err := stream.Send(beat); err != nil {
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

// awaitHome returns a move once the home node is ready.
func (a *Agent) awaitHome(ctx context.Context, node string, rehoused <-chan struct{}) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-rehoused:
			pause.For(ctx, rand.N(movingTime))
		case <-time.After(homesick/2 + rand.N(homesick)):
		}
		home := a.home()
		if home != node && a.ready(ctx, home) == nil {
			return &move{node: home}
		}
	}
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
