package origin

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// committedName is the file with the versions that the node has seen committed.
	committedName = "committed"
	// notesName is the folder with those that it has seen since that file was written.
	notesName = "committed.new"
	// committedWait is how long a disk that hangs holds up the mirror, once.
	committedWait = time.Second
)

// committedFiles keep the versions that a node has seen apart from etcd's files, which a rejoin replaces.
type committedFiles struct {
	path, notesDir string
	// calls guards the mirror's notes, and side the maintainer's work.
	calls *diskcall.Guard
	side  sideFiles
	// writing keeps a note from being listed before it is whole.
	writing     sync.Mutex
	hasNotesDir bool
}

func newCommittedFiles(dir string, side sideFiles) *committedFiles {
	return &committedFiles{
		path: filepath.Join(dir, committedName), notesDir: filepath.Join(dir, notesName),
		calls: diskcall.NewGuard(committedWait, 1), side: side,
	}
}

// note writes down some versions before the node tells anybody of them. It waits for the sync, though look-ups wait for
// the mirror. If it fails, the next save has them.
func (f *committedFiles) note(versions catalogue.Committed) {
	_ = f.calls.Do(f.notesDir, func() error {
		f.writing.Lock()
		defer f.writing.Unlock()
		data, err := f.encodeIfRoom(versions)
		if err != nil {
			return err
		}
		if !f.hasNotesDir {
			err = durable.MakeDir(f.notesDir)
		}
		if err == nil {
			err = durable.WriteFile(filepath.Join(f.notesDir, rand.Text()), data, 0o600)
		}
		f.hasNotesDir = err == nil
		return err
	})
}

// notes gives them by their paths, unless one hangs.
func (f *committedFiles) notes() (map[string]catalogue.Committed, error) {
	return diskcall.Follow(context.Background(), f.side.Guard, f.notesDir, func(moved *atomic.Bool) (map[string]catalogue.Committed, error) {
		notes := map[string]catalogue.Committed{}
		for _, path := range f.listNotes() {
			moved.Store(true)
			notes[path], _ = readCommitted(path)
		}
		return notes, nil
	}, nil)
}

func (f *committedFiles) listNotes() (paths []string) {
	f.writing.Lock()
	defer f.writing.Unlock()
	files, _ := os.ReadDir(f.notesDir) // There may never have been one.
	for _, file := range files {
		paths = append(paths, filepath.Join(f.notesDir, file.Name()))
	}
	return paths
}

// removeNotes may leave some, which are only read again.
func (f *committedFiles) removeNotes(paths []string) {
	_ = f.side.Do(f.notesDir, func() error {
		for _, path := range paths {
			_ = os.Remove(path)
		}
		return nil
	})
}

// save replaces the file.
func (f *committedFiles) save(versions catalogue.Committed) error {
	return f.side.Do(f.path, func() error {
		data, err := f.encodeIfRoom(versions)
		if err != nil {
			return err
		}
		return durable.WriteFileVia(f.path+".saving", f.path, data, 0o600)
	})
}

func (f *committedFiles) encodeIfRoom(versions catalogue.Committed) ([]byte, error) {
	encoded, err := wire.CBOR.Marshal(versions)
	if err != nil {
		return nil, err
	}
	sum := title.Sum(encoded)
	return append(sum[:], encoded...), blob.CheckRoom(filepath.Dir(f.path), uint64(len(encoded)), keepFree/2)
}

// readCommitted gives none from a file that is absent or damaged.
func readCommitted(path string) (versions catalogue.Committed, isSound bool) {
	data, _ := os.ReadFile(path)
	sum, encoded := data[:min(sha256.Size, len(data))], data[min(sha256.Size, len(data)):]
	want := title.Sum(encoded)
	isSound = bytes.Equal(sum, want[:]) && wire.CBOR.Unmarshal(encoded, &versions) == nil
	return versions, isSound
}
