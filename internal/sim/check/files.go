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
	return FilesSeenBy(Observer{}, slack, paths...)
}

// An Observer follows a judgement. Either field may be nil.
type Observer struct {
	Event history.Sink
	// Violation is given every one, where a Report describes only the first few, and the event that showed it.
	Violation func(p Promise, e *history.Event, description string)
}

// FilesSeenBy is Files, with an observer.
func FilesSeenBy(seen Observer, slack float64, paths ...string) (Report, error) {
	var open minheap.Queue[*source] // by the time of each one's next event
	var doubtful []string
	advance := func(s *source) error {
		err := s.advance()
		if errors.Is(err, io.EOF) {
			if s.reader.MayLackRecords() {
				doubtful = append(doubtful, s.path)
			}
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
		if err := advance(newSource(file)); err != nil {
			return Report{}, err
		}
	}
	c := New(slack)
	c.violated = seen.Violation
	for open.Len() > 0 {
		_, s := open.Pop()
		c.file = s.path
		seen.Event.Record(s.next)
		if err := c.Add(s.next); err != nil {
			return Report{}, fmt.Errorf("%s: %w", s.path, err)
		}
		if err := advance(s); err != nil {
			return Report{}, err
		}
	}
	report := c.Report()
	report.Doubtful = doubtful
	return report, nil
}

// batchEvents is how many events of each file are decoded ahead. A city has some 15,000 files.
const batchEvents = 64

// A source is one file. Its next batch is decoded while the last is judged.
type source struct {
	path   string
	reader *history.Reader
	next   history.Event
	batch
	ahead chan batch
}

// A batch is some events, and the error that followed them, if any.
type batch struct {
	events []history.Event
	err    error
}

func newSource(file *os.File) *source {
	s := &source{path: file.Name(), reader: history.NewReader(file), ahead: make(chan batch, 1)}
	go s.readAhead()
	return s
}

func (s *source) readAhead() {
	events := make([]history.Event, 0, batchEvents)
	for len(events) < batchEvents {
		e, err := s.reader.Next()
		if err != nil {
			s.ahead <- batch{events, err}
			return
		}
		events = append(events, e)
	}
	s.ahead <- batch{events: events}
}

func (s *source) advance() error {
	if len(s.events) == 0 && s.err == nil {
		s.batch = <-s.ahead
		if s.err == nil {
			go s.readAhead()
		}
	}
	if len(s.events) == 0 {
		return s.err
	}
	s.next, s.events = s.events[0], s.events[1:]
	return nil
}
