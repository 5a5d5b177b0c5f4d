// Package index says where in a store's packs to look for an object. Its answers are only hints: the caller reads
// the slot that a hint names. So nothing here is synced, and an index that is behind, damaged or lost costs only time.
package index

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/title"
)

// There are two kinds of keys:
//
//	'h', the first 8 bytes of a hash, pack and slot as varints    a hint, with no value
//	'p', pack (8)                                                 the fingerprint of a table that has all its hints
const (
	hintKind  = 'h'
	packKind  = 'p'
	stemBytes = 1 + 8
)

const (
	// cacheBytes holds the Bloom filters of 100 million objects, so that asking for a new one reads nothing.
	cacheBytes = 192 << 20
	// bufferBytes is traded between the work of merging, and the 500,000 hints that a start after a crash finds again.
	bufferBytes = 32 << 20
	// neverStall keeps a writer from waiting for a disk that is full. The index fails instead.
	neverStall = 1000
)

const (
	// findWait is how long a search waits for the disk. Giving up fails only that search, since a new survey would
	// add to the work of a disk that may only be busy.
	findWait = 10 * time.Second
	// lasting is how long any call may hang before the index fails.
	lasting   = time.Minute
	mostCalls = 64
	// releaseWait is how long a failed start waits for Pebble to unlock the folder, so that an index can be made anew there.
	releaseWait = 2 * time.Second
)

var errClosed = errors.New("the index is closed")

// Place is a slot of a pack.
type Place struct {
	Pack uint64
	Slot uint32
}

// Hint says that an object was in a place.
type Hint struct {
	Hash title.Hash
	Place
}

// Index is safe for concurrent use. After its first failure, every call fails.
type Index struct {
	inMemory bool
	working  context.Context
	fail     context.CancelCauseFunc
	// life ends when Close has saved what it can.
	life context.Context
	end  context.CancelFunc
	// open is held for reading by each call, since Pebble must not be used once it is closed.
	open sync.RWMutex
	db   *pebble.DB
	// finds waits for findWait, and changes for as long as lasting.
	finds, changes *diskcall.Guard

	sieve   sieve
	filling sync.WaitGroup
}

// Open opens or creates the index in a folder. With none, it is in memory.
func Open(dir string) (*Index, error) {
	if dir == "" {
		return openOn(vfs.NewMem(), dir)
	}
	return openOn(vfs.Default, dir)
}

func openOn(fs vfs.FS, dir string) (*Index, error) {
	x := &Index{inMemory: dir == "", finds: diskcall.NewGuard(findWait, mostCalls), changes: diskcall.NewGuard(lasting, mostCalls)}
	x.working, x.fail = context.WithCancelCause(context.Background())
	x.life, x.end = context.WithCancel(context.Background())
	options := &pebble.Options{
		FS: haltingFS{lenientFS{fs}, x.Err}, Comparer: byStem(), FormatMajorVersion: pebble.FormatColumnarBlocks, DisableWAL: true,
		CacheSize: cacheBytes, MemTableSize: bufferBytes, MemTableStopWritesThreshold: neverStall, L0StopWritesThreshold: neverStall,
		Logger: failures(x.fail), EventListener: &pebble.EventListener{BackgroundError: x.failInBackground},
	}
	options.EventListener.DataCorruption = func(found pebble.DataCorruptionInfo) { x.fail(found.Details) }
	options.Levels[0] = pebble.LevelOptions{
		FilterPolicy: bloom.FilterPolicy(10), Compression: func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = 4 << 20 // A merge then needs little free space.
	}
	return x, x.start(dir, options)
}

func byStem() *pebble.Comparer {
	comparer := *pebble.DefaultComparer
	comparer.Name, comparer.Split = "roadside.1", func(key []byte) int { return min(len(key), stemBytes) }
	return &comparer
}

// start gives up at the first failure. Pebble would wait for ever for a write that finds the disk full.
func (x *Index) start(dir string, options *pebble.Options) error {
	opened := make(chan *pebble.DB)
	released := make(chan struct{})
	go func() {
		defer close(released)
		open := func() (*pebble.DB, error) { return openChecked(dir, options) }
		db, err := diskcall.Get(x.changes, x, open, func(late *pebble.DB) { _ = late.Close() })
		if err != nil {
			x.fail(err)
			return
		}
		select {
		case opened <- db:
		case <-x.Failed():
			_ = db.Close() // Nothing was entered.
		}
	}()
	select {
	case x.db = <-opened:
		return nil
	case <-x.Failed():
	}
	select {
	case <-released:
	case <-time.After(releaseWait):
	}
	return x.Err()
}

