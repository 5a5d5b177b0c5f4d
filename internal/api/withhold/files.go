package withhold

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/model/withheld"
)

// FileName is that of the list in a daemon's folder.
const FileName = "withheld"

const (
	// diskWait is how long a disk may put off a purge or a revocation, and lastWait a stop.
	diskWait, lastWait = time.Second, 10 * time.Second
	// spareAfter is how long a write may take before the spare copy stands in for it.
	spareAfter             = diskWait / 4
	fileMode   fs.FileMode = 0o600
)

var errBehind = errors.New("the disk refused a purge or a revocation, which the saved list lacks")

// files keeps a log of records, since a device that can't read its list lets nobody in.
//
//   - There are two copies, and one is written after the other. So a power cut or a full disk tears at most one.
//   - If the disk refuses a purge or a revocation, an empty file says so, for which a full disk has room.
//   - While the disk lacks anything, a spare copy is among the machine's temporary files. It lets a process that starts
//     again know what a read-only or hung disk could not even note.
type files struct {
	dir, path, sparePath string
	saver, spareSaver    *durable.Saver
	makeRoom             func(bytes int)

	mu      sync.Mutex
	content []byte
	// version is the content's, and savedVersion the last that both copies have had.
	version, savedVersion withheld.Version
	// written is how much of the content both copies have, or 0 if they must be written anew. Rewrites counts replacements.
	written, rewrites int
	// Each change has a number. These are the last one, the last that ends views, and the last in the copies and in the spare.
	last, vital, saved, spared int
	// isFailing is set from a write that failed or took too long until one ends well.
	isFailing, isFiled bool
	// tried is the last change whose write has ended, and unnoted why neither it nor the mark could be written.
	tried    int
	unnoted  error
	progress chan struct{}
}

func newFiles(dir string, log *slog.Logger) *files {
	f := &files{dir: dir, progress: make(chan struct{})}
	if dir != "" {
		f.path = filepath.Join(dir, FileName)
	}
	f.sparePath = durable.SparePath(FileName, f.path)
	f.saver = durable.NewSaver(f.save, func(err error) { log.Warn("the list of what is withheld can't be saved yet", "error", err) })
	f.spareSaver = durable.NewSaver(f.updateSpare, func(err error) { log.Warn("no spare copy of the list of what is withheld can be kept", "error", err) })
	return f
}

func (f *files) copies() []string { return []string{f.path, f.path + ".copy"} }

func (f *files) mark() string { return f.path + ".behind" }

type savedCopy struct {
	path    string
	content []byte
	err     error
}

// read gives the copies, newest first, and whether they are known to lack something.
func (f *files) read() (copies []savedCopy, isBehind bool) {
	for _, path := range f.copies() {
		content, err := diskcall.ReadRequired(path)
		copies = append(copies, savedCopy{path, content, err})
		f.isFiled = f.isFiled || !errors.Is(err, fs.ErrNotExist)
	}
	if spare := f.readSpare(); spare != nil {
		copies, f.spared = append([]savedCopy{{path: f.sparePath, content: spare}}, copies...), -1
	}
	_, err := os.Stat(f.mark())
	return copies, err == nil
}

// readSpare gives nil unless the file is this user's own, since others may write in its folder. Its first byte says
// whether the daemon's folder had a list. One that had, and has none, has been wiped, and the spare goes with it.
func (f *files) readSpare() []byte {
	info, err := os.Lstat(f.sparePath)
	if err != nil || info.Mode() != fileMode {
		return nil
	}
	content, err := os.ReadFile(f.sparePath)
	if err != nil || len(content) == 0 || content[0] == 1 && !f.isFiled {
		_ = os.Remove(f.sparePath) // Nothing else can be done about it.
		return nil
	}
	return content[1:]
}

// resume goes on with what both copies have.
func (f *files) resume(content []byte, version withheld.Version) {
	f.note(func() { f.content, f.written, f.version, f.savedVersion = content, len(content), version, version })
}

// begin goes on with what the copies lack. It may wait for the first change.
func (f *files) begin(content []byte, version withheld.Version, isDue bool) {
	f.note(func() { f.content, f.written, f.version = content, 0, version })
	if isDue {
		f.replace(content, version)
	}
}

