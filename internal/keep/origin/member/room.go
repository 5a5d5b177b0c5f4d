package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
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
	// roomForSegment is when the reserve is given up, so that etcd need not stop for the next segment of its log.
	roomForSegment = 12 << 20

	// reserveRetry is the time between two attempts at a reserve. Under a quota each takes all the room for a moment.
	reserveRetry = 10 * time.Second
	// segmentWait is many times what etcd takes to create a file.
	segmentWait = 10 * time.Second
)

// free gives the bytes that may still be written. Where that can't be told, writes have to show it.
func (f folder) free() uint64 {
	free, err := durable.FreeBytes(string(f))
	if err != nil {
		return roomToStart
	}
	return free
}

// fits reports whether so many bytes can be written. Only a trial shows a quota.
func (f folder) fits(bytes uint64, try bool) bool {
	if enough := f.free() >= bytes; !enough || !try {
		return enough
	}
	trial := f.path("trial")
	defer os.Remove(trial)
	return !wire.DiskFull(allocate(trial, int64(bytes)))
}

// reserve is what a node remembers of its reserve of disk.
type reserve struct {
	spent     bool
	nextTrial time.Time
}

// spaceGuard keeps a reserve on the disk, and stops etcd before the disk is full.
type spaceGuard struct {
	dir    string
	folder folder
	log    *slog.Logger

	reserve reserve
}

// spendReserve reports whether there was one.
func (g *spaceGuard) spendReserve() bool {
	if os.Remove(g.folder.path("reserve")) != nil {
		return false
	}
	g.reserve = reserve{spent: true, nextTrial: time.Now().Add(reserveRetry)}
	g.log.Error("the disk is full, and its reserve is now in use: make room", "folder", g.dir)
	return true
}

func (g *spaceGuard) keepReserve() {
	path := g.folder.path("reserve")
	info, err := os.Stat(path)
	if err == nil && info.Size() >= reserveBytes || time.Now().Before(g.reserve.nextTrial) {
		return
	}
	g.reserve.nextTrial = time.Now().Add(reserveRetry)
	if !g.folder.fits(roomToReserve, g.reserve.spent) {
		return
	}
	if err := allocate(path, reserveBytes); err != nil {
		g.log.Debug("no reserve of disk", "error", errors.Join(err, os.Remove(path)))
	}
}

// needRoom gives up the reserve if less than bytes are free, and fails if that is not enough. After
// a write has failed, try has it take no figure's word for the room.
func (g *spaceGuard) needRoom(bytes uint64, try bool) error {
	if g.folder.fits(max(bytes, roomForSegment), try) {
		g.keepReserve()
		return nil
	}
	g.spendReserve()
	if !g.folder.fits(bytes, try) {
		return fmt.Errorf("stopped: the disk of %s is full, and the node goes on once %d MiB are free: %w", g.dir, roomToStart>>20, syscall.ENOSPC)
	}
	return nil
}

// allocate makes a file that has blocks for all its length.
func allocate(path string, bytes int64) error {
	file, err := durable.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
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
func (g *spaceGuard) watchRoom(ctx context.Context, stop context.CancelCauseFunc) {
	database, covered := datadir.ToBackendFileName(g.folder.etcd()), os.FileInfo(nil)
	for looksWithoutSegment := 0; ctx.Err() == nil; pause.For(ctx, lookEvery) {
		if info, err := os.Stat(database); err == nil && (!os.SameFile(info, covered) || info.Size() != covered.Size()) {
			covered = info
			err = allocateAhead(database, info.Size()+databaseAhead)
			if shortage(err) {
				covered = nil
			}
			if errors.Is(err, syscall.EDQUOT) && !g.spendReserve() {
				stop(fmt.Errorf("stopped: etcd's database can't grow: %w", err))
			}
		}
		looksWithoutSegment++
		if g.folder.hasNextSegment() {
			looksWithoutSegment = 0
		} else if looksWithoutSegment > int(segmentWait/lookEvery) {
			stop(errNoSegment)
		}
		if err := g.needRoom(roomToRun, false); err != nil {
			stop(err)
		}
	}
}

// hasNextSegment reports whether etcd has created the next file of its log. It logs nothing if it can't.
func (f folder) hasNextSegment() bool {
	return slices.ContainsFunc([]string{"0.tmp", "1.tmp"}, func(name string) bool {
		_, err := os.Stat(filepath.Join(datadir.ToWALDir(f.etcd()), name))
		return err == nil
	})
}

// shortage reports whether an error is for lack of disk or of file descriptors, and so may pass.
func shortage(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// blame takes a failure to open etcd's files for damage, unless it is for lack of something.
func (g *spaceGuard) blame(err error) error {
	if shortage(err) {
		return err
	}
	// Where etcd panics, it keeps no cause.
	return cmp.Or(g.needRoom(roomToStart, true), fmt.Errorf("%w: %w", ErrDamaged, err))
}
