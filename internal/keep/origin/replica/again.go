package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// againWait is how long a peer has to begin its answer to FetchAgain.
	againWait = 2 * time.Second
	// slowFor is how long a peer that has answered later than that is waited for in full.
	slowFor = time.Minute
)

// ErrSilent is among the errors of FetchAgain if it has gone on without a peer.
var ErrSilent = errors.New("has not answered")

// FetchAgain is Fetch for objects that no peer gave last time, and does not wait for one that is silent. Its call goes on,
// until ctx ends, to tell a slow peer from a silent one. A slow one is waited for next time.
func (s *Shelf) FetchAgain(ctx context.Context, hashes []title.Hash) ([]title.Object, error) {
	return s.fetch(ctx, s.group.Others(), hashes, patientBytes, func(wanted context.Context, node peer.Peer, hashes []title.Hash) (*http.Response, error) {
		return s.lags[node].ask(ctx, wanted, node, func(ctx context.Context) (*http.Response, error) { return s.ask(ctx, node, hashes) })
	})
}

// A lag is what is known of how soon a peer answers.
type lag struct {
	mu sync.Mutex
	// overdue counts the calls that nobody waits for any more.
	overdue int
	// answeredLate is when one of them was last answered.
	answeredLate time.Time
}

// ask makes a call that ends when it is no longer wanted or, once it is overdue, with life.
func (l *lag) ask(life, wanted context.Context, node peer.Peer, send func(context.Context) (*http.Response, error)) (*http.Response, error) {
	l.mu.Lock()
	isSlow, isSilent := time.Since(l.answeredLate) < slowFor, l.overdue > 0
	l.mu.Unlock()
	if isSlow {
		return send(wanted)
	}
	silent := fmt.Errorf("%s %w", node.Name, ErrSilent)
	if isSilent {
		return nil, silent
	}
	call, end := context.WithCancel(life)
	detach := context.AfterFunc(wanted, end)
	answers := peer.Ask([]peer.Peer{node}, func(peer.Peer) (*http.Response, error) { return send(call) }) //nolint:bodyclose // Who takes the answer does.
	select {
	case answer := <-answers:
		return answer.Value, answer.Err
	case <-time.After(againWait):
	}
	detach()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.overdue++
	go func() {
		defer end()
		answer := <-answers
		l.mu.Lock()
		defer l.mu.Unlock()
		l.overdue--
		if answer.Err == nil {
			l.answeredLate = time.Now()
			_ = answer.Value.Body.Close() // The next round asks for what is still needed.
		}
	}()
	return nil, silent
}
