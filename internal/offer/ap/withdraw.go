package ap

import (
	"errors"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/store"
)

// withdrawDamaged ends the offer of a chunk that is about to be deleted.
func (d *diskHealth) withdrawDamaged(id chunk.ID, cause error) {
	d.log.Warn("dropped a damaged chunk", "chunk", id, "error", cause)
	d.metrics.damaged.Inc()
	d.scrubDue.raise()
	d.update(func() {
		d.scheduler.Forget(id)
		d.withdraw(id)
	})
}

// lost withdraws a chunk that the store lacks, or can't read.
func (d *diskHealth) lost(id chunk.ID, cause error) {
	if errors.Is(cause, store.ErrUnreadable) {
		d.setAside(id, cause)
	}
	d.update(func() {
		d.recount(id)
		if d.store.Kind(id) != store.Copy {
			d.withdraw(id)
		}
	})
}
