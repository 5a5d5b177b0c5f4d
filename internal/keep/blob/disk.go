package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"log/slog"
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

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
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
//
// A copy is whole only if the next OpenDisk would find it and give its bytes. So each read checks
// the slot too, and every failure of the disk is damage.
type Disk struct {
	dir      string
	keepFree uint64
	readOnly bool
	lastPack atomic.Uint64
	index    *index
	unerased backlog
	reads    reads
	openPack func(path string) (packFile, error)
	// absent is the error for an object that the index lacks. It also has the cause, if a pack could not be read.
	absent error
}

// packFile is a pack that is open for reading.
type packFile interface {
	io.ReaderAt
	io.Closer
	Stat() (fs.FileInfo, error)
}

func openFile(path string) (packFile, error) { return os.Open(path) }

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
	d := &Disk{dir: dir, keepFree: keepFree, index: newIndex(), openPack: openFile}
	return d, d.loadFiles(files)
}

// ReadDisk opens a store and changes nothing in it, for a caller that only reads. A folder that is absent is empty.
func ReadDisk(dir string) (*Disk, error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	d := &Disk{dir: dir, readOnly: true, index: newIndex(), openPack: openFile}
	return d, d.loadFiles(files)
}

func (d *Disk) loadFiles(files []os.DirEntry) error {
	var packs []uint64
	for _, file := range files {
		if pack, isPack := packNamed(file.Name()); isPack {
			packs = append(packs, pack)
			d.lastPack.Store(max(d.lastPack.Load(), pack))
		} else if strings.HasSuffix(file.Name(), partialSuffix) && !d.readOnly {
			_ = os.Remove(filepath.Join(d.dir, file.Name())) // One that stays only takes room.
		}
	}
	return d.load(packs)
}

func (d *Disk) path(pack uint64) string {
	return filepath.Join(d.dir, fmt.Sprintf("%012x%s", pack, packSuffix))
}

func packNamed(name string) (pack uint64, isPack bool) {
	number, isPack := strings.CutSuffix(name, packSuffix)
	pack, err := strconv.ParseUint(number, 16, 64)
	return pack, isPack && err == nil
}

