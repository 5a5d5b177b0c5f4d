package purge

import (
	"io/fs"
	"log/slog"
	"os"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/durable"
)

// A spare copy exists only while the ledger's own disk lacks a purge. It lets a process that starts again know what a
// read-only or hung disk could not even note.

const spareMode fs.FileMode = 0o600

func (l *Ledger) openSpare(log *slog.Logger) {
	l.sparePath = durable.SparePath("purges", l.path)
	l.spareSaver = durable.NewSaver(l.updateSpare, func(err error) { log.Warn("no spare copy of the purged versions can be kept", "error", err) })
	spare, err := readSpare(l.sparePath)
	if err != nil {
		return
	}
	l.Follow(spare.Lineage)
	l.add(spare.Purges)
	l.saver.Changed()
}

func readSpare(path string) (spare savedLedger, err error) {
	info, err := os.Lstat(path)
	if err != nil {
		return spare, err
	}
	if info.Mode() != spareMode { // Nothing signs it, and other users may write in its folder.
		return spare, fs.ErrPermission
	}
	packed, err := os.ReadFile(path)
	if err != nil {
		return spare, err
	}
	err = fleetapi.Unpack(packed, &spare)
	return spare, err
}

func (l *Ledger) updateSpare() error {
	if l.path == "" {
		return nil
	}
	if l.isSaved() {
		_ = os.Remove(l.sparePath) // One that is left has nothing more.
		return nil
	}
	packed, _, err := l.pack()
	if err != nil {
		return err
	}
	return durable.WriteFile(l.sparePath, packed, spareMode)
}

func (l *Ledger) isSaved() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.saved == l.end
}
