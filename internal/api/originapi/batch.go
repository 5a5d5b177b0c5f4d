package originapi

import (
	"fmt"
	"net/http"
	"sync"
	"time"
)

const (
	// PreferAsync is a value of the header Prefer. A change that a lease may still contradict is then answered at
	// once, with a 202 and HeaderSettles. Without it the answer waits.
	PreferAsync = "respond-async"
	// HeaderSettles has the seconds after which that answer counts as the acknowledgement.
	HeaderSettles = "Roadside-Settles-In"
)

// A Batch lets a client make many changes, and wait for the leases once. It is safe for concurrent use.
type Batch struct {
	mu      sync.Mutex
	settles time.Time
}

// Left gives the time until every answer so far counts as an acknowledgement. That needs no further word from the origin.
func (b *Batch) Left() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return max(time.Until(b.settles), 0)
}

// note takes any answer. A nil batch has asked for no 202.
func (b *Batch) note(resp *http.Response) error {
	text := resp.Header.Get(HeaderSettles)
	if b == nil || text == "" {
		return nil
	}
	left, err := time.ParseDuration(text + "s")
	if err != nil {
		_ = resp.Body.Close()
		return fmt.Errorf("%s: %w", HeaderSettles, err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if left > time.Until(b.settles) {
		b.settles = time.Now().Add(left)
	}
	return nil
}
