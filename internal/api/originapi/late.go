package originapi

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// lateWait is how long an answer is still awaited once its caller has given up. It outlasts a node's queues.
	lateWait = 5 * time.Second
	// lateBytes of such an answer are read, about ten times what a new connection would cost the backhaul.
	lateBytes = 32 << 10
	// mostLate bounds the connections that callers can tie up by giving up.
	mostLate = 32
)

// lateAnswers is a transport that keeps a connection whose caller gives up on a small answer. HTTP/1.1
// would close it, so a node that is slow would be paid with a handshake for each request.
type lateAnswers struct {
	next http.RoundTripper

	mu      sync.Mutex
	awaited map[*http.Request]context.CancelFunc
}

func newLateAnswers(next http.RoundTripper) *lateAnswers {
	return &lateAnswers{next: next, awaited: map[*http.Request]context.CancelFunc{}}
}

// smallRead reports whether a request changes nothing, and has an answer that is seldom large.
func smallRead(r *http.Request) bool {
	path := r.URL.Path
	large := strings.HasPrefix(path, PathChunks) || strings.HasPrefix(path, PathBlobs)
	return path == PathGuide || r.Method == http.MethodGet && !large
}

type roundTrip struct {
	answer *http.Response
	err    error
}

// RoundTrip implements http.RoundTripper.
func (l *lateAnswers) RoundTrip(r *http.Request) (*http.Response, error) {
	caller := r.Context()
	if !smallRead(r) || caller.Err() != nil {
		return l.next.RoundTrip(r)
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(caller))
	ended := make(chan roundTrip, 1)
	go func() {
		answer, err := l.next.RoundTrip(r.WithContext(ctx)) //nolint:bodyclose // Whoever takes it closes it.
		ended <- roundTrip{answer, err}
	}()
	select {
	case trip := <-ended:
		if trip.err != nil {
			cancel()
			return nil, trip.err
		}
		stop := context.AfterFunc(caller, cancel)
		trip.answer.Body = endingBody{trip.answer.Body, func() { stop(); cancel() }}
		return trip.answer, nil
	case <-caller.Done():
		l.await(r, cancel)
		go l.discard(r, cancel, ended)
		return nil, context.Cause(caller)
	}
}

func (l *lateAnswers) await(r *http.Request, cancel context.CancelFunc) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.awaited) == mostLate {
		cancel()
		return
	}
	l.awaited[r] = cancel
}

// discard reads an answer that nobody wants, which frees its connection for the next request.
func (l *lateAnswers) discard(r *http.Request, cancel context.CancelFunc, ended <-chan roundTrip) {
	defer cancel()
	defer time.AfterFunc(lateWait, cancel).Stop()
	trip := <-ended
	if trip.err == nil {
		if trip.answer.ContentLength <= lateBytes {
			_, _ = io.CopyN(io.Discard, trip.answer.Body, lateBytes+1) // A failure only loses the connection.
		}
		trip.answer.Body.Close()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.awaited, r)
}

// count gives the number of answers that are awaited for nobody.
func (l *lateAnswers) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.awaited)
}

// abandon closes their connections.
func (l *lateAnswers) abandon() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, cancel := range l.awaited {
		cancel()
	}
}

type endingBody struct {
	io.ReadCloser
	end func()
}

func (b endingBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}
