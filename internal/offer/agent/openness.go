package agent

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
)

// saveWait is how long a disk may put off a new word.
const saveWait = time.Second

// Openness is the origin's word on whether anyone may watch, as an access point keeps it: on its disk, and then in force.
type Openness struct {
	path    string
	inForce *atomic.Bool
	// open is what the file says while the catalogue is open. Anything else, such as no file, a damaged one or
	// another cluster's, leaves it closed.
	open string
	// heardOpen is the origin's last word.
	heardOpen atomic.Bool

	// hearing guards isStreamed, isUnread, and each change of heardOpen and inForce.
	hearing sync.Mutex
	// isStreamed is set while heardOpen is the word of an open stream.
	isStreamed bool
	// isUnread is set from a start that could not read the file until the first word, which must replace whatever it says.
	isUnread bool

	saver  *durable.Saver
	saving sync.Mutex
	// savedOpen is what the file says now, unless a read or a write that failed has left that in doubt.
	savedOpen, inDoubt bool
}

// LoadOpenness puts the saved word in force. A file that fails or hangs leaves the catalogue closed.
func LoadOpenness(path string, bundle *trust.Bundle, inForce *atomic.Bool, log *slog.Logger) *Openness {
	o := &Openness{path: path, inForce: inForce, open: "open " + bundle.Fingerprint() + "\n"}
	o.saver = durable.NewSaver(o.save, func(err error) { log.Warn("a restart would forget whether the catalogue is open", "error", err) })
	saved, err := diskcall.ReadOptional(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the catalogue is closed until the origin has been heard", "file", path, "error", err)
		o.isUnread, o.inDoubt = true, true
	}
	o.savedOpen = err == nil && string(saved) == o.open
	o.heardOpen.Store(o.savedOpen)
	inForce.Store(o.savedOpen)
	return o
}

// Save makes up for writes that have failed, and outlasts those that are slow, until ctx ends.
func (o *Openness) Save(ctx context.Context) { o.saver.Run(ctx) }

// takeOpenness puts a new word in force once it is saved, or the disk has failed or hung.
func (a *Agent) takeOpenness(open bool, from source) {
	o := a.config.Openness
	if o == nil || !o.hear(open, from) {
		return
	}
	o.saver.Changed()
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		_ = o.save() // The saver tells of a failure.
	}()
	select {
	case <-saved:
	case <-time.After(saveWait):
	}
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
	isNews := o.heardOpen.Swap(open) != open || o.isUnread
	o.isUnread = false
	return isNews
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

// save brings the file up with the origin's word.
func (o *Openness) save() error {
	o.saving.Lock()
	defer o.saving.Unlock()
	open := o.heardOpen.Load()
	if open == o.savedOpen && !o.inDoubt {
		return nil
	}
	err := o.write(open)
	o.savedOpen, o.inDoubt = open, err != nil
	return err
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
