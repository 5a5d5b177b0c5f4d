// Package jsonlines writes files of one JSON value a line.
package jsonlines

import (
	"encoding/json"
	"errors"
	"io"
	"sync"
)

// Writer writes each value at once, so that killing the process loses none. It is safe for concurrent use.
type Writer struct {
	mu   sync.Mutex
	file io.WriteCloser
	err  error
}

// NewWriter takes over a file.
func NewWriter(file io.WriteCloser) *Writer { return &Writer{file: file} }

// Write adds a line. Close reports any error.
func (w *Writer) Write(value any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.file).Encode(value)
	}
}

// Close closes the file, and gives the first error in writing it.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return errors.Join(w.err, w.file.Close())
}
