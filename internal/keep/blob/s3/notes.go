package s3

import (
	"context"
	"fmt"
	"path"
)

// A note is a small text beside the stores' folders, which may be written again. All the stores of a Config share them.

func (s *Store) noteKey(name string) string { return path.Join(s.prefix, "..", name) }

// Note reads a note. One that is absent is empty.
func (s *Store) Note(ctx context.Context, name string) (string, error) {
	data, err := s.get(ctx, s.noteKey(name))
	if err != nil && !absent(err) {
		return "", fmt.Errorf("S3: %w", err)
	}
	return string(data), nil
}

// SetNote writes a note.
func (s *Store) SetNote(ctx context.Context, name, text string) error {
	err := s.put(ctx, s.noteKey(name), []byte(text))
	if err != nil {
		return fmt.Errorf("S3: %w", err)
	}
	return nil
}
