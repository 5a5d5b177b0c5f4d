// Package stockdir keeps a tablet's stock in a folder: the list, and a file for each chunk.
//
// A chunk's file is synced before it gets its name, so the names are the whole index. The tablet has no hashes of a title
// until a view has looked it up, so nothing here is trusted until Read has checked it.
package stockdir

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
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
	// A player waits for a read. A write has two syncs, and the listing at a start gets as long.
	readWait, writeWait = 6 * time.Second, 10 * time.Second
	mostCalls           = 8
)

// Dir is safe for concurrent use. No call waits for another's reads or writes, or for a disk that hangs.
type Dir struct {
	path string
	// Deleted, if set, is told of each chunk that is.
	Deleted func(chunk.ID)
	reads   *diskcall.Reader
	writes  *diskcall.Guard
	// unsaved is the list that is followed, while the folder lacks it.
	unsaved []byte

	mu     sync.Mutex
	shelf  *stock.Shelf
	sizes  map[chunk.ID]int64
	digest title.Hash
	// dropped are the chunks whose files are yet to be deleted.
	dropped []chunk.ID
}

// Open takes up what a folder has, as far as it fits in some room. The folder need not exist.
func Open(path string, room int64) (*Dir, error) {
	d := &Dir{path: path, reads: diskcall.NewReader(readWait, mostCalls), writes: diskcall.NewGuard(writeWait, mostCalls)}
	d.shelf = stock.NewShelf(new(stock.List), room, func(id chunk.ID) int64 { return d.sizes[id] })
	err := d.findChunks()
	if err != nil {
		return nil, err
	}
	if room == 0 {
		d.change(d.shelveFound)
		return d, nil
	}
	encoded, err := diskcall.ReadOptional(filepath.Join(path, listFile))
	if err == nil {
		err = d.follow(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the stock is of no use until its list has been fetched again", "error", err)
	}
	return d, nil
}

func (d *Dir) findChunks() error {
	d.sizes = map[chunk.ID]int64{}
	entries, err := diskcall.Get(d.writes, d.path, func() ([]fs.DirEntry, error) { return os.ReadDir(d.path) }, nil)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		var id chunk.ID
		name := entry.Name()
		_, _ = fmt.Sscanf(name, chunkFile, &id.Track, &id.Index) // The name is compared next.
		info, err := diskcall.Get(d.writes, name, entry.Info, nil)
		switch {
		case errors.Is(err, diskcall.ErrHung):
			return err
		case err == nil && name == Name(id):
			d.sizes[id] = info.Size()
		case strings.Contains(name, suffix): // A power cut has ended its write.
			d.writes.Insist(name, func() { remove(filepath.Join(d.path, name)) })
		}
	}
	return nil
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
func (d *Dir) change(do func()) {
	d.mu.Lock()
	do()
	dropped := d.dropped
	d.dropped = nil
	d.mu.Unlock()
	for _, id := range dropped {
		d.writes.Insist(id, func() { remove(d.file(id)) })
		if d.Deleted != nil {
			d.Deleted(id)
		}
	}
}

func (d *Dir) drop(id chunk.ID) {
	d.shelf.Remove(id)
	delete(d.sizes, id)
	d.dropped = append(d.dropped, id)
}

// Follow moves to an encoded list, and deletes the chunks that it lacks. It does so even if the list can't be saved.
// Its calls and those of SaveList must not overlap.
func (d *Dir) Follow(encoded []byte) error {
	err := d.follow(encoded)
	if err != nil {
		return err
	}
	d.unsaved = encoded
	return d.SaveList()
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

func (d *Dir) follow(encoded []byte) error {
	list, err := stock.DecodeList(encoded)
	if err != nil {
		return err
	}
	d.change(func() {
		d.digest = title.Sum(encoded)
		d.shelf.Follow(list, d.drop)
		d.shelveFound()
	})
	return nil
}

// shelveFound deals with the files that Open has found, which are on no shelf until there is a list.
func (d *Dir) shelveFound() {
	for id := range d.sizes {
		d.shelve(id)
	}
}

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
	write := func() (string, error) { return d.file(id), durable.WriteFile(d.file(id), b, 0o600) }
	_, err := diskcall.Get(d.writes, id, write, remove)
	if err != nil {
		return err
	}
	d.change(func() {
		d.sizes[id] = int64(len(b))
		d.shelve(id)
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
