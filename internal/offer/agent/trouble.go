package agent

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/api/wire"
)

// Trouble keeps why each origin node last failed an access point. The zero value knows no failure.
type Trouble struct {
	mu     sync.Mutex
	byNode map[string]error
}

// Note records a node's failure, and reports whether it is a refusal that the node had not given before.
func (t *Trouble) Note(node string, err error) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byNode == nil {
		t.byNode = map[string]error{}
	}
	before := wire.Status(t.byNode[node])
	t.byNode[node] = err
	return wire.Status(err) != 0 && wire.Status(err) != before
}

// Clear forgets all failures, once a node has taken the access point on.
func (t *Trouble) Clear() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byNode = nil
}

// Cause says why there is no stream. What a node answered counts for more than another's silence.
func (t *Trouble) Cause() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	cause := errors.New("no origin node is answering")
	answered := false
	for _, node := range slices.Sorted(maps.Keys(t.byNode)) {
		err := t.byNode[node]
		switch {
		case wire.CredentialRefused(err):
			return fmt.Errorf("the origin refuses this access point, which needs a new --token: %w", err)
		case wire.Status(err) != 0:
			cause = fmt.Errorf("the origin answers, but does not take this access point on: %w", err)
			answered = true
		case !answered:
			cause = fmt.Errorf("no origin node is answering: %w", err)
		}
	}
	return cause
}
