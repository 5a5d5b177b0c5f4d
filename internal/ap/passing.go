package ap

import (
	"io"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/serve"
	"velmora.example/roadside.git/internal/store"
)

// putPulled verifies and holds a pull's chunk. One that nobody else is likely to want passes through
// memory, and is soon forgotten, so that it does not wear the disk out.
func (d *Daemon) putPulled(c store.Chunk, body io.Reader) error {
	passes := false
	d.update(func() {
		passes = d.tracks.relayedAlone(c.ID.Track, d.askers(c.ID))
		if !passes {
			return
		}
		needed := func(id chunk.ID) bool { return len(d.askers(id)) > 0 }
		for _, id := range d.store.InTheWay(c.Size, needed) {
			d.store.Evict(id)
			d.recount(id)
		}
	})
	if passes {
		return d.store.Pass(c, body)
	}
	return d.store.Put(c, store.Spare, body)
}

// askers gives the tablets that a chunk has yet to be sent to. The caller holds the lock.
func (d *Daemon) askers(id chunk.ID) (tablets []serve.Tablet) {
	for _, s := range d.sends {
		if s.Request.Chunk == id {
			tablets = append(tablets, s.Tablet)
		}
	}
	return tablets
}
