package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/durable"
	"velmora.example/roadside.git/internal/title"
)

const (
	packSuffix    = ".pack"
	partialSuffix = ".partial"
	// openers is how many packs OpenDisk reads at once.
	openers = 16
)

// Disk is a Store in a folder. Each Put writes one pack, so it costs two syncs however many
// objects it has. The index is in memory, and is built from the packs' slots: there is no second
// structure on disk that a crash could leave out of step.
type Disk struct {
	dir      string
	keepFree uint64
	lastPack atomic.Uint64

	mu      sync.RWMutex
	index   map[title.Hash]location
	damaged map[title.Hash]bool
	live    map[uint64]int // how many objects each pack still has
}

// OpenDisk opens or creates a store. Put refuses to leave less than keepFree bytes on the file
// system. Only one Disk may use a folder at a time.
func OpenDisk(dir string, keepFree uint64) (*Disk, error) {
	if err := durable.MakeDir(dir); err != nil {
		return nil, err
	}
	// A killed process may have left names that are visible, but not yet durable.
	if err := durable.SyncDir(dir); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	d := &Disk{dir: dir, keepFree: keepFree, index: map[title.Hash]location{}, damaged: map[title.Hash]bool{}, live: map[uint64]int{}}
	var group errgroup.Group
	group.SetLimit(openers)
	for _, file := range files {
		number, isPack := strings.CutSuffix(file.Name(), packSuffix)
		if pack, err := strconv.ParseUint(number, 16, 64); isPack && err == nil {
			d.lastPack.Store(max(d.lastPack.Load(), pack))
			group.Go(func() error { return d.load(pack) })
		} else if strings.HasSuffix(file.Name(), partialSuffix) {
			group.Go(func() error { return os.Remove(filepath.Join(dir, file.Name())) })
		}
	}
	return d, group.Wait()
}

func (d *Disk) path(pack uint64) string {
	return filepath.Join(d.dir, fmt.Sprintf("%012x%s", pack, packSuffix))
}

func (d *Disk) load(pack uint64) error {
	file, err := os.Open(d.path(pack))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	entries, err := readPack(file, info.Size(), pack)
	if errors.Is(err, errDamagedPack) {
		slog.Error("skipping a damaged pack", "file", file.Name(), "error", err)
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	return d.erase(d.add(entries))
}

// add indexes a pack, and returns the second copies that it made. The later copy is the one
// kept, since it may have been put to replace a damaged one.
func (d *Disk) add(entries []entry) (surplus []location) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range entries {
		d.live[e.pack]++
		if other, exists := d.index[e.hash]; exists && other.pack > e.pack {
			surplus = append(surplus, e.location)
			continue
		} else if exists {
			surplus = append(surplus, other)
		}
		d.index[e.hash] = e.location
		delete(d.damaged, e.hash)
	}
	return surplus
}

