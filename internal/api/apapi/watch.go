package apapi

import (
	"context"
	"errors"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/link"
)

// ErrSilent means that the access point said nothing for Patience while it owed an answer.
var ErrSilent = errors.New("the access point is silent")

const (
	// Patience is how long a silent access point is waited for.
	Patience = 850 * time.Millisecond
	// probeAfter is the silence after which the client asks for a sign of life. An admitted
	// request may rightly wait much longer for its turn.
	probeAfter = 250 * time.Millisecond
)

// A watch notices silence. It costs nothing while no call is open, unlike HTTP/2's own pings.
type watch struct {
	probe, giveUp func()
	// unheard, unless it is nil, gives the time since bytes came, though they can't be read yet.
	unheard func() time.Duration

	mu   sync.Mutex
	open int
	// sounded is set while a probe that no call has caused counts as an open call.
	sounded context.CancelFunc
	heard   time.Time // or when the first open call began, if that is later
	timer   *time.Timer
	due     time.Time // when the timer should fire
}

func (w *watch) begin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.add()
}

func (w *watch) add() {
	w.open++
	if w.open == 1 {
		w.heard = time.Now()
		w.checkAfter(probeAfter)
	}
}

// sound asks for a sign of life, and gives a context that ends when one comes. It gives nil if one has come within
// some time, or has been asked for.
func (w *watch) sound(within time.Duration) (heard context.Context) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sounded != nil || time.Since(w.heard) < within {
		return nil
	}
	heard, w.sounded = context.WithCancel(context.Background())
	w.add()
	go w.probe()
	return heard
}

// hear notes a sign of life.
func (w *watch) hear() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.heard = time.Now()
	if w.sounded != nil {
		w.sounded()
		w.sounded = nil
		w.remove()
	}
}

func (w *watch) checkAfter(wait time.Duration) {
	if w.due = time.Now().Add(wait); w.timer == nil {
		w.timer = time.AfterFunc(wait, w.check)
	} else {
		w.timer.Reset(wait)
	}
}

func (w *watch) end() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.remove()
}

func (w *watch) remove() {
	w.open--
	if w.open == 0 {
		w.timer.Stop()
	}
}

// Quiet gives the time since the access point last said anything, or began to owe an answer.
func (c *Client) Quiet() time.Duration {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	return time.Since(c.watch.heard)
}

func (w *watch) check() {
	w.mu.Lock()
	defer w.mu.Unlock()
	// Silence counts only while this process listens. If it stood still, an answer may be lying unread.
	if stood := time.Since(w.due); stood > probeAfter && w.heard.Before(w.due) {
		w.heard = w.heard.Add(stood)
	}
	quiet := time.Since(w.heard)
	if quiet >= Patience && w.unheard != nil {
		quiet = min(quiet, w.unheard())
		w.heard = time.Now().Add(-quiet)
	}
	switch {
	case w.open == 0:
	case quiet >= Patience:
		go w.giveUp()
	case quiet >= probeAfter:
		go w.probe()
		w.checkAfter(min(probeAfter, Patience-quiet))
	default:
		w.checkAfter(probeAfter - quiet)
	}
}

// watchedConn counts every byte received as a sign of life, and calls lost once no more can come.
type watchedConn struct {
	*link.Conn
	watch *watch
	lost  func()
}

func (c watchedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.watch.hear()
	}
	if err != nil {
		c.lost()
	}
	return n, err
}
