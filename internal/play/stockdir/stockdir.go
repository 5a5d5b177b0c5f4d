// Package stockdir keeps a tablet's stock in a folder: the list, and a file for each chunk.
//
// A chunk's file is synced before it gets its name, so the names are the whole index. The tablet has no hashes of a title
// until a view has looked it up, so nothing here is trusted until Read has checked it.
package stockdir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/stock"
)

const (
	listFile  = "stock-list"
	suffix    = ".stock"
	chunkFile = "%016x-%d" + suffix
	// A player waits for a read. A write has two syncs, and each part of the listing at a start gets as long.
	readWait, writeWait = 6 * time.Second, 10 * time.Second
	mostCalls           = 8
)

// Dir is safe for concurrent use. No call waits for another's reads or writes, or for a disk that hangs.
type Dir struct {
	// life ends long listings and deletions. Load finds the files that those have left.
	life context.Context //nolint:containedctx // they outlast no tablet, whichever call began them
	path string
	// Deleted, if set, is told of each chunk that is.
	Deleted func(chunk.ID)
	reads   *diskcall.Reader
	writes  *diskcall.Guard
	// unsaved is the list that is followed, while the folder lacks it.
	unsaved []byte
	drops   atomic.Int64

	mu     sync.Mutex
	shelf  *stock.Shelf
	sizes  sizes
	digest title.Hash
	// dropped are the chunks whose files are yet to be deleted.
	dropped []chunk.ID
}

// New gives a stock that is empty until Load. The folder need not exist.
func New(life context.Context, path string, room int64) *Dir {
	d := &Dir{life: life, path: path, reads: diskcall.NewReader(readWait, mostCalls), writes: diskcall.NewGuard(writeWait, mostCalls), sizes: sizes{}}
	d.shelf = stock.NewShelf(new(stock.List), room, d.sizes.of)
	return d
}

// Load takes up what the folder has, as far as it fits. That takes seconds for 2 TB. sweep deletes the rest, which may
// take minutes. Both come before any Follow or Put.
func (d *Dir) Load() (sweep func(), err error) {
	found, err := d.findChunks()
	if err != nil {
		return nil, err
	}
	list, digest := d.readList()
	dropped := d.decide(func() {
		d.sizes = found
		if list != nil {
			d.reshelve(list, digest)
		}
	})
	return func() { d.delete(dropped) }, nil
}

