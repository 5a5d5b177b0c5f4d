package durable

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
)

// SparePath gives a place among the machine's temporary files for a copy of a file whose own disk fails. With no file there is none.
func SparePath(kind, path string) string {
	if path == "" {
		return ""
	}
	path, _ = filepath.Abs(path) // It fails only where the file itself can't be found either.
	sum := sha256.Sum256([]byte(path))
	return filepath.Join(os.TempDir(), fmt.Sprintf("roadside-%s-%x", kind, sum[:8]))
}
