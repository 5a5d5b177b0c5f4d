package logbook

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/blob"
)

const (
	diskPatience, mostDiskCalls = 10 * time.Second, 16
	// keepFree is what titles leave too, for placements and the metadata.
	keepFree = 128 << 20
)

// A folder has one node's files. They never change, and all calls to the disk are made here, under a guard.
type folder struct {
	dir   string
	guard *diskcall.Guard
	// changing is held to add or remove files, and to compare the folder with files.
	changing sync.Mutex

	mu    sync.Mutex
	files map[string]*file
}

// A file's manifest is nil while it can't be read.
type file struct {
	*manifest
	name string
	// checked is when it was last written or read whole. It is zero for one that has only been found.
	checked time.Time
	// had is what one that can't be read is known to have covered.
	had cover
}

func newFolder(dir string) *folder {
	return &folder{dir: dir, guard: diskcall.NewGuard(diskPatience, mostDiskCalls), files: map[string]*file{}}
}

func call[T any](ctx context.Context, f *folder, name string, do func(path string) (T, error)) (T, error) {
	path := filepath.Join(f.dir, name)
	return diskcall.Follow(ctx, f.guard, path, func(*atomic.Bool) (T, error) { return do(path) }, nil)
}

func (f *folder) all() []*file {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Values(f.files))
}

func (f *folder) named(name string) *file {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.files[name]
}

func (f *folder) set(to *file) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.files[to.name] = to
}

func (f *folder) forget(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.files, name)
}

func entriesOf(files []*file) (entries []Entry) {
	for _, file := range files {
		if file.manifest != nil {
			entries = append(entries, Entry{file.name, file.Cover})
		}
	}
	return entries
}

// chosen gives the files to read, the latest first, and what they cover.
func (f *folder) chosen() ([]*file, cover) {
	files := f.all()
	entries, covered := choose(entriesOf(files))
	isChosen := map[string]bool{}
	for _, e := range entries {
		isChosen[e.Name] = true
	}
	files = slices.DeleteFunc(files, func(file *file) bool { return !isChosen[file.name] })
	slices.SortFunc(files, func(a, b *file) int { return strings.Compare(b.name, a.name) })
	return files, covered
}

// beginning gives the earliest time that any file has or, if it can't be read, may have had. It is false if there is none.
func (f *folder) beginning() (ms int64, exists bool) {
	ms = math.MaxInt64
	for _, file := range f.all() {
		from, _ := file.had.bounds()
		if file.manifest != nil {
			from, _ = file.Cover.bounds()
		} else if file.had == nil { // No file has more than a day.
			from = floorTo(endOf(file.name)-1, windows[len(windows)-1])
		}
		ms, exists = min(ms, from), true
	}
	return ms, exists
}

// scan follows what is on the disk, where an operator may have put files or deleted them.
func (f *folder) scan(ctx context.Context) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	found, err := call(ctx, f, "", os.ReadDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	isThere := map[string]bool{}
	for _, entry := range found {
		name := entry.Name()
		isThere[name] = true
		if torn, isTemporary := strings.CutSuffix(name, ".new"); isTemporary && fileName.MatchString(torn) {
			_ = f.delete(ctx, name) // The next scan tries again.
		}
		if fileName.MatchString(name) && f.named(name) == nil {
			m, _ := call(ctx, f, name, manifestAt) // One that can't be read is checked first.
			f.set(&file{manifest: m, name: name})
		}
	}
	for _, file := range f.all() {
		if !isThere[file.name] {
			f.forget(file.name)
		}
	}
	return nil
}

func manifestAt(path string) (*manifest, error) {
	opened, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	info, err := opened.Stat()
	if err != nil {
		return nil, err
	}
	return readManifest(opened, info.Size())
}

// verified gives the manifest of bytes that match their name.
func verified(name string, data []byte) (*manifest, error) {
	m, err := readManifest(bytes.NewReader(data), int64(len(data)))
	if err == nil && nameOf(data, m.Cover) != name {
		return nil, errDamaged
	}
	return m, err
}

// put returns once a file is synced.
func (f *folder) put(ctx context.Context, name string, data []byte) error {
	m, err := verified(name, data)
	if err != nil {
		return err
	}
	f.changing.Lock()
	defer f.changing.Unlock()
	_, err = call(ctx, f, "", func(dir string) (none struct{}, err error) { // With the folder as its key, no write follows one that hangs.
		err = durable.MakeDir(dir)
		if err == nil {
			err = blob.CheckRoom(dir, uint64(len(data)), keepFree)
		}
		if err == nil {
			err = durable.WriteFile(filepath.Join(dir, name), data, 0o600)
		}
		return none, err
	})
	if err == nil {
		f.set(&file{manifest: m, name: name, checked: time.Now()})
	}
	return err
}

func (f *folder) remove(ctx context.Context, name string) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	f.forget(name)
	return f.delete(ctx, name)
}

func (f *folder) delete(ctx context.Context, name string) error {
	_, err := call(ctx, f, name, func(path string) (struct{}, error) { return struct{}{}, os.RemoveAll(path) })
	return err
}

// read gives a whole file, and notes whether it is sound.
func (f *folder) read(ctx context.Context, of *file) ([]byte, error) {
	data, err := call(ctx, f, of.name, func(path string) ([]byte, error) { return durable.ReadFile(path, maxFileBytes) })
	var m *manifest
	if err == nil {
		m, err = verified(of.name, data)
	}
	f.found(ctx, of, m)
	return data, err
}

// found takes a file's manifest, or nil if it could not be read. That says nothing if ctx has ended, or the file has been replaced.
func (f *folder) found(ctx context.Context, of *file, m *manifest) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() == nil && f.files[of.name] == of {
		had := of.had
		if of.manifest != nil {
			had = of.Cover
		}
		f.files[of.name] = &file{m, of.name, time.Now(), had}
	}
}

// use lends a shard to a function, and takes the file for damaged if anything of it can't be read.
func (f *folder) use(ctx context.Context, of *file, t *table, s *shard, use func(*shardReader)) error {
	reader, err := call(ctx, f, of.name, func(path string) (*shardReader, error) {
		opened, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer opened.Close()
		reader, _ := shardReaders.Get().(*shardReader)
		reader.data = resized(reader.data, int(s.size))
		_, err = opened.ReadAt(reader.data, s.offset)
		return reader, err
	})
	if err == nil {
		defer shardReaders.Put(reader)
		err = reader.open(t, s)
	}
	if err == nil {
		use(reader)
		err = reader.err
	}
	if err != nil {
		f.found(ctx, of, nil)
	}
	return err
}
