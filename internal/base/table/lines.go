package table

import (
	"bytes"
	"errors"
	"io"
)

const maxLineBytes = 16 << 20

// lineReader ends every line in LF, whether it ended in LF, CRLF or CR. It fails on a line so long
// that the file can't be a table, before that fills the memory.
type lineReader struct {
	r       io.Reader
	afterCR bool
	length  int
}

func (l *lineReader) Read(p []byte) (int, error) {
	n, err := l.r.Read(p)
	if l.afterCR || bytes.IndexByte(p[:n], '\r') >= 0 {
		n = l.replaceCR(p[:n])
	}
	if end := bytes.LastIndexByte(p[:n], '\n'); end >= 0 {
		l.length = n - end
	} else if l.length += n; l.length > maxLineBytes {
		return 0, errors.New("a line is longer than 16 MB: this is not a CSV table")
	}
	return n, err
}

func (l *lineReader) replaceCR(text []byte) (n int) {
	for _, b := range text {
		switch {
		case b == '\r':
			text[n], n = '\n', n+1
		case b != '\n' || !l.afterCR:
			text[n], n = b, n+1
		}
		l.afterCR = b == '\r'
	}
	return n
}
