package table

import (
	"bytes"
	"errors"
	"io"
)

const maxLineBytes = 16 << 20

// lineLimiter fails on a line so long that the file can't be a table, before it fills the memory.
type lineLimiter struct {
	r      io.Reader
	length int
}

func (l *lineLimiter) Read(p []byte) (int, error) {
	n, err := l.r.Read(p)
	if end := bytes.LastIndexByte(p[:n], '\n'); end >= 0 {
		l.length = n - end
	} else if l.length += n; l.length > maxLineBytes {
		return 0, errors.New("a line is longer than 16 MB: this is not a CSV table")
	}
	return n, err
}
