package spool

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"slices"

	"velmora.example/roadside.git/tablet/internal/task"
)

// TwinSuffix follows the name of the second of two files. What nothing else has, such as a meter's count, is kept twice.
const TwinSuffix = ".twin"

// ListTwins names the first file of each pair that has either.
func (s *Store) ListTwins(suffix string) (names []string) {
	for _, ending := range []string{suffix, suffix + TwinSuffix} {
		files, _ := s.List(ending) // The spool has just been listed, or there is none.
		for _, file := range files {
			names = append(names, file.Stem+suffix)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// KeepTwins writes both at once, since a player waits for their syncs.
func (s *Store) KeepTwins(name string, value any) error {
	twinSaved := task.InBackground(func() error { return s.Keep(name+TwinSuffix, value) })
	return cmp.Or(s.Keep(name, value), twinSaved())
}

// LoadTwins may take either file. They differ only by a write that was not finished, and so by nothing that a player has had.
func LoadTwins[T any](s *Store, name string) (T, error) {
	var first, twin T
	err := s.Load(name, &first)
	if err == nil {
		return first, nil
	}
	twinErr := s.Load(name+TwinSuffix, &twin)
	if errors.Is(twinErr, fs.ErrNotExist) {
		return twin, err
	}
	return twin, twinErr
}

// RecallTwins loads what the origin has said. If both files are lost, the tablet starts without it.
func RecallTwins[T any](s *Store, name string) (word T) {
	word, err := LoadTwins[T](s, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("what the origin had said is lost, until it says it again", "file", s.Path(name), "error", err)
	}
	return word
}

// RemoveTwins deletes the twin first, since the other is the one that was read.
func (s *Store) RemoveTwins(name string) error {
	for _, file := range []string{name + TwinSuffix, name} {
		err := s.Remove(file)
		if err != nil {
			return err
		}
	}
	return nil
}
