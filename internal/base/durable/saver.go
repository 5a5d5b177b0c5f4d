package durable

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

// retryAfter is the pause between a failed save and the next try.
const retryAfter = time.Second

// A Saver keeps a file up with a value that is in force already. Nobody waits for its disk, and no failure is final.
type Saver struct {
	save func() error
	warn func(error)
	due  chan struct{}
}

// NewSaver takes a function that writes the value as it is then. It calls warn for the first failure in a row.
func NewSaver(save func() error, warn func(error)) *Saver {
	return &Saver{save: save, warn: warn, due: make(chan struct{}, 1)}
}

// Changed has the value saved. It never blocks.
func (s *Saver) Changed() {
	select {
	case s.due <- struct{}{}:
	default:
	}
}

// Run saves until ctx ends, and then tries once more if the file is behind.
func (s *Saver) Run(ctx context.Context) {
	for failing := false; s.awaitChange(ctx); {
		isLast := ctx.Err() != nil
		err := s.save()
		if err != nil && !failing {
			s.warn(err)
		}
		failing = err != nil
		if isLast {
			return
		}
		if failing {
			s.Changed()
			pause.For(ctx, retryAfter)
		}
	}
}

// awaitChange reports false once ctx has ended with nothing left to save.
func (s *Saver) awaitChange(ctx context.Context) bool {
	select {
	case <-s.due:
		return true
	case <-ctx.Done():
		return len(s.due) > 0
	}
}
