package outside

import (
	"sync"
	"sync/atomic"
	"syscall"
)

// A SlowDisk stands before a witness's file, and knows what a power cut would leave.
type SlowDisk struct {
	diskFile
	// Syncs holds up each while it is locked.
	Syncs sync.Mutex
	Fails atomic.Bool
	// Lasting is the revision that has been synced.
	Lasting atomic.Int64
	written atomic.Int64
}

// OnSlowDisk must come before Run.
func (w *Witness) OnSlowDisk() *SlowDisk {
	disk := &SlowDisk{diskFile: w.marks.file}
	w.marks.file = disk
	return disk
}

func (d *SlowDisk) WriteAt(data []byte, offset int64) (int, error) {
	defer func() { d.written.Store(readMark(d.diskFile).Revision) }()
	return d.diskFile.WriteAt(data, offset)
}

func (d *SlowDisk) Sync() error {
	written := d.written.Load()
	d.Syncs.Lock()
	defer d.Syncs.Unlock()
	if d.Fails.Load() {
		return syscall.EIO
	}
	d.Lasting.Store(written)
	return nil
}
