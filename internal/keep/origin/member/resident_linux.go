package member

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/base/pause"
)

// residentAhead is locked beyond the database's last page, for what it gains before the next look.
const residentAhead = 256 << 10

// keepResident holds etcd's database in memory until ctx ends. etcd maps the file, and a goroutine in a page fault can't be
// stopped for the collector, so one page that the disk is slow to give would halt the whole process.
//
// etcd's own option for this panics once the file outgrows the limit on locked memory.
func (m *Member) keepResident(ctx context.Context, live *running) {
	server := live.server.Server
	var database residentFile
	defer database.release()
	hasWarned := false
	for isDue := true; isDue; isDue = pause.For(ctx, beatEvery) {
		err := database.hold(server.Cfg.BackendPath(), server.Backend().Size()+residentAhead)
		if err != nil && !hasWarned {
			hasWarned = true
			m.Log.Warn("etcd's database is not held in memory, so a disk that hangs may halt this node", "error", err)
		}
	}
}

// A residentFile locks a file's pages for all who map it. Nothing reads its own mapping, so it waits only in system calls.
type residentFile struct {
	info    os.FileInfo
	mapping []byte
}

// hold locks the first bytes of the file that is now at a path.
func (r *residentFile) hold(path string, bytes int64) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	bytes = min(bytes, info.Size())
	if bytes > int64(len(r.mapping)) || !os.SameFile(info, r.info) {
		err = r.mapAnew(path, info)
		if err != nil {
			return err
		}
	}
	err = unix.Mlock(r.mapping[:bytes])
	if err != nil {
		return fmt.Errorf("locking %d bytes, which LimitMEMLOCK or `ulimit -l` must allow: %w", bytes, err)
	}
	return nil
}

func (r *residentFile) mapAnew(path string, info os.FileInfo) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	_ = unix.Madvise(mapping, unix.MADV_RANDOM) // It only spares reading the file's unused end.
	r.release()
	r.info, r.mapping = info, mapping
	return nil
}

func (r *residentFile) release() {
	_ = unix.Munmap(r.mapping) // It fails only if there is none.
}
