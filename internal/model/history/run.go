package history

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A run is one writer's part of a file. One that stops in order ends with a closing line. Any other was killed and lacks
// nothing, or has lost its last records to a power cut or a read-only disk. Only the machine's memory tells those apart.
type run struct {
	// Boot names the machine and its last start, where that is known. ID is empty in an earlier release's runs, which never close.
	Boot string `json:"boot,omitempty"`
	ID   string `json:"run,omitempty"`
}

func newRun() run { return run{Boot: thisBoot(), ID: rand.Text()} }

func thisBoot() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	host, hostErr := os.Hostname() // Containers share a boot, but not their memory's files.
	if err != nil || hostErr != nil {
		return ""
	}
	return host + "/" + strings.TrimSpace(string(id))
}

// lossNote is a file in memory, which says that the run has lost records and could not mark that.
func (r run) lossNote() string {
	return filepath.Join("/dev/shm", "roadside-history-lost-"+filepath.Base(r.ID))
}

// mayLackRecords judges a run with no closing line.
func (r run) mayLackRecords() bool {
	if r.ID == "" {
		return false
	}
	_, err := os.Stat(r.lossNote())
	return r.Boot == "" || r.Boot != thisBoot() || !errors.Is(err, fs.ErrNotExist)
}