// add appends a record. For a vital one it waits until a restart would find it, or the disk has had its time.
func (f *files) add(record []byte, version withheld.Version, isVital bool) {
	if f.path == "" {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.content, f.version = append(f.content, record...), version
	f.changed()
	if !isVital {
		return
	}
	f.vital = f.last
	for late := time.After(diskWait); f.saved < f.vital && (!f.isFailing || f.spared < f.vital); {
		progress := f.progress
		f.mu.Unlock()
		select {
		case <-progress:
			f.mu.Lock()
		case <-late:
			f.mu.Lock()
			f.isFailing = true
			return
		}
	}
}

func (f *files) awaitNoted(ctx context.Context) error {
	for {
		f.mu.Lock()
		isTried, unnoted, progress := f.tried >= f.vital, f.unnoted, f.progress
		f.mu.Unlock()
		if isTried {
			return unnoted
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// standing gives the version that a power cut would leave, and a channel that is closed after the next write.
func (f *files) standing() (saved withheld.Version, isRefused bool, next <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.savedVersion, f.tried > f.saved, f.progress
}

func (f *files) replace(content []byte, version withheld.Version) {
	if f.path == "" {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.content, f.written, f.version = content, 0, version
	f.rewrites++
	f.changed()
}

// changed needs the lock.
func (f *files) changed() {
	f.last++
	f.saver.Changed()
	if f.isFailing {
		f.spareSaver.Changed()
	} else {
		time.AfterFunc(spareAfter, f.spareSaver.Changed)
	}
}

// note tells those who wait of a write's outcome.
func (f *files) note(outcome func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	outcome()
	close(f.progress)
	f.progress = make(chan struct{})
}

func (f *files) run(ctx context.Context) {
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		f.saver.Run(ctx)
	}()
	f.spareSaver.Run(ctx)
	_ = f.updateSpare() // The disk may hang for good.
	select {
	case <-saved:
		_ = f.updateSpare() // The last save may have ended the need for it.
	case <-time.After(lastWait):
	}
}

func (f *files) save() error {
	f.mu.Lock()
	content, written, rewrites, last, lacksVital := f.content, f.written, f.rewrites, f.last, f.saved < f.vital
	version := f.version
	f.mu.Unlock()
	err := f.write(content, written)
	if err != nil && f.makeRoom != nil {
		f.makeRoom(2 * len(content))
	}
	if err != nil && (written > 0 || f.makeRoom != nil) {
		err = f.write(content, 0)
	}
	var unnoted error
	if err != nil && lacksVital {
		unnoted = errors.Join(durable.WriteUnsynced(f.mark(), nil), durable.SyncDir(f.dir))
	}
	if err == nil && written == 0 {
		_ = os.Remove(f.mark()) // The state now says whether the list is lost.
		removeEarlierRelease(f.dir)
	}
	f.note(func() {
		f.written, f.isFailing, f.tried, f.unnoted = 0, err != nil, last, unnoted
		if err == nil {
			f.saved, f.savedVersion, f.isFiled = last, version, true
		}
		if err == nil && rewrites == f.rewrites {
			f.written = len(content)
		}
	})
	f.spareSaver.Changed()
	return err
}

// write stops at the first failure, which may have torn that copy.
func (f *files) write(content []byte, written int) (err error) {
	for _, path := range f.copies() {
		switch {
		case err != nil, written == len(content):
		case written > 0:
			err = durable.Append(path, content[written:])
		default:
			err = durable.WriteFile(path, content, fileMode)
		}
	}
	return err
}

// updateSpare writes the spare copy if the others lack something, and otherwise removes it.
func (f *files) updateSpare() error {
	f.mu.Lock()
	content, last, saved, spared, isFiled := f.content, f.last, f.saved, f.spared, f.isFiled
	f.mu.Unlock()
	switch {
	case saved == last && spared != 0:
		_ = os.Remove(f.sparePath) // One that is left has nothing more.
		last = 0
	case saved == last, spared == last:
		return nil
	default:
		head := []byte{0}
		if isFiled {
			head[0] = 1
		}
		err := durable.WriteFile(f.sparePath, append(head, content...), fileMode)
		if err != nil {
			return err
		}
	}
	f.note(func() { f.spared = last })
	return nil
}
