package viewing

import "sync"

// Sent has the bytes that the origin has sent to tablets, by their credentials' names. A stranger's is empty.
type Sent map[string]int64

// A Tally gathers what has been sent, on its way to the Ledger. It is safe for concurrent use.
type Tally struct {
	mu   sync.Mutex
	sent Sent
}

// Add counts more.
func (t *Tally) Add(more Sent) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, bytes := range more {
		if t.sent == nil {
			t.sent = Sent{}
		}
		t.sent[name] += bytes
	}
}

// Take empties the tally.
func (t *Tally) Take() Sent {
	t.mu.Lock()
	defer t.mu.Unlock()
	sent := t.sent
	t.sent = nil
	return sent
}
