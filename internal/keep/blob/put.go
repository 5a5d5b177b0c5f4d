package blob

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

// Put implements Store.
func (d *Disk) Put(ctx context.Context, objects []title.Object) error {
	if err := title.Verify(objects...); err != nil {
		return err
	}
	select {
	case <-d.listed: // Only then is it known which pack numbers are free.
	case <-d.open.Done():
		return context.Cause(d.open)
	case <-ctx.Done():
		return ctx.Err()
	}
	objects, done, err := d.writers.enter(ctx, objects)
	if err != nil {
		return err
	}
	defer done()
	lacking, damaged, err := d.lacking(ctx, objects)
	if err != nil || len(lacking) == 0 {
		return err
	}
	table, err := d.gatherer.put(lacking, d.addPack)
	if err != nil {
		return err
	}
	var surplus []entry
	for _, e := range table {
		if len(damaged[e.Hash]) > 0 {
			d.replacements.Add(1)
			surplus = append(surplus, d.inventory.replace(e.Place, damaged[e.Hash])...)
		}
	}
	d.eraseSurplus(surplus)
	return nil
}

// lacking reads the copies that there are, and picks the objects that have no whole one. It also gives their damaged copies.
func (d *Disk) lacking(ctx context.Context, objects []title.Object) (lacking []title.Object, damaged map[title.Hash][]entry, err error) {
	hashes := make([]title.Hash, len(objects))
	for i, object := range objects {
		hashes[i] = object.Hash
	}
	damaged = map[title.Hash][]entry{}
	for i := 0; i < len(objects); i++ {
		skipped, places, err := d.survey.Load().index.FindFirst(hashes[i:])
		if err != nil {
			return nil, nil, err
		}
		lacking = append(lacking, objects[i:i+skipped]...)
		i += skipped
		isWhole := false
		for _, at := range places {
			e := hinted(hashes[i], at)
			if !isWhole && d.inventory.count(e) == 1 {
				isWhole, err = d.readsWhole(ctx, e)
			}
			if err != nil {
				return nil, nil, err
			}
			d.unconfirmed.remove([]entry{e}) // It is wanted again.
			if d.inventory.isDamaged(at) {
				own, _ := d.readRun(ctx, at, hashes[i:i+1]) // A slot that can't be read may be another object's.
				damaged[e.Hash] = append(damaged[e.Hash], own...)
			}
		}
		if len(places) > 0 && !isWhole {
			lacking = append(lacking, objects[i])
		}
	}
	return lacking, damaged, nil
}

func (d *Disk) addPack(objects []title.Object) ([]entry, error) {
	write := func(moved *atomic.Bool) ([]entry, error) { return d.write(objects, moved) }
	table, err := diskcall.Follow(context.Background(), d.writes, &objects, write, d.removeLatePack) // Each has a new file, and so its own key.
	if err != nil {
		return nil, err
	}
	d.inventory.add(table, time.Now())
	return table, d.addHints(table)
}

// removeLatePack undoes a write that was given up. Nothing counts its copies, so no purge would find them.
func (d *Disk) removeLatePack(table []entry) {
	_ = os.Remove(d.path(table[0].Pack)) // Failing that, the next start takes it in.
}

// write makes a pack that survives a power cut.
func (d *Disk) write(objects []title.Object, moved *atomic.Bool) ([]entry, error) {
	if err := CheckRoom(d.dir, bytesOf(objects), d.keepFree); err != nil {
		return nil, err
	}
	pack := d.lastPack.Add(1)
	partial := d.path(pack) + partialSuffix
	table, err := writePack(partial, pack, objects, moved)
	if err == nil {
		pack, err = d.renameToFree(partial, pack)
	}
	for i := range table {
		table[i].Pack = pack
	}
	if err == nil {
		err = d.syncDir(d.dir)
	}
	if err != nil {
		_ = os.Remove(partial) // Failing that, the next start removes it.
	}
	return table, err
}

// renameToFree gives a new pack its number, or a later one if a file has that: one may have been put back since the start.
func (d *Disk) renameToFree(partial string, pack uint64) (uint64, error) {
	for ; ; pack = d.lastPack.Add(1) {
		_, err := os.Lstat(d.path(pack))
		if errors.Is(err, fs.ErrNotExist) {
			return pack, os.Rename(partial, d.path(pack))
		}
		if err != nil {
			return 0, err
		}
	}
}

// CheckRoom returns nil if a folder can take some bytes, and leave keepFree on its file system.
func CheckRoom(dir string, bytes, keepFree uint64) error {
	free, err := durable.FreeBytes(dir)
	if err != nil {
		return err
	}
	if free < bytes+keepFree {
		return fmt.Errorf("the disk of %s is full (%d MB are free, and %d MB must stay so): %w", dir, free/1e6, keepFree/1e6, syscall.ENOSPC)
	}
	return nil
}

// writers has the calls of Put that share an object take turns, so that they make one copy.
type writers struct {
	mu sync.Mutex
	// ends has, for each object that is being put, a channel that is closed when that call ends.
	ends map[title.Hash]chan struct{}
}

// enter waits for the turn of some objects, and gives each once.
func (w *writers) enter(ctx context.Context, objects []title.Object) (distinct []title.Object, done func(), err error) {
	w.mu.Lock()
	for {
		busy := slices.IndexFunc(objects, func(object title.Object) bool { return w.ends[object.Hash] != nil })
		if busy < 0 {
			break
		}
		other := w.ends[objects[busy].Hash]
		w.mu.Unlock()
		select {
		case <-other:
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
		w.mu.Lock()
	}
	defer w.mu.Unlock()
	if w.ends == nil {
		w.ends = map[title.Hash]chan struct{}{}
	}
	end := make(chan struct{})
	for _, object := range objects {
		if w.ends[object.Hash] == nil {
			w.ends[object.Hash] = end
			distinct = append(distinct, object)
		}
	}
	return distinct, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, object := range distinct {
			delete(w.ends, object.Hash)
		}
		close(end)
	}, nil
}
