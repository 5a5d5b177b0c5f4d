package check

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"os"

	"velmora.example/roadside.git/internal/history"
)

// Files judges the history that some files hold between them, one for each process.
func Files(slack float64, paths ...string) (Report, error) {
	var open sources
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return Report{}, err
		}
		defer file.Close()
		s := &source{path: path, reader: history.NewReader(file)}
		if more, err := s.read(); err != nil {
			return Report{}, err
		} else if more {
			heap.Push(&open, s)
		}
	}
	c := New(slack)
	for len(open) > 0 {
		s := open[0]
		if err := c.Add(s.next); err != nil {
			return Report{}, fmt.Errorf("%s: %w", s.path, err)
		}
		if more, err := s.read(); err != nil {
			return Report{}, err
		} else if more {
			heap.Fix(&open, 0)
		} else {
			heap.Pop(&open)
		}
	}
	return c.Report(), nil
}

type source struct {
	path   string
	reader *history.Reader
	next   history.Event
}

func (s *source) read() (more bool, err error) {
	if s.next, err = s.reader.Next(); errors.Is(err, io.EOF) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("%s: %w", s.path, err)
	}
	return true, nil
}

// sources is a heap, with the earliest next event first.
type sources []*source

func (h sources) Len() int           { return len(h) }
func (h sources) Less(i, j int) bool { return h[i].next.At < h[j].next.At }
func (h sources) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *sources) Push(s any)        { *h = append(*h, s.(*source)) }

func (h *sources) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