// erase removes from disk copies that are no longer in the index.
func (d *Disk) erase(dead []location) error {
	byPack := map[uint64][]location{}
	for _, at := range dead {
		byPack[at.pack] = append(byPack[at.pack], at)
	}
	var errs []error
	for pack, slots := range byPack {
		d.mu.Lock()
		d.live[pack] -= len(slots)
		empty := d.live[pack] == 0
		if empty {
			delete(d.live, pack)
		}
		d.mu.Unlock()
		var err error
		if empty {
			err = os.Remove(d.path(pack))
		} else {
			err = eraseSlots(d.path(pack), slots)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// Put implements Store.
func (d *Disk) Put(ctx context.Context, objects []Object) error {
	if err := Verify(objects...); err != nil {
		return err
	}
	hashes := make([]title.Hash, len(objects))
	for i, object := range objects {
		hashes[i] = object.Hash
	}
	_, err := Check(ctx, d, hashes)
	if err != nil {
		return err
	}
	fresh, bytes := d.fresh(objects)
	if len(fresh) == 0 {
		return nil
	}
	if err := d.checkRoom(bytes); err != nil {
		return err
	}
	pack := d.lastPack.Add(1)
	partial := d.path(pack) + partialSuffix
	entries, err := writePack(partial, pack, fresh)
	if err == nil {
		err = os.Rename(partial, d.path(pack))
	}
	if err == nil {
		err = durable.SyncDir(d.dir)
	}
	if err != nil {
		_ = os.Remove(partial) // Failing that, the next OpenDisk removes it.
		return err
	}
	return d.erase(d.add(entries))
}

// fresh picks the objects that the store lacks, each once.
func (d *Disk) fresh(objects []Object) (fresh []Object, bytes uint64) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	picked := make(map[title.Hash]bool, len(objects))
	for _, object := range objects {
		if d.size(object.Hash) == Absent && !picked[object.Hash] {
			picked[object.Hash] = true
			fresh, bytes = append(fresh, object), bytes+uint64(len(object.Data))
		}
	}
	return fresh, bytes
}

func (d *Disk) checkRoom(bytes uint64) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(d.dir, &stat); err != nil {
		return fmt.Errorf("%s: %w", d.dir, err)
	}
	if free := stat.Bavail * uint64(stat.Bsize); free < bytes+d.keepFree {
		return fmt.Errorf("the disk of %s is full (%d MB are free, and %d MB must stay so): %w", d.dir, free/1e6, d.keepFree/1e6, syscall.ENOSPC)
	}
	return nil
}

// Open implements Store.
func (d *Disk) Open(_ context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	for {
		d.mu.RLock()
		at, exists := d.index[hash]
		wasDamaged := d.damaged[hash]
		d.mu.RUnlock()
		if !exists {
			return nil, ErrNotFound
		}
		reader, err := d.open(hash, at)
		if err == nil && wasDamaged { // It was a read error that has passed.
			d.setDamaged(hash, at, false)
		}
		if !errors.Is(err, title.ErrWrongBytes) {
			return reader, err
		}
		if d.setDamaged(hash, at, true) {
			return nil, fmt.Errorf("object %s in %s: %w", hash, d.path(at.pack), err)
		}
	}
}

func (d *Disk) open(hash title.Hash, at location) (io.ReadSeekCloser, error) {
	file, err := os.Open(d.path(at.pack))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(title.ErrWrongBytes, err)
	} else if err != nil {
		return nil, err
	}
	return check(io.NewSectionReader(file, at.offset, int64(at.size)), file, hash)
}

// setDamaged reports false if the copy was in fact deleted or replaced while it was being read.
func (d *Disk) setDamaged(hash title.Hash, at location, damaged bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.index[hash] != at {
		return false
	}
	d.damaged[hash] = damaged
	return true
}

// Sizes implements Store.
func (d *Disk) Sizes(_ context.Context, hashes []title.Hash) ([]int64, error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	sizes := make([]int64, len(hashes))
	for i, hash := range hashes {
		sizes[i] = d.size(hash)
	}
	return sizes, nil
}

func (d *Disk) size(hash title.Hash) int64 {
	if at, exists := d.index[hash]; exists && !d.damaged[hash] {
		return int64(at.size)
	}
	return Absent
}

// Delete implements Store.
func (d *Disk) Delete(_ context.Context, hashes []title.Hash) error {
	var dead []location
	d.mu.Lock()
	for _, hash := range hashes {
		if at, exists := d.index[hash]; exists {
			dead = append(dead, at)
			delete(d.index, hash)
			delete(d.damaged, hash)
		}
	}
	d.mu.Unlock()
	return d.erase(dead)
}

// List implements Store.
func (d *Disk) List(context.Context) iter.Seq2[title.Hash, error] {
	return func(yield func(title.Hash, error) bool) {
		d.mu.RLock()
		hashes := slices.AppendSeq(make([]title.Hash, 0, len(d.index)), maps.Keys(d.index))
		d.mu.RUnlock()
		for _, hash := range hashes {
			if !yield(hash, nil) {
				return
			}
		}
	}
}
