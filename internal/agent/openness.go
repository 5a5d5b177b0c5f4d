package agent

import (
	"os"
	"sync/atomic"

	"velmora.example/roadside.git/internal/trust"
)

// Openness is the origin's word on whether anyone may watch, as an access point keeps it: in force,
// and on its disk.
type Openness struct {
	keptFile
	inForce *atomic.Bool
	// open is what the file says while the catalogue is open. Anything else, such as a damaged file or
	// another cluster's, leaves it closed.
	open string
}

// LoadOpenness puts the saved word in force.
func LoadOpenness(path string, bundle *trust.Bundle, inForce *atomic.Bool) *Openness {
	o := &Openness{keptFile: keptFile{path: path}, inForce: inForce, open: "open " + bundle.Fingerprint() + "\n"}
	saved, err := os.ReadFile(path)
	inForce.Store(err == nil && string(saved) == o.open)
	return o
}

func (o *Openness) take(open bool) error {
	if o.inForce.Swap(open) == open {
		return nil
	}
	word := "closed\n"
	if open {
		word = o.open
	}
	return o.write([]byte(word))
}
