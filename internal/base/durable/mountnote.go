package durable

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// A note is a file on another disk that names a folder's mount point. Nothing below a mount point says that a disk belongs there.

// lastingNote gives the place of the one that outlasts a reboot: a service's cache folder, if systemd has given it one.
func lastingNote(dir string) string {
	folder := cmp.Or(os.Getenv("CACHE_DIRECTORY"), os.Getenv("TMPDIR"), "/var/tmp")
	return filepath.Join(folder, filepath.Base(SparePath("disk", dir)))
}

// checkNote fails if the first of the notes names a disk that the folder has lost.
func (p *Pin) checkNote(notes ...string) error {
	named, _ := os.ReadFile(notes[0]) // There may be none.
	if len(named) == 0 || !isOwn(notes[0]) || !p.isBelow(string(named)) || !isBare(string(named)) {
		return nil
	}
	return fmt.Errorf("%s: %w at %s. To use the disk below in its place, delete %s", p.dir, ErrUnmounted, named, strings.Join(notes, " and "))
}

// replaceNote leaves none for a folder among the temporary files.
func (p *Pin) replaceNote(note string) {
	if named, _ := os.ReadFile(note); p.unsure || string(named) == p.mountPoint {
		return
	}
	_ = os.Remove(note)
	if !within(p.mountPoint, os.TempDir()) {
		p.writeNote(note)
	}
}

// writeNote may fail, and only this run is then held back. It doesn't go by WriteFile, which would ask the pins again.
func (p *Pin) writeNote(note string) {
	if p.mountPoint == "" || within(p.mountPoint, note) {
		return
	}
	if file, err := os.OpenFile(note, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_, _ = file.WriteString(p.mountPoint)
		_, _, _ = file.Sync(), file.Close(), SyncDir(filepath.Dir(note))
	}
}
