package agent

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/api/revocation"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/durable"
)

// Openness is the origin's word on whether anyone may watch, as an access point keeps it: on its disk, and then in force.
type Openness struct {
	path    string
	inForce *atomic.Bool
	// open is what the file says while the catalogue is open. Anything else, such as no file, a damaged one or
	// another cluster's, leaves it closed.
	open string
	// heardOpen is the origin's last word.
	heardOpen atomic.Bool

	// hearing guards isStreamed, and each change of heardOpen and inForce.
	hearing sync.Mutex
	// isStreamed is set while heardOpen is the word of an open stream.
	isStreamed bool

	saving sync.Mutex
	// savedOpen is what the file says now, and failing is set while the disk refuses to change that.
	savedOpen, failing bool
}

// LoadOpenness puts the saved word in force.
func LoadOpenness(path string, bundle *trust.Bundle, inForce *atomic.Bool) *Openness {
	o := &Openness{path: path, inForce: inForce, open: "open " + bundle.Fingerprint() + "\n"}
	saved, err := os.ReadFile(path)
	o.savedOpen = err == nil && string(saved) == o.open
	o.heardOpen.Store(o.savedOpen)
	inForce.Store(o.savedOpen)
	return o
}

// takeOpenness puts a new word in force once it is saved, or the disk has failed or hung.
func (a *Agent) takeOpenness(open bool, from source) {
	o := a.config.Openness
	if o == nil || !o.hear(open, from) {
		return
	}
	revocation.AwaitDisk(a.saveOpenness)
	o.hearing.Lock()
	defer o.hearing.Unlock()
	o.inForce.Store(o.heardOpen.Load()) // Another word may have come meanwhile.
}

// hear reports whether a word counts, and differs from the last.
func (o *Openness) hear(open bool, from source) bool {
	o.hearing.Lock()
	defer o.hearing.Unlock()
	switch {
	case from == fromStream:
		o.isStreamed = true
	case o.isStreamed, from == fromAnyNode && open:
		return false
	}
	return o.heardOpen.Swap(open) != open
}

// forgetStream does nothing for a nil Openness.
func (o *Openness) forgetStream() {
	if o == nil {
		return
	}
	o.hearing.Lock()
	defer o.hearing.Unlock()
	o.isStreamed = false
}

// saveOpenness brings the file up with the origin's word. The origin does not say it twice, so call it again after a failure.
func (a *Agent) saveOpenness() {
	o := a.config.Openness
	if o == nil {
		return
	}
	o.saving.Lock()
	defer o.saving.Unlock()
	open := o.heardOpen.Load()
	if open == o.savedOpen {
		return
	}
	err := o.write(open)
	if err == nil {
		o.savedOpen = open
	} else if !o.failing {
		a.config.Log.Warn("a restart would forget whether the catalogue is open", "open", open, "error", err)
	}
	o.failing = err != nil
}

// write closes by removing the file, which a full disk allows too.
func (o *Openness) write(open bool) error {
	if open {
		return durable.WriteFile(o.path, []byte(o.open), 0o600)
	}
	if err := os.Remove(o.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(filepath.Dir(o.path))
}