// failInBackground also slows down Pebble, which would try again at once. Pebble holds its lock meanwhile, which Close needs.
func (x *Index) failInBackground(err error) {
	x.fail(err)
	pause.For(x.life, 100*time.Millisecond)
}

// failures is a log for Pebble that fails the index, where Pebble's own would end the process.
type failures func(error)

func (failures) Infof(string, ...any)                {}
func (failures) Errorf(string, ...any)               {}
func (f failures) Fatalf(format string, args ...any) { f(fmt.Errorf(format, args...)) }

// IsDamage reports whether a failure would come again from the same files.
func IsDamage(err error) bool { return pebble.IsCorruptionError(err) }

// Failed is closed at the first failure.
func (x *Index) Failed() <-chan struct{} { return x.working.Done() }

// Err gives that failure, or nil.
func (x *Index) Err() error { return context.Cause(x.working) }

// Close saves what it can. It waits for a disk that hangs, since the folder is locked until then.
func (x *Index) Close() {
	if !x.inMemory {
		_ = x.use(x.flush) // What is not saved is found again.
	}
	x.fail(errClosed)
	x.end()
	x.open.Lock()
	defer x.open.Unlock()
	if x.db != nil {
		_ = x.db.Close()
		x.db = nil
	}
}

func (x *Index) flush() error {
	flushed, err := x.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-x.Failed():
	}
	return nil
}

func (x *Index) use(call func() error) error {
	if x.working.Err() != nil { // Close may be waiting for the lock, behind a call that hangs.
		return x.Err()
	}
	x.open.RLock()
	defer x.open.RUnlock()
	if x.working.Err() != nil {
		return x.Err()
	}
	err := call()
	if err != nil {
		x.fail(err)
	}
	return err
}

func stemOf(hash title.Hash) []byte {
	return append(append(make([]byte, 0, 24), hintKind), hash[:stemBytes-1]...)
}

func (h Hint) key() []byte {
	return binary.AppendUvarint(binary.AppendUvarint(stemOf(h.Hash), h.Pack), uint64(h.Slot))
}

func placeIn(key []byte) Place {
	pack, width := binary.Uvarint(key[stemBytes:])
	slot, _ := binary.Uvarint(key[stemBytes+width:])
	return Place{Pack: pack, Slot: uint32(slot)}
}

func packKey(pack uint64) []byte { return binary.BigEndian.AppendUint64([]byte{packKind}, pack) }

func newestFirst(a, b Place) int { return cmp.Compare(b.Pack, a.Pack) }

// Find gives the places that may have an object, newest first.
func (x *Index) Find(hash title.Hash) (places []Place, err error) {
	_, places, err = x.FindFirst([]title.Hash{hash})
	return places, err
}

// FindFirst is Find for the first of some objects that has any place. It also counts those before it.
// A search that has failed with diskcall.ErrHung may still read the hashes.
func (x *Index) FindFirst(hashes []title.Hash) (skipped int, places []Place, err error) {
	if len(hashes) == 0 {
		return 0, nil, x.Err()
	}
	type answer struct {
		skipped int
		places  []Place
	}
	found, err := diskcall.Get(x.finds, hashes[0], func() (a answer, err error) {
		watch := time.AfterFunc(lasting, func() { x.fail(diskcall.ErrHung) })
		defer watch.Stop()
		a.skipped, a.places, err = x.search(hashes)
		return a, err
	}, nil)
	return found.skipped, found.places, err
}

func (x *Index) search(hashes []title.Hash) (skipped int, places []Place, err error) {
	filter := x.sieve.filter()
	err = x.use(func() error {
		keys, err := x.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		if err != nil {
			return err
		}
		for ; skipped < len(hashes); skipped++ {
			if !filter.mayHave(hashes[skipped]) {
				continue
			}
			for found := keys.SeekPrefixGE(stemOf(hashes[skipped])); found; found = keys.Next() {
				places = append(places, placeIn(keys.Key()))
			}
			if len(places) > 0 || keys.Error() != nil {
				break
			}
		}
		return keys.Close()
	})
	slices.SortFunc(places, newestFirst)
	return skipped, places, err
}

