package agent

import (
	"sync"

	"velmora.example/roadside.git/internal/durable"
)

// keptFile holds on to what a full or read-only disk has refused, since the origin does not say it twice.
type keptFile struct {
	path    string
	mu      sync.Mutex
	unsaved []byte
}

func (f *keptFile) write(content []byte) error {
	f.mu.Lock()
	f.unsaved = content
	f.mu.Unlock()
	return f.flush()
}

// flush writes what is still unsaved, if anything is.
func (f *keptFile) flush() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unsaved == nil {
		return nil
	}
	err := durable.WriteFile(f.path, f.unsaved, 0o600)
	if err == nil {
		f.unsaved = nil
	}
	return err
}

// saveAgain tries the writes that have failed. Each was logged when it first did.
func (a *Agent) saveAgain() {
	if a.config.Openness != nil {
		_ = a.config.Openness.flush()
	}
	if a.config.Revocations != nil {
		_ = a.config.Revocations.Flush()
	}
}
