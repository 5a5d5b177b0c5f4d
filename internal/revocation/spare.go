package revocation

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"velmora.example/roadside.git/internal/durable"
	"velmora.example/roadside.git/internal/trust"
)

// spare is a third copy, among the machine's temporary files, which exists only while the ledger's own disk lacks
// something. It lets a process that starts again know what a read-only or hung disk could not even note.
type spare struct {
	path string
	// writing is held from reading the ledger until the file says the same. It comes before Ledger.mu.
	writing sync.Mutex
}

func sparePath(path string) string {
	if path == "" {
		return ""
	}
	path, _ = filepath.Abs(path) // It fails only where the ledger's own files can't be found either.
	sum := sha256.Sum256([]byte(path))
	return filepath.Join(os.TempDir(), fmt.Sprintf("roadside-revocations-%x", sum[:8]))
}

// read gives nothing unless the file is there, and the origin signed all of it.
func (s *spare) read(bundle *trust.Bundle) []*part {
	content, err := os.ReadFile(s.path)
	if err != nil {
		return nil
	}
	parts, _ := decode(bundle, content)
	return parts
}

// updateSpare writes the spare copy if the ledger's own lack something, and otherwise removes it.
func (l *Ledger) updateSpare() {
	AwaitDisk(func() {
		l.spare.writing.Lock()
		defer l.spare.writing.Unlock()
		l.mu.Lock()
		needed, all := l.lacking, l.allParts()
		l.spared = needed
		l.mu.Unlock()
		if !needed {
			_ = os.Remove(l.spare.path) // One that is left is older than the others, and is passed over.
			return
		}
		content, err := encode(all)
		if err == nil {
			err = durable.WriteFile(l.spare.path, content, 0o600)
		}
		if err != nil {
			slog.Warn("no spare copy of the revocations can be kept", "error", err)
		}
	})
}
