package agent

import (
	"os"
	"sync/atomic"

	"velmora.example/roadside.git/internal/durable"
	"velmora.example/roadside.git/internal/trust"
)

// Openness is the origin's word on whether anyone may watch, as an access point keeps it: in force,
// and on its disk.
type Openness struct {
	path    string
	inForce *atomic.Bool
	// open is what the file says while the catalogue is open. Anything else, such as a damaged file or
	// another cluster's, leaves it closed.
	open string
	// savedOpen is what the file says now, and failing is set while the disk refuses to change that.
	savedOpen, failing bool
}

// LoadOpenness puts the saved word in force.
func LoadOpenness(path string, bundle *trust.Bundle, inForce *atomic.Bool) *Openness {
	o := &Openness{path: path, inForce: inForce, open: "open " + bundle.Fingerprint() + "\n"}
	saved, err := os.ReadFile(path)
	o.savedOpen = err == nil && string(saved) == o.open
	inForce.Store(o.savedOpen)
	return o
}

// save brings the file up with the word in force. The origin does not say it twice, so call it again after a failure.
func (o *Openness) save() error {
	open, word := o.inForce.Load(), "closed\n"
	if open == o.savedOpen {
		return nil
	}
	if open {
		word = o.open
	}
	err := durable.WriteFile(o.path, []byte(word), 0o600)
	if err == nil {
		o.savedOpen = open
	}
	return err
}

func (a *Agent) saveOpenness() {
	o := a.config.Openness
	if o == nil {
		return
	}
	err := o.save()
	if err != nil && !o.failing {
		a.config.Log.Warn("a restart would forget whether the catalogue is open", "error", err)
	}
	o.failing = err != nil
}
