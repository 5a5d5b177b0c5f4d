package packed

import (
	"context"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/media/title"
)

// refusalLife is how long a count does not make a refused read again. Each takes seconds, since the client repeats it.
const refusalLife = 2 * time.Second

// A refusal is a read of a pack that failed while the bucket answered for another key. None of that pack's copies
// counts until the same read succeeds, so they are mended as damaged ones are. Nothing is deleted on its word.
type refusal struct {
	index int
	at    time.Time
}

// A refusedError counts as damage within the node. Its text does not say so, since a backup would take that for a loss.
type refusedError struct{ error }

func (e refusedError) Unwrap() []error { return []error{e.error, title.ErrWrongBytes} }

// refusalOf gives nil for a pack that is not known to be unreadable.
func (s *Store) refusalOf(pack s3.Pack) *refusal {
	found, _ := s.unreadable.Load(pack.Name)
	last, _ := found.(*refusal)
	return last
}

// readAgain makes the read that shows if a damaged copy is whole again, and notes the result.
func (s *Store) readAgain(ctx context.Context, at place) {
	if last := s.refusalOf(at.pack); last != nil {
		if time.Since(last.at) < refusalLife {
			return
		}
		at.index = last.index
	}
	_, _ = blob.ReadAll(s.openAt(ctx, at))
}

// readChunk is the bucket's ReadChunk, and notes refusals.
func (s *Store) readChunk(ctx context.Context, at place) (data []byte, damaged bool, err error) {
	last := s.refusalOf(at.pack)
	isRepeat := last != nil && last.index == at.index
	data, damaged, err = s.bucket.ReadChunk(ctx, at.pack, at.index)
	switch {
	case isRepeat && (err == nil || blob.Lost(err)):
		s.unreadable.CompareAndDelete(at.pack.Name, last)
	case s3.IsRefusal(err) && s.answersFor(ctx, at.chunk().Hash):
		err = s.noteRefusal(at, err)
	case isRepeat:
		s.unreadable.Store(at.pack.Name, &refusal{index: at.index, at: time.Now()})
	}
	return data, damaged, err
}

func (s *Store) answersFor(ctx context.Context, loose title.Hash) bool {
	_, err := s.bucket.Head(ctx, loose, 1)
	return err == nil || blob.Lost(err)
}

func (s *Store) noteRefusal(at place, cause error) error {
	err := refusedError{fmt.Errorf("the pack %s can't be read: %w", at.pack.Name, cause)}
	s.untraced.Store(at.chunk().Hash, true)
	_, known := s.unreadable.Swap(at.pack.Name, &refusal{index: at.index, at: time.Now()})
	if !known {
		s.OnDamage(err)
	}
	return err
}
