package history

import (
	"crypto/rand"
	"os"
	"path/filepath"

	"velmora.example/roadside.git/internal/base/boot"
)

// notesFolder is in memory, so its files end with the kernel's unwritten pages.
var notesFolder = "/dev/shm"

// A run is one writer's part of a file. One that stops in order ends with a closing line. Any other was killed and lacks
// nothing, or has lost its last records to a power cut or a read-only disk. Only the machine's memory tells those apart.
type run struct {
	// Boot names the machine and its last start, where that is known.
	Boot string `json:"boot,omitempty"`
	ID   string `json:"run,omitempty"`
}

func newRun() run { return run{Boot: boot.ID(), ID: rand.Text()} }

func (r run) notePath() string {
	return filepath.Join(notesFolder, "roadside-history-whole-"+filepath.Base(r.ID))
}

// isVouchedFor reports that a run with no closing line has lost nothing.
func (r run) isVouchedFor() bool {
	info, err := os.Stat(r.notePath())
	return r.Boot != "" && r.Boot == boot.ID() && err == nil && info.Size() == 0
}

// A note vouches for a run for as long as it is there and empty. So whatever befalls it can only raise a doubt.
// It stays open, which keeps its folder from being made read-only. file is nil if none could be made.
type note struct{ file *os.File }

func (r run) newNote() note {
	file, _ := os.OpenFile(r.notePath(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) // Without one, a killed run is in doubt.
	return note{file}
}

// withdraw needs no room, and no right to the folder.
func (n note) withdraw() { _ = n.file.Truncate(1) } // It fails only where there is no note.

func (n note) remove() {
	if n.file != nil {
		_ = n.file.Close()           // It has no bytes to lose.
		_ = os.Remove(n.file.Name()) // It ends with the boot at the latest.
	}
}
