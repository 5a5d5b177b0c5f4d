package diskcall

import (
	"log/slog"
	"os"
	"time"
)

// startWait is far longer than a busy disk takes to read a small file.
const startWait = 5 * time.Second

// ReadOptional reads a file that a start can do without. It gives ErrHung if that takes long.
func ReadOptional(path string) ([]byte, error) {
	return Get(NewGuard(startWait, 1), path, func() ([]byte, error) { return os.ReadFile(path) }, nil)
}

// ReadRequired reads a file without which a daemon might answer wrongly. It waits for as long as that takes, and logs why.
func ReadRequired(path string) ([]byte, error) {
	defer AwaitRequired(path)()
	return os.ReadFile(path)
}

// AwaitRequired logs such a file if done is long in coming.
func AwaitRequired(path string) (done func()) {
	warning := time.AfterFunc(startWait, func() { slog.Warn("the start waits for a file", "file", path, "error", ErrHung) })
	return func() { warning.Stop() }
}
