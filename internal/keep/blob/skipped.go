package blob

import (
	"fmt"
	"sync"
	"time"
)

// skipped has the packs whose tables a survey could not read, by an error that may pass.
type skipped struct {
	// Each maps a pack's number to its *skip. The start could not read the first kind. The second is in the inventory,
	// but a later index may lack its hints.
	packs, unhinted sync.Map
	// rereading keeps a pack from being taken in twice.
	rereading sync.Mutex
}

type skip struct {
	cause error
	// isWhole is set if the inventory has nothing of the pack.
	isWhole bool
}

// notFound is ErrNotFound, with the cause if an object may be in one of them.
func (s *skipped) notFound() error {
	for _, kind := range []*sync.Map{&s.packs, &s.unhinted} {
		for _, why := range kind.Range {
			return fmt.Errorf("%w, unless it is in a pack that could not be read: %w", ErrNotFound, why.(*skip).cause)
		}
	}
	return ErrNotFound
}

// rereadSkipped takes in the packs that were skipped whole, and can now be read.
func (d *Disk) rereadSkipped() {
	d.skipped.rereading.Lock()
	defer d.skipped.rereading.Unlock()
	for number, why := range d.skipped.packs.Range {
		pack := number.(uint64)
		if !why.(*skip).isWhole {
			continue
		}
		table, err := d.table(pack)
		if err != nil {
			continue
		}
		d.inventory.add(table, time.Time{})
		_ = d.addHints(table) // An index that has failed is made anew from the inventory.
		d.inventory.doubt(pack, false)
		d.skipped.packs.Delete(pack)
	}
}

// rereadUnhinted gives the index what can now be read of the packs that it lacks.
func (d *Disk) rereadUnhinted() {
	for pack, why := range d.skipped.unhinted.Range {
		table, err := d.table(pack.(uint64))
		_ = d.addHints(table) // An index that has failed is made anew from the inventory.
		if !MayPass(err) && !untried(err) {
			d.skipped.unhinted.CompareAndDelete(pack, why) // A yet later index may have skipped it too.
		}
	}
}
