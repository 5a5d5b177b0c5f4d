package member

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/pause"
)

// etcd ends its process when a write fails, so it must never meet a full disk. Its log and its
// database have their blocks ahead of time, which covers the moment between two looks at the disk.
const (
	lookEvery = 100 * time.Millisecond
	// databaseAhead is the blocks that the database has beyond its end.
	databaseAhead = 8 << 20
	// reserveBytes is the size of a file that is held while the disk has room, and given up for etcd
	// when another program has filled it.
	reserveBytes = 32 << 20

	// The rest are amounts of free disk. A start takes up to two segments of log and databaseAhead.
	roomToReserve = 128 << 20
	roomToStart   = 28 << 20
	roomToRun     = 2 << 20
)

// Full returns an error while the node is out of its cluster for lack of disk.
func (m *Member) Full() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.status.full
}

// free gives the bytes that may still be written. Where that can't be told, writes have to show it.
func (f folder) free() uint64 {
	var stat unix.Statfs_t
	if unix.Statfs(string(f), &stat) != nil {
		return roomToStart
	}
	return stat.Bavail * uint64(stat.Bsize)
}

// needRoom gives up the reserve if less than bytes are free, and fails if that is not enough.
func (m *Member) needRoom(bytes uint64) error {
	reserve := m.folder.path("reserve")
	if m.folder.free() < bytes && os.Remove(reserve) == nil {
		m.Log.Error("the disk is full, and its reserve is now in use: make room", "folder", m.Dir)
	}
	free := m.folder.free()
	if free < bytes {
		return fmt.Errorf("stopped: the disk of %s is full, and the node goes on once %d MiB are free: %w", m.Dir, roomToStart>>20, syscall.ENOSPC)
	}
	if info, err := os.Stat(reserve); free >= roomToReserve && (err != nil || info.Size() < reserveBytes) {
		if err := allocate(reserve, reserveBytes); err != nil {
			m.Log.Debug("no reserve of disk", "error", err)
		}
	}
	return nil
}

// allocate makes a file that has blocks for all its length.
func allocate(path string, bytes int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(fileutil.Preallocate(file, bytes, true), file.Close())
}

// allocateAhead gives a file blocks up to an offset, and leaves its length as it is.
func allocateAhead(path string, bytes int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(fileutil.Preallocate(file, bytes, false), file.Close())
}

// watchRoom stops etcd before the disk would.
func (m *Member) watchRoom(ctx context.Context, stop context.CancelCauseFunc) {
	database, covered := datadir.ToBackendFileName(m.folder.etcd()), os.FileInfo(nil)
	for ; ctx.Err() == nil; pause.For(ctx, lookEvery) {
		if info, err := os.Stat(database); err == nil && (!os.SameFile(info, covered) || info.Size() != covered.Size()) {
			if covered = info; errors.Is(allocateAhead(database, info.Size()+databaseAhead), syscall.ENOSPC) {
				covered = nil
			}
		}
		if err := m.needRoom(roomToRun); err != nil {
			stop(err)
		}
	}
}

// shortage reports whether an error is for lack of disk or of file descriptors, and so may pass.
func shortage(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