// load indexes the packs. One that can't be read costs only its own objects.
func (d *Disk) load(packs []uint64) error {
	var group errgroup.Group
	group.SetLimit(openers)
	var mu sync.Mutex
	var surplus []entry
	d.absent = ErrNotFound
	for _, pack := range packs {
		group.Go(func() error {
			entries, err := d.table(pack)
			if errors.Is(err, errNewerPack) || exhausted(err) {
				return fmt.Errorf("%s: %w", d.path(pack), err)
			} else if err != nil {
				slog.Error("skipping what can't be read of a pack", "file", d.path(pack), "error", err)
				d.index.doubt(pack)
			}
			second := d.index.add(entries)
			mu.Lock()
			defer mu.Unlock()
			surplus = append(surplus, second...)
			if MayPass(err) {
				d.absent = fmt.Errorf("%w, unless it is in a pack that could not be read: %w", ErrNotFound, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return d.keepWholeCopies(surplus)
}

// keepWholeCopies erases one of each two copies that a crash has left, if it has just read the other whole.
func (d *Disk) keepWholeCopies(spares []entry) error {
	var surplus []entry
	for _, spare := range spares {
		err := d.readWhole(spare.hash)
		if errors.Is(err, title.ErrWrongBytes) {
			firstMayPass := MayPass(err)
			spare = d.index.prefer(spare)
			err = d.readWhole(spare.hash)
			if err != nil && firstMayPass { // That is the one to try again.
				first := spare
				spare = d.index.prefer(first)
				d.index.setDamaged(first, true)
			}
		}
		switch {
		case err == nil:
			surplus = append(surplus, spare)
		case errors.Is(err, title.ErrWrongBytes):
			d.index.doubt(spare.pack)
		default:
			return err
		}
	}
	if !d.readOnly {
		d.eraseSurplus(surplus)
	}
	return nil
}

func (d *Disk) readWhole(hash title.Hash) error {
	reader, err := d.Open(context.Background(), hash)
	if err != nil {
		return err
	}
	return reader.Close()
}

// table reads a pack's slots.
func (d *Disk) table(pack uint64) ([]entry, error) {
	file, err := d.openPack(d.path(pack))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readPack(file, info.Size(), pack)
}

// exhausted reports whether an error is the process's own, and says nothing of the disk.
func exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// eraseSurplus may fail, as a damaged pack makes it: the copy that counts is stored all the same.
func (d *Disk) eraseSurplus(surplus []entry) {
	if err := errors.Join(d.erase(surplus)); err != nil {
		slog.Warn("can't erase a copy that has been replaced", "error", err)
	}
}

// erase removes from disk copies that are no longer in the index. It takes nothing else with them. One that stays
// is kept in the backlog, and is an error once its object is deleted, since the next start would bring that back.
func (d *Disk) erase(dead []entry) (replaced, deleted error) {
	d.unerased.add(dead)
	byPack := map[uint64][]entry{}
	for _, e := range dead {
		byPack[e.pack] = append(byPack[e.pack], e)
	}
	for pack, copies := range byPack {
		var err error
		if d.index.needs(pack) {
			err = eraseSlots(d.path(pack), copies)
		} else {
			err = os.Remove(d.path(pack))
		}
		switch {
		case err == nil || errors.Is(err, fs.ErrNotExist):
			d.unerased.remove(copies)
		case slices.ContainsFunc(copies, d.isDeleted):
			deleted = cmp.Or(deleted, err)
		default:
			replaced = cmp.Or(replaced, err)
		}
	}
	return replaced, deleted
}

func (d *Disk) isDeleted(e entry) bool {
	_, _, exists := d.index.find(e.hash)
	return !exists
}

// Put implements Store.
func (d *Disk) Put(ctx context.Context, objects []title.Object) error {
	if err := title.Verify(objects...); err != nil {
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
	d.eraseSurplus(d.index.add(entries))
	return nil
}

// fresh picks the objects that the store lacks, each once.
func (d *Disk) fresh(objects []title.Object) (fresh []title.Object, bytes uint64) {
	picked := make(map[title.Hash]bool, len(objects))
	for _, object := range objects {
		if d.index.size(object.Hash) == Absent && !picked[object.Hash] {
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
func (d *Disk) Open(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	for {
		e, wasDamaged, exists := d.index.find(hash)
		if !exists {
			return nil, d.absent
		}
		reader, err := d.reads.open(ctx, e.location, func(moved *atomic.Bool) (io.ReadSeekCloser, error) { return d.open(e, moved) })
		if err == nil && wasDamaged { // It was a read error that has passed.
			d.index.setDamaged(e, false)
		}
		if !errors.Is(err, title.ErrWrongBytes) {
			return reader, err
		}
		if d.index.setDamaged(e, true) {
			return nil, fmt.Errorf("object %s in %s: %w", hash, d.path(e.pack), err)
		}
	}
}

func (d *Disk) open(e entry, moved *atomic.Bool) (io.ReadSeekCloser, error) {
	file, err := d.openPack(d.path(e.pack))
	if exhausted(err) {
		return nil, err
	} else if err != nil {
		return nil, errors.Join(title.ErrWrongBytes, err)
	}
	if err := checkSlot(file, e); err != nil {
		return nil, errors.Join(title.ErrWrongBytes, err, file.Close())
	}
	return check(io.NewSectionReader(watchedFile{file, moved}, e.offset, int64(e.size)), file, e.hash)
}

// ReadsAgain reports whether a copy that was taken for damaged is whole after all, and then counts it again.
func (d *Disk) ReadsAgain(ctx context.Context, hash title.Hash) bool {
	reader, err := d.Open(ctx, hash)
	return err == nil && reader.Close() == nil
}

// SkippedPacks reports whether some of a pack could not be read at the start. The next start may find objects that List lacks.
func (d *Disk) SkippedPacks() bool { return d.index.doubtsAny() }

// Sizes implements Store.
func (d *Disk) Sizes(_ context.Context, hashes []title.Hash) ([]int64, error) {
	sizes := make([]int64, len(hashes))
	for i, hash := range hashes {
		sizes[i] = d.index.size(hash)
	}
	return sizes, nil
}

// Delete implements Store. It fails for as long as a copy of any deleted object is left, be it of an earlier call's.
func (d *Disk) Delete(_ context.Context, hashes []title.Hash) error {
	_, err := d.erase(append(d.unerased.all(), d.index.remove(hashes)...))
	return err
}

// List implements Store.
func (d *Disk) List(context.Context) iter.Seq2[title.Hash, error] {
	return func(yield func(title.Hash, error) bool) {
		for _, hash := range d.index.hashes() {
			if !yield(hash, nil) {
				return
			}
		}
	}
}
