package diskcall

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

// A Reader guards the reads of files whose bytes never change. It keeps what a late read brings for the next with its
// key, or a disk on which every read is late would never give anything.
type Reader struct {
	*Guard
	late *lru.Cache[any, []byte]
}

// NewReader keeps the results of as many late reads as may run at once.
func NewReader(patience time.Duration, calls int) *Reader {
	late, _ := lru.New[any, []byte](calls) // A guard's size is valid.
	return &Reader{NewGuard(patience, calls), late}
}

// Read is Get. Its result is its caller's alone.
func (r *Reader) Read(key any, read func() ([]byte, error)) ([]byte, error) {
	b, isKept := r.late.Peek(key)
	if isKept && r.late.Remove(key) {
		return b, nil
	}
	return Get(r.Guard, key, read, func(b []byte) { r.late.Add(key, b) })
}
