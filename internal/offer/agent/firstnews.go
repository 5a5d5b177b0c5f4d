package agent

import (
	"context"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
)

// A node that is cut off from the others answers as they do, and may have missed a purge. A majority has not: one of them
// was among those that took it. So the first news is the word of most nodes, or of all that can be heard.

const (
	// loneNodeWait is how long an access point that starts waits for its stream, if it knows of only one node.
	loneNodeWait = 150 * time.Millisecond
	// It counts as cut off if no node has shaken hands after handshakeWait. It waits no longer than firstNewsWait.
	handshakeWait = 2500 * time.Millisecond
	firstNewsWait = silence
	// askAgainAfter is for nodes that have no news to give yet, as when they start or shed load.
	askAgainAfter = 500 * time.Millisecond
)

// firstNews is the wait for the origin's first word on who may be let in.
type firstNews struct {
	// seeking ends once that is in force, or is given up.
	seeking context.Context //nolint:containedctx // It is a state, and no call's.
	end     context.CancelFunc
	// told has as its keys the nodes whose word is in force.
	told sync.Map
}

func newFirstNews() *firstNews {
	f := new(firstNews)
	f.seeking, f.end = context.WithCancel(context.Background())
	return f
}

func (f *firstNews) isSought() bool { return f.seeking.Err() == nil }

func (f *firstNews) hasHeard(node string) bool {
	_, has := f.told.Load(node)
	return has
}

// noteWord follows hearAccess, for the news of one node.
func (a *Agent) noteWord(node string, news *fleetapi.News) {
	if news.List == nil || a.config.Passes == nil || !a.config.Passes.first.isSought() {
		return
	}
	first, nodes := a.config.Passes.first, a.config.Origin.URLs
	first.told.Store(node, true)
	unheard := slices.DeleteFunc(slices.Clone(nodes), first.hasHeard)
	if 2*len(unheard) < len(nodes) {
		first.end()
	}
}

// SeekFirstNews gets a Config the purges and revocations that came while its access point was off, unless the origin
// proves to be out of reach. Call it at the start, beside Run or FollowAccess.
func SeekFirstNews(ctx context.Context, config Config) {
	first, nodes := config.Passes.first, config.Origin.URLs
	defer first.end()
	ctx, cancel := context.WithTimeout(ctx, firstNewsWait)
	defer cancel()
	cutOff := time.AfterFunc(handshakeWait, cancel)
	defer cutOff.Stop()
	if len(nodes) == 1 && (!pause.For(ctx, loneNodeWait) || !first.isSought()) {
		return
	}
	a := New(config)
	var asking sync.WaitGroup
	for _, node := range nodes {
		asking.Go(func() { a.seekFrom(ctx, node, func() { cutOff.Stop() }) })
	}
	asking.Wait()
}

// seekFrom asks a node until it has been heard, or most have. One that can't be reached is given up.
func (a *Agent) seekFrom(ctx context.Context, node string, reached func()) {
	var wasReached atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		wasReached.Store(true)
		reached()
	}})
	first := a.config.Passes.first
	for {
		news := a.askNode(ctx, node)
		_ = a.hearAccess(news, fromAnyNode) // Another cluster has nothing to add, and need not be asked again.
		a.noteWord(node, news)
		if first.hasHeard(node) || !wasReached.Load() || !pause.For(ctx, askAgainAfter) || !first.isSought() {
			return
		}
	}
}

// AwaitFirstNews returns nil once that is in force, or SeekFirstNews has given it up. No pass may be judged before.
func (p *Passes) AwaitFirstNews(ctx context.Context) error {
	select {
	case <-p.first.seeking.Done():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