// readList gives nil if the files must wait for a list, and an empty one if there is no room.
func (d *Dir) readList() (list *stock.List, digest title.Hash) {
	var room int64
	d.Inspect(func(s *stock.Shelf) { room = s.Room() })
	if room == 0 {
		return new(stock.List), digest
	}
	encoded, err := diskcall.ReadOptional(filepath.Join(d.path, listFile))
	if err == nil {
		list, err = stock.DecodeList(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the stock is of no use until its list has been fetched again", "error", err)
	}
	return list, title.Sum(encoded)
}

// Name gives that of a chunk's file.
func Name(id chunk.ID) string { return fmt.Sprintf(chunkFile, uint64(id.Track), id.Index) }

func (d *Dir) file(id chunk.ID) string { return filepath.Join(d.path, Name(id)) }

func remove(path string) {
	err := os.Remove(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("can't delete a chunk from the stock", "error", err)
	}
}

// change runs a change of the shelf, and then deletes the files of what that has dropped.
func (d *Dir) change(do func()) { d.delete(d.decide(do)) }

func (d *Dir) decide(do func()) (dropped []chunk.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	do()
	dropped, d.dropped = d.dropped, nil
	return dropped
}

func (d *Dir) delete(dropped []chunk.ID) {
	for _, id := range dropped {
		if d.life.Err() != nil {
			return
		}
		d.writes.Insist(id, func() { remove(d.file(id)) })
		if d.Deleted != nil {
			d.Deleted(id)
		}
	}
}

func (d *Dir) drop(id chunk.ID) {
	d.shelf.Remove(id)
	d.sizes.set(id, 0)
	d.drops.Add(1)
	d.dropped = append(d.dropped, id)
}

// Drops counts the chunks that have been let go, so that a caller can tell whether any has.
func (d *Dir) Drops() int64 { return d.drops.Load() }

// Follow moves to an encoded list, and deletes the chunks that it lacks, unless it has them under a later version. It does so even if the list can't be saved.
// Its calls and those of SaveList must not overlap.
func (d *Dir) Follow(encoded []byte) error {
	list, err := stock.DecodeList(encoded)
	if err != nil {
		return err
	}
	d.unsaved = encoded
	unsaved := d.SaveList() // First, so that the next start ends a long deletion which a power cut has broken off.
	d.inherit(list)
	d.change(func() { d.reshelve(list, title.Sum(encoded)) })
	if unsaved != nil {
		return d.SaveList()
	}
	return nil
}

// inherit gives the files of replaced tracks the names that they have in the next list. They are on no shelf until that is followed.
// Nothing is synced: a file that a power cut leaves under its old name is deleted.
func (d *Dir) inherit(next *stock.List) {
	var earlier *stock.List
	d.Inspect(func(s *stock.Shelf) { earlier = s.List() })
	for former, successor := range next.Successors(earlier) {
		var held []int32
		d.Inspect(func(s *stock.Shelf) { held = slices.Collect(s.Of(former)) })
		for _, index := range held {
			if d.life.Err() != nil {
				return
			}
			d.rename(chunk.ID{Track: former, Index: index}, chunk.ID{Track: successor, Index: index})
		}
	}
}

// rename leaves a chunk that it can't move to be deleted.
func (d *Dir) rename(from, to chunk.ID) {
	var size int64
	d.Inspect(func(*stock.Shelf) { size = d.sizes.of(from) })
	move := func() (string, error) { return d.file(to), os.Rename(d.file(from), d.file(to)) }
	_, err := diskcall.Get(d.writes, to, move, remove)
	if err != nil {
		return
	}
	d.change(func() {
		d.sizes.set(to, size)
		if d.shelf.Has(from) {
			d.drop(from)
		}
	})
}

// SaveList saves the list that is followed, unless the folder has it.
func (d *Dir) SaveList() error {
	encoded := d.unsaved
	if encoded == nil {
		return nil
	}
	err := d.writes.Do(listFile, func() error {
		return errors.Join(durable.MakeDirUnsynced(d.path), durable.WriteFile(filepath.Join(d.path, listFile), encoded, 0o600))
	})
	if err == nil {
		d.unsaved = nil
	}
	return err
}

// reshelve goes by the files, since those that Load has found are on no shelf until there is a list.
func (d *Dir) reshelve(list *stock.List, digest title.Hash) {
	d.digest, d.shelf = digest, stock.NewShelf(list, d.shelf.Room(), d.sizes.of)
	for id := range d.sizes.all() {
		d.shelve(id)
	}
	d.shelf.Stretch()
}

// Resize changes the room. What no longer fits goes once a more useful chunk comes.
func (d *Dir) Resize(room int64) { d.change(func() { d.shelf.Resize(room) }) }

func (d *Dir) shelve(id chunk.ID) {
	if !d.shelf.Has(id) && !d.shelf.Add(id, d.drop) {
		d.drop(id)
	}
}

// Digest names the list that is followed. It is zero if there is none.
func (d *Dir) Digest() title.Hash {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.digest
}

// InUse reports whether there is a list or a chunk.
func (d *Dir) InUse() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.digest != title.Hash{} || len(d.sizes) > 0
}

// Inspect calls look with the shelf, which it must neither keep nor change.
func (d *Dir) Inspect(look func(*stock.Shelf)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	look(d.shelf)
}

// Has reports a chunk that is held.
func (d *Dir) Has(id chunk.ID) (held bool) {
	d.Inspect(func(s *stock.Shelf) { held = s.Has(id) })
	return held
}

// Put stores a chunk, in the place of less useful ones if need be. Calls for one chunk must not overlap, and b must never change.
func (d *Dir) Put(id chunk.ID, b []byte) error {
	if d.Has(id) {
		return nil
	}
	if len(b) == 0 {
		return errors.New("a chunk has no bytes")
	}
	write := func() (string, error) { return d.file(id), durable.WriteFile(d.file(id), b, 0o600) }
	_, err := diskcall.Get(d.writes, id, write, remove)
	if err != nil {
		return err
	}
	d.change(func() {
		d.sizes.set(id, int64(len(b)))
		d.shelve(id)
		d.shelf.Stretch()
	})
	return nil
}

// Read gives a chunk's bytes only if they are those that a manifest names.
func (d *Dir) Read(id chunk.ID, want title.Chunk) ([]byte, error) {
	b, err := d.reads.Read(id, func() ([]byte, error) { return durable.ReadFile(d.file(id), int64(want.Size)) })
	if err == nil {
		err = want.Verify(b)
	}
	if err != nil {
		return nil, err
	}
	return b, nil
}

// Drop deletes a chunk, if it is held.
func (d *Dir) Drop(id chunk.ID) {
	d.change(func() {
		if d.shelf.Has(id) {
			d.drop(id)
		}
	})
}

// DropTrack deletes all that is held of a track.
func (d *Dir) DropTrack(track chunk.TrackID) {
	d.change(func() {
		for _, index := range slices.Collect(d.shelf.Of(track)) {
			d.drop(chunk.ID{Track: track, Index: index})
		}
	})
}

// DropLeast deletes the least useful chunk, and reports false if there is none.
func (d *Dir) DropLeast() (found bool) {
	d.change(func() {
		var id chunk.ID
		id, found = d.shelf.Least()
		if found {
			d.drop(id)
		}
	})
	return found
}
