package check

import (
	"errors"
	"fmt"
	"io"
	"os"

	"velmora.example/roadside.git/internal/base/minheap"
	"velmora.example/roadside.git/internal/model/history"
)

// Files judges the history that some files hold between them, one for each process.
func Files(slack float64, paths ...string) (Report, error) {
	var open minheap.Queue[source] // by the time of each one's next event
	advance := func(s source) (err error) {
		if s.next, err = s.reader.Next(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", s.path, err)
		}
		open.Push(s.next.At, s)
		return nil
	}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return Report{}, err
		}
		defer file.Close()
		if err := advance(source{path: path, reader: history.NewReader(file)}); err != nil {
			return Report{}, err
		}
	}
	c := New(slack)
	for open.Len() > 0 {
		_, s := open.Pop()
		c.file = s.path
		if err := c.Add(s.next); err != nil {
			return Report{}, fmt.Errorf("%s: %w", s.path, err)
		}
		if err := advance(s); err != nil {
			return Report{}, err
		}
	}
	return c.Report(), nil
}

type source struct {
	path   string
	reader *history.Reader
	next   history.Event
}