// Add enters all the hints of a pack, unless it has those of a table with that fingerprint.
func (x *Index) Add(pack, fingerprint uint64, hints func() []Hint) error {
	value := binary.BigEndian.AppendUint64(nil, fingerprint)
	var added []Hint
	err := x.write(func(batch *pebble.Batch) error {
		saved, reading, err := x.db.Get(packKey(pack))
		if err == nil {
			defer reading.Close()
		} else if !errors.Is(err, pebble.ErrNotFound) {
			return err
		}
		if bytes.Equal(saved, value) {
			return nil
		}
		added = hints()
		for _, hint := range added {
			_ = batch.Set(hint.key(), nil, nil) // Only an indexed batch can fail.
		}
		return batch.Set(packKey(pack), value, nil)
	})
	if err != nil {
		return err
	}
	x.sieve.add(added)
	x.grow(len(added))
	return nil
}

// ReadFingerprints reads what Add would, which Open does not. The index fails if that does, or hangs for long.
func (x *Index) ReadFingerprints() error {
	keepAll := func([]byte) bool { return true }
	err := x.changes.Do(x, func() error { return x.filter(context.Background(), packKind, keepAll) })
	if err != nil {
		x.fail(err)
	}
	return err
}

// Remove takes hints out. Their packs then have no fingerprint.
func (x *Index) Remove(hints []Hint) error {
	x.grow(-len(hints))
	return x.write(func(batch *pebble.Batch) error {
		for i, hint := range hints {
			if i == 0 || hints[i-1].Pack != hint.Pack {
				_ = batch.Delete(packKey(hint.Pack), nil)
			}
			_ = batch.Delete(hint.key(), nil)
		}
		return nil
	})
}

// write fails the index if it gives up, since a hint may then be missing.
func (x *Index) write(fill func(*pebble.Batch) error) error {
	err := x.changes.Do(x, func() error { return x.commit(fill) })
	if err != nil {
		x.fail(err)
	}
	return err
}

func (x *Index) commit(fill func(*pebble.Batch) error) error {
	return x.use(func() error {
		batch := x.db.NewBatch()
		defer batch.Close()
		err := fill(batch)
		if err != nil {
			return err
		}
		return batch.Commit(pebble.NoSync)
	})
}

// Truth is what a store really has.
type Truth interface {
	HasPack(pack uint64) bool
	Has(Place) bool
}

// Tidy reads the whole index, and removes what the store doesn't have. It gives each set of places that may have
// copies of one object, newest first.
func (x *Index) Tidy(ctx context.Context, store Truth) (twins [][]Place, err error) {
	// Fingerprints go first, so that none outlasts its hints.
	err = x.filter(ctx, packKind, func(key []byte) bool { return store.HasPack(binary.BigEndian.Uint64(key[1:])) })
	if err != nil {
		return nil, err
	}
	var stem [stemBytes]byte
	var alike []Place
	kept := 0
	endSet := func() {
		if len(alike) > 1 {
			twins = append(twins, slices.SortedFunc(slices.Values(alike), newestFirst))
		}
		alike = alike[:0]
	}
	err = x.filter(ctx, hintKind, func(key []byte) bool {
		if !store.Has(placeIn(key)) {
			return false
		}
		if stem != [stemBytes]byte(key) {
			endSet()
		}
		stem, alike = [stemBytes]byte(key), append(alike, placeIn(key))
		kept++
		return true
	})
	endSet()
	x.grow(kept - x.sieve.size())
	return twins, err
}

func (x *Index) filter(ctx context.Context, kind byte, keep func(key []byte) bool) error {
	err := x.use(func() error {
		keys, err := x.db.NewIter(&pebble.IterOptions{LowerBound: []byte{kind}, UpperBound: []byte{kind + 1}})
		if err != nil {
			return err
		}
		for found := keys.First(); found && err == nil && ctx.Err() == nil; found = keys.Next() {
			if !keep(keys.Key()) {
				err = x.db.Delete(keys.Key(), pebble.NoSync)
			}
		}
		return errors.Join(err, keys.Close())
	})
	return cmp.Or(err, ctx.Err())
}
