package ap

import (
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/store"
)

// recount makes the scheduler's account of a chunk agree with the store. Only the scheduler evicts, so a spare
// chunk that it did not list would take up room for good. The store changes without d.mu, so whoever has changed a
// chunk calls this afterwards, with the lock, and assumes nothing of what the chunk is by then.
func (d *Daemon) recount(id chunk.ID) {
	size := d.store.Size(id)
	if size > 0 && d.store.Kind(id) == store.Spare {
		d.scheduler.Keep(id, size)
	} else {
		d.scheduler.Forget(id)
	}
}
