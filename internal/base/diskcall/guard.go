// Package diskcall bounds the wait for a disk, and the threads that it can tie up. The kernel can't be made to end a
// call, so each runs beside its caller, and is left behind if it hangs.
package diskcall

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"
)

const (
	// looks divides a wait, so that a pause of the whole process uses up only one part of it.
	looks = 10
	// haste divides the patience of Try.
	haste = 40
)

// ErrHung is the error of a call that was left behind, and may yet take effect, or that was not begun.
var ErrHung = errors.New("the disk does not answer")

var errNotBegun = fmt.Errorf("%w, so it was not asked", ErrHung)

// ErrShut is an ErrHung that says nothing of the call's own key: too many other calls hang.
var ErrShut = fmt.Errorf("%w for anything", errNotBegun)

// A Guard makes calls to a disk. Each names what it uses by a comparable key, such as a path. While a call hangs, no
// other with its key begins. So a bad file is waited for once, and a late write overtakes no later one.
type Guard struct {
	patience time.Duration
	turns    chan struct{}
	// mostKeys may hang before the guard is shut.
	mostKeys int

	mu sync.Mutex
	// hung counts the calls that are left behind, by key, and allHung is their sum.
	hung    map[any]int
	allHung int
	// owed counts, by key, the calls that Insist has put off.
	owed map[any]int
	// answered is signalled when a call that had hung, or was put off, ends.
	answered sync.Cond
}

// NewGuard lets so many calls run at once. A caller's patience covers its wait for a turn too.
func NewGuard(patience time.Duration, calls int) *Guard {
	g := &Guard{patience: patience, turns: make(chan struct{}, calls), mostKeys: calls, hung: map[any]int{}, owed: map[any]int{}}
	g.answered.L = &g.mu
	return g
}

// NewWideGuard is for callers who take their turns elsewhere. It lets any number of calls run, until those of so many keys hang.
func NewWideGuard(patience time.Duration, keys int) *Guard {
	g := NewGuard(patience, math.MaxInt32)
	g.mostKeys = keys
	return g
}

// Refusal gives the error with which a call with that key would fail at once, or nil.
func (g *Guard) Refusal(key any) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.allHung >= cap(g.turns) || len(g.hung) >= g.mostKeys:
		return ErrShut
	case g.hung[key] > 0 || g.owed[key] > 0:
		return errNotBegun
	}
	return nil
}

// IsShut reports whether so many calls hang that no more are begun.
func (g *Guard) IsShut() bool { return errors.Is(g.Refusal(nil), ErrShut) }

func (g *Guard) countHung(key any, more int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.allHung += more
	g.hung[key] += more
	if g.hung[key] == 0 {
		delete(g.hung, key)
		g.answered.Broadcast()
	}
}

// IsHung reports whether a call that was left behind has yet to end.
func (g *Guard) IsHung() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.allHung > 0
}

// Wait returns once no call is left behind or put off, however long that takes.
func (g *Guard) Wait() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.allHung > 0 || len(g.owed) > 0 {
		g.answered.Wait()
	}
}

// Do is Get for a call that gives no value.
func (g *Guard) Do(key any, call func() error) error {
	_, err := Get(g, key, func() (struct{}, error) { return struct{}{}, call() }, nil)
	return err
}

// Insist is Do for a call that must not be left out, such as a deletion. If it can't begin now, it is made once the disk
// answers, and before any later Get or Do with its key.
func (g *Guard) Insist(key any, call func()) {
	err := g.Do(key, func() error {
		call()
		return nil
	})
	if errors.Is(err, errNotBegun) {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.owed[key]++
		go g.catchUp(key, call)
	}
}

func (g *Guard) catchUp(key any, call func()) {
	g.mu.Lock()
	for g.hung[key] > 0 {
		g.answered.Wait()
	}
	g.mu.Unlock()

	g.turns <- struct{}{}
	call()
	<-g.turns

	g.mu.Lock()
	defer g.mu.Unlock()
	g.owed[key]--
	if g.owed[key] == 0 {
		delete(g.owed, key)
		g.answered.Broadcast()
	}
}
