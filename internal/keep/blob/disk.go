package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	packSuffix    = ".pack"
	partialSuffix = ".partial"
	// wholeTable stands for all of a pack's slots among the reads that have hung.
	wholeTable = math.MaxUint32
)

// Disk is a Store in a folder. Each Put writes one pack, so it costs two syncs however many objects it has.
//
// The packs are the only truth. An index says where to look, but a copy is counted, held or erased only on the word
// of its own slot. It is whole only if a start with no index would find it and give its bytes. So each read checks
// the slot too, and every failure of the disk is damage.
type Disk struct {
	dir      string
	keepFree uint64
	readOnly bool
	// mayStandIn lets an index in memory serve while the saved one is slow to open.
	mayStandIn bool
	openPack   func(path string) (packFile, error)
	syncDir    func(path string) error

	// open ends with Close, or with a survey that can't go on.
	open     context.Context
	shut     context.CancelCauseFunc
	surveyor sync.WaitGroup
	survey   atomic.Pointer[survey]
	// listed is closed once lastPack is set.
	listed   chan struct{}
	lastPack atomic.Uint64

	inventory *inventory
	skipped   skipped
	// replacements rises before a copy is given up for another.
	replacements atomic.Int64
	// unerased has the copies that have left the inventory, and unconfirmed the hints whose slots Delete could not read.
	unerased, unconfirmed backlog
	reads, writes         *diskcall.Guard
	writers               writers
	gatherer              gatherer
}

// packFile is a pack that is open for reading.
type packFile interface {
	io.ReaderAt
	io.Closer
	Stat() (fs.FileInfo, error)
}

func openFile(path string) (packFile, error) { return os.Open(path) }

// OpenIndexed opens or creates a store whose index is saved in another folder. It returns at once, and reads the packs'
// tables in the background: see Surveyed. Put refuses to leave less than keepFree bytes on the file system. Only one
// Disk may use a folder at a time.
func OpenIndexed(dir, indexDir string, keepFree uint64) (*Disk, error) {
	return openWritable(&Disk{dir: dir, keepFree: keepFree, mayStandIn: true}, indexDir, writeWait)
}

// OpenPatient opens a store that only its writer waits for, such as a backup's, and so lets a slow write finish.
// With no indexDir it returns as OpenDisk does.
func OpenPatient(dir, indexDir string) (*Disk, error) {
	d, err := openWritable(&Disk{dir: dir}, indexDir, patientWait)
	if indexDir == "" {
		return surveyed(d, err)
	}
	return d, err
}

func openWritable(d *Disk, indexDir string, wait time.Duration) (*Disk, error) {
	if err := durable.MakeDir(d.dir); err != nil {
		return nil, err
	}
	// A killed process may have left names that are visible, but not yet durable.
	if err := durable.SyncDir(d.dir); err != nil {
		return nil, err
	}
	d.openPack = openFile
	return d, d.start(indexDir, wait)
}

// OpenDisk is OpenIndexed with an index in memory. It returns once that is complete.
func OpenDisk(dir string, keepFree uint64) (*Disk, error) {
	return surveyed(OpenIndexed(dir, "", keepFree))
}

// ReadDisk is OpenDisk for a caller that only reads, and changes nothing. A folder that is absent is empty.
func ReadDisk(dir string) (*Disk, error) {
	d := &Disk{dir: dir, readOnly: true, openPack: openFile}
	return surveyed(d, d.start("", writeWait))
}

func surveyed(d *Disk, err error) (*Disk, error) {
	if err != nil {
		return nil, err
	}
	err = d.Surveyed(context.Background())
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Disk) start(indexDir string, wait time.Duration) error {
	d.inventory, d.listed = newInventory(), make(chan struct{})
	d.reads, d.writes = newReads(), diskcall.NewGuard(wait, mostWrites)
	d.syncDir = durable.SyncDir
	late, err := d.beginFirstSurvey(indexDir)
	if err != nil {
		return err
	}
	d.open, d.shut = context.WithCancelCause(context.Background())
	d.surveyor.Go(func() { d.shut(d.keepSurveyed(d.open, late, indexDir)) })
	return nil
}

// Close saves the index. Without it, the next start finds the newest objects a little later. It waits for writes
// that hang, since those go on to remove packs that the next start would count.
func (d *Disk) Close() error {
	d.shut(fs.ErrClosed)
	d.surveyor.Wait()
	d.writes.Wait()
	d.survey.Load().index.Close()
	return nil
}

func (d *Disk) path(pack uint64) string { return filepath.Join(d.dir, packName(pack)) }

func packName(pack uint64) string { return fmt.Sprintf("%012x%s", pack, packSuffix) }

func packNamed(name string) (pack uint64, isPack bool) {
	number, isPack := strings.CutSuffix(name, packSuffix)
	pack, err := strconv.ParseUint(number, 16, 64)
	return pack, isPack && err == nil
}

func (d *Disk) openSized(pack uint64) (packFile, int64, error) {
	file, err := d.openPack(d.path(pack))
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// table reads a pack's slots. It gives up if they hang.
func (d *Disk) table(pack uint64) ([]entry, error) {
	read := func(moved *atomic.Bool) ([]entry, error) { return d.readTable(pack, moved) }
	table, err := readCopy(context.Background(), d, location{Pack: pack, Slot: wholeTable}, read, nil)
	if errors.Is(err, diskcall.ErrHung) {
		return nil, fmt.Errorf("%s: %w", d.path(pack), err)
	}
	return table, err
}

func (d *Disk) readTable(pack uint64, moved *atomic.Bool) ([]entry, error) {
	file, size, err := d.openSized(pack)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readPack(watchedFile{file, moved}, size, pack)
}

// untried reports whether an error says nothing of the pack that was to be read.
func untried(err error) bool {
	return exhausted(err) || errors.Is(err, diskcall.ErrShut)
}

// exhausted reports whether an error is the process's own, and says nothing of the disk.
func exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// SkippedPacks reports whether some of a pack could not be read at the start. The next start may find objects that List lacks.
func (d *Disk) SkippedPacks() bool { return d.inventory.doubtsAny() }

// List implements Store. It reads the packs' tables, and ends in an error if one can't be read for now.
func (d *Disk) List(ctx context.Context) iter.Seq2[title.Hash, error] {
	return HashesIn(d.Pages(ctx, ""))
}

// Pages implements Store. A page is a pack, and they come in the order of writing.
func (d *Disk) Pages(ctx context.Context, after string) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		err := d.Surveyed(ctx)
		if err != nil {
			yield(Page{}, err)
			return
		}
		first := uint64(0)
		if last, isPack := packNamed(after); isPack {
			first = last + 1
		}
		for _, pack := range slices.Sorted(slices.Values(d.inventory.packsFrom(first))) {
			if !yield(d.pageOf(pack), nil) {
				return
			}
		}
	}
}

func (d *Disk) pageOf(pack uint64) Page {
	table, err := d.table(pack)
	page := Page{End: packName(pack)}
	if MayPass(err) {
		page.Unread = err
	}
	table = slices.DeleteFunc(table, func(e entry) bool { return !d.inventory.Has(e.Place) })
	for _, e := range table {
		page.Hashes = append(page.Hashes, e.Hash)
	}
	page.OpenCopy = func(ctx context.Context, i int) (io.ReadSeekCloser, error) { return d.openCopy(ctx, table[i]) }
	return page
}
