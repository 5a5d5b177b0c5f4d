package ap

import (
	"fmt"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/media/chunk"
)

// fullMemory is how long a full disk is taken to stay full.
const fullMemory = 10 * time.Second

// diskHealth judges the disk by its reads and writes, and withdraws the copies that it can't give.
type diskHealth struct {
	*core
	// hung ends the sends that wait for the disk. It is called under the lock.
	hung       func()
	reads      *diskcall.Guard
	writes     diskcall.Timer
	blobWrites *diskcall.Timer
	scrubDue   signal
	retrying   sync.Mutex // held for a whole round of retried reads
	slowOpens  slowOpens

	// The core's lock guards the rest.
	doubts     doubts
	diskErr    error // of the last commit
	writesHang bool
	// refused is set while the disk fails the writes of chunks. They go on being tried.
	refused   error
	fullAt    int64 // the chunk bytes that the disk held when it was last found full
	fullUntil time.Time
}

// diskFault says why the disk can't be given new chunks. One that is only full can, in freed space.
func (d *diskHealth) diskFault() error {
	switch {
	case d.doubts.whole != nil:
		return d.doubts.whole
	case d.writesHang:
		return errWritesHang
	case wire.DiskFull(d.diskErr):
		return nil
	}
	return d.diskErr
}

// watchRefusals tells of a disk that takes no chunk, though it may take commits. The caller holds the lock.
func (d *diskHealth) watchRefusals() {
	const many = 8 // A dead sector costs fewer in a row.
	refusals := d.store.Refusals()
	switch {
	case refusals.InARow >= many && d.refused == nil:
		d.refused = fmt.Errorf("the disk takes no chunks; stored copies are still served: %w", refusals.Last)
		d.log.Error("nothing is filled", "error", d.refused)
	case refusals.InARow < many && d.refused != nil:
		d.refused = nil
		d.log.Info("the disk takes chunks again")
	}
}

// diskFull makes spare chunks give way for a while, since space within the store needs no more disk.
func (d *diskHealth) diskFull(cause error) {
	d.metrics.failures.WithLabelValues("disk-full").Inc()
	d.update(func() {
		if time.Now().After(d.fullUntil) {
			d.log.Warn("the disk is full before the quota is", "error", cause)
		}
		usage := d.store.Usage()
		d.fullAt, d.fullUntil = usage.Copies+usage.Spare, time.Now().Add(fullMemory)
	})
}

func (d *diskHealth) offers(id chunk.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.holder.Offers(id) && !d.doubts.covers(id)
}
