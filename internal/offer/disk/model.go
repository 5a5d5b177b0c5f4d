package disk

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"

	"velmora.example/roadside.git/internal/base/pause"
)

// ErrInjected is what a call on a Model returns when it was told to fail.
var ErrInjected = errors.New("injected disk failure")

// sector is the unit in which a Model keeps or loses an unsynced write.
const sector = 512

// Model is a file system in memory that knows what has been synced. The zero value is an empty
// disk without a size limit.
type Model struct {
	mu    pause.Lock
	files map[string]*modelFile
	// earlier has the names as they were before each Rename that is not synced.
	earlier  []map[string]*modelFile
	calls    int
	failFrom int
	failTo   int
	capacity int64
	badRead  func(name string, off int64, n int) bool
	readOnly bool
}

type write struct {
	off  int64
	data []byte
}

type modelFile struct {
	model    *Model
	name     string
	named    bool // the folder was synced after the file was created
	seen     []byte
	synced   []byte
	unsynced []write
}

// Calls counts the writes and syncs so far.
func (m *Model) Calls() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.calls
}

// Fail makes count writes and syncs fail, beginning with the n-th from now (the next is 1).
func (m *Model) Fail(n, count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failFrom, m.failTo = m.calls+n, m.calls+n+count
}

// FailReads makes the reads that bad picks fail, until the next call. With nil, none do.
func (m *Model) FailReads(bad func(name string, off int64, n int) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.badRead = bad
}

// SetReadOnly says whether writes fail as on a file system that is mounted read-only.
func (m *Model) SetReadOnly(readOnly bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.readOnly = readOnly
}

// Limit makes the disk full once its files have grown by the given number of bytes.
func (m *Model) Limit(free int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = m.used() + free
}

// Crash returns the disk as a power cut now might leave it. With a nil rng every unsynced write
// is lost. Otherwise a random part of their sectors is kept.
func (m *Model) Crash(rng *rand.Rand) *Model {
	m.mu.Lock()
	defer m.mu.Unlock()
	lucky := func(chance float64) bool { return rng != nil && rng.Float64() < chance }
	after := &Model{files: map[string]*modelFile{}}
	files := m.files
	lost := slices.IndexFunc(m.earlier, func(map[string]*modelFile) bool { return !lucky(0.5) })
	if lost >= 0 {
		files = m.earlier[lost]
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		f := files[name]
		if !f.named && !lucky(0.5) {
			continue
		}
		data := slices.Clone(f.synced)
		for _, w := range f.unsynced {
			whole := lucky(0.5)
			for rest, off := w.data, w.off; len(rest) > 0; {
				n := min(len(rest), int(sector-off%sector))
				if whole || lucky(0.5) {
					data = overlay(data, write{off, rest[:n]})
				}
				rest, off = rest[n:], off+int64(n)
			}
		}
		after.files[name] = &modelFile{model: after, name: name, named: true, seen: data, synced: slices.Clone(data)}
	}
	return after
}

// Open implements FS.
func (m *Model) Open(name string) (File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.files == nil {
		m.files = map[string]*modelFile{}
	}
	if m.files[name] == nil {
		m.files[name] = &modelFile{model: m, name: name}
	}
	return m.files[name], nil
}

// Rename implements FS.
func (m *Model) Rename(from, to string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := m.files[from]
	switch {
	case m.fails():
		return ErrInjected
	case f == nil:
		return fs.ErrNotExist
	}
	m.earlier = append(m.earlier, maps.Clone(m.files))
	delete(m.files, from)
	m.files[to], f.name = f, to
	return nil
}

// Sync implements FS.
func (m *Model) Sync() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.fails() {
		return ErrInjected
	}
	for _, f := range m.files {
		f.named = true
	}
	m.earlier = nil
	return nil
}

func (m *Model) fails() bool {
	m.calls++
	return m.failFrom <= m.calls && m.calls < m.failTo
}

func (m *Model) used() (n int64) {
	for _, f := range m.files {
		n += int64(len(f.seen))
	}
	return n
}

func overlay(data []byte, w write) []byte {
	if grow := int(w.off) + len(w.data) - len(data); grow > 0 {
		data = append(data, make([]byte, grow)...)
	}
	copy(data[w.off:], w.data)
	return data
}

func (f *modelFile) ReadAt(p []byte, off int64) (int, error) {
	f.model.mu.Lock()
	defer f.model.mu.Unlock()
	if f.model.badRead != nil && f.model.badRead(f.name, off, len(p)) {
		return 0, syscall.EIO
	}
	return readFrom(f.seen, p, off)
}

func (f *modelFile) WriteAt(p []byte, off int64) (int, error) {
	m := f.model
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.fails() {
		return 0, ErrInjected
	}
	if m.readOnly {
		return 0, syscall.EROFS
	}
	if grow := off + int64(len(p)-len(f.seen)); grow > 0 && m.capacity > 0 && m.used()+grow > m.capacity {
		return 0, syscall.ENOSPC
	}
	w := write{off, slices.Clone(p)}
	f.seen = overlay(f.seen, w)
	f.unsynced = append(f.unsynced, w)
	return len(p), nil
}

// Sync forgets the unsynced writes when it fails, as Linux does: they can still be read, but no
// later sync makes them durable.
func (f *modelFile) Sync() error {
	f.model.mu.Lock()
	defer f.model.mu.Unlock()
	writes := f.unsynced
	f.unsynced = nil
	if f.model.fails() {
		return ErrInjected
	}
	for _, w := range writes {
		f.synced = overlay(f.synced, w)
	}
	return nil
}

// Uncache has nothing to do, since FailReads goes before any cache.
func (f *modelFile) Uncache() {}

func (f *modelFile) ReadAhead(int64, int64) {}

func (f *modelFile) Size() (int64, error) {
	f.model.mu.Lock()
	defer f.model.mu.Unlock()
	return int64(len(f.seen)), nil
}

func (f *modelFile) Close() error { return nil }
