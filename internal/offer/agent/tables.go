package agent

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/placement"
)

const (
	// readWait is how long one read of a table may take. The table then counts as damaged, and is fetched again.
	readWait  = 15 * time.Second
	mostReads = 8
	// writeWait is the same for a write, after which the table is kept in memory.
	writeWait = 5 * time.Second
)

// tables keeps track tables as files, each named by its digest, so that a new share on a known
// table costs no download. They are only a cache: never synced, and hashed before they are believed.
type tables struct {
	folder string
	// inMemory opens a table that the disk does not take. A full disk must not stop a switch.
	inMemory TableOpener
	busy     func() bool
	// All writes have one key, so none begins while another hangs.
	reads, writes *diskcall.Guard

	mu   sync.Mutex
	open map[placement.Digest]*placement.TableFile
	// misfit says that the last table could not be unpacked, so the next is to come whole.
	misfit bool
}

// A TableOpener opens a track table as the origin sends it. Find gives the table that a patch builds on, or nil.
type TableOpener func(packed []byte, find func(placement.Digest) *placement.TableFile) (*placement.TableFile, error)

// OpenTable is the TableOpener that keeps a table in memory.
func OpenTable(packed []byte, find func(placement.Digest) *placement.TableFile) (*placement.TableFile, error) {
	var encoded bytes.Buffer
	err := fleetapi.UnpackTable(packed, find, &encoded)
	if err != nil {
		return nil, err
	}
	return placement.OpenTableFile(bytes.NewReader(encoded.Bytes()), int64(encoded.Len()))
}

func (t *tables) path(digest placement.Digest) string {
	return filepath.Join(t.folder, digest.String())
}

// find gives nil for a table that is missing or damaged.
func (t *tables) find(digest placement.Digest) *placement.TableFile {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lookUp(digest)
}

// lookUp is find, for a caller that holds t.mu.
func (t *tables) lookUp(digest placement.Digest) *placement.TableFile {
	if t.open[digest] != nil || t.folder == "" {
		return t.open[digest]
	}
	table, err := (&fileAt{path: t.path(digest), reads: t.reads}).open(t.busy)
	if err != nil || table.Digest() != digest {
		return nil
	}
	t.open[digest] = table
	return table
}

// tableRequest is a Beat's Want and Bases.
type tableRequest struct {
	want  placement.Digest
	bases []placement.Digest
}

// request asks for a table as a patch on one of those that are in use and at hand.
func (t *tables) request(want placement.Digest, inUse []placement.Digest) *tableRequest {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.misfit {
		return &tableRequest{want: want}
	}
	bases := []placement.Digest{{}}
	for _, digest := range inUse {
		if !slices.Contains(bases, digest) && t.lookUp(digest) != nil {
			bases = append(bases, digest)
		}
	}
	return &tableRequest{want, bases}
}

// fileAt opens its path for each read, so that nobody has to know when a table's last reader is done.
type fileAt struct {
	path  string
	reads *diskcall.Guard
	// opening is set while the table is first gone through.
	opening *pause.Background
}

func (f *fileAt) ReadAt(p []byte, off int64) (int, error) {
	if f.opening != nil {
		f.opening.Yield()
	}
	path := f.path
	read, err := diskcall.Get(f.reads, f, func() ([]byte, error) { return readPart(path, off, len(p)) }, nil)
	return copy(p, read), err
}

func readPart(path string, off int64, size int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	part := make([]byte, size)
	n, err := file.ReadAt(part, off)
	return part[:n], err
}

func (f *fileAt) open(busy func() bool) (*placement.TableFile, error) {
	f.opening = &pause.Background{Needed: busy}
	defer func() { f.opening = nil }()
	path := f.path
	info, err := diskcall.Get(f.reads, f, func() (os.FileInfo, error) { return os.Stat(path) }, nil)
	if err != nil {
		return nil, err
	}
	return placement.OpenTableFile(f, info.Size())
}

// A yieldingWriter has whoever writes to it rest now and then.
type yieldingWriter struct {
	io.Writer
	work pause.Background
}

func (w *yieldingWriter) Write(p []byte) (int, error) {
	w.work.Yield()
	return w.Writer.Write(p)
}

// add takes a table as the origin sends it.
func (t *tables) add(packed []byte) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	table, err := t.write(packed)
	if err != nil {
		table, err = t.inMemory(packed, t.lookUp)
	}
	t.misfit = err != nil
	if err == nil {
		t.open[table.Digest()] = table
	}
	return err
}

func (t *tables) write(packed []byte) (*placement.TableFile, error) {
	if t.folder == "" {
		return nil, errors.ErrUnsupported
	}
	file, err := diskcall.Get(t.writes, t, t.create, discard)
	if err != nil {
		return nil, err
	}
	defer t.writes.Insist(t, func() { discard(file) }) // It has another name by then, unless this fails.
	err = fleetapi.UnpackTable(packed, t.lookUp, &yieldingWriter{guardedWriter{file, t}, pause.Background{Needed: t.busy}})
	err = errors.Join(err, t.writes.Do(t, file.Close))
	if err != nil {
		return nil, err
	}
	stored := &fileAt{path: file.Name(), reads: t.reads}
	table, err := stored.open(t.busy)
	if err != nil {
		return nil, err
	}
	stored.path = t.path(table.Digest())
	return table, t.writes.Do(t, func() error { return os.Rename(file.Name(), stored.path) })
}

func (t *tables) create() (*os.File, error) {
	err := durable.MakeDirUnsynced(t.folder)
	if err != nil {
		return nil, err
	}
	return durable.CreateTemp(t.folder, "incoming")
}

func discard(file *os.File) {
	_ = file.Close()
	_ = os.Remove(file.Name())
}

type guardedWriter struct {
	file   *os.File
	tables *tables
}

func (w guardedWriter) Write(p []byte) (int, error) {
	own := slices.Clone(p)
	return diskcall.Get(w.tables.writes, w.tables, func() (int, error) { return w.file.Write(own) }, nil)
}

// doubt has every table hashed again before its next use.
func (t *tables) doubt() {
	t.mu.Lock()
	defer t.mu.Unlock()
	clear(t.open)
}

// keepOnly removes all other tables, and whatever a crash has left.
func (t *tables) keepOnly(digests []placement.Digest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.open, func(digest placement.Digest, _ *placement.TableFile) bool { return !slices.Contains(digests, digest) })
	_ = t.writes.Do(t, func() error { return t.removeOthers(digests) }) // What is left over goes at the next order.
}

func (t *tables) removeOthers(digests []placement.Digest) error {
	files, err := os.ReadDir(t.folder)
	for _, file := range files {
		if !slices.ContainsFunc(digests, func(d placement.Digest) bool { return d.String() == file.Name() }) {
			_ = os.Remove(filepath.Join(t.folder, file.Name()))
		}
	}
	return err
}
