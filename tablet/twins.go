package tablet

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"velmora.example/roadside.git/internal/model/viewing"
)

// A meter is kept twice, since nothing else has its count. twinSuffix follows the name of the first file.
const twinSuffix = ".twin"

// meterFile names the first file of a meter.
func meterFile(meter *viewing.Meter, suffix string) string {
	return fmt.Sprintf("%016x%s", meter.Claim.Meter, suffix)
}

// listTwins names the first file of each pair that has either.
func (s *spool) listTwins(suffix string) (names []string) {
	for _, ending := range []string{suffix, suffix + twinSuffix} {
		files, _ := spooled(s.dir, ending) // The spool has just been listed, or there is none.
		for _, file := range files {
			names = append(names, file.stem+suffix)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// keepTwins writes both at once, since a player waits for their syncs.
func (s *spool) keepTwins(name string, value any) error {
	twinSaved := inBackground(func() error { return s.keep(name+twinSuffix, value) })
	return cmp.Or(s.keep(name, value), twinSaved())
}

// loadTwins may take either file. They differ only by a write that was not finished, and so by nothing that a player has had.
func loadTwins[T any](s *spool, name string) (T, error) {
	var first, twin T
	err := s.load(name, &first)
	if err == nil {
		return first, nil
	}
	twinErr := s.load(name+twinSuffix, &twin)
	if errors.Is(twinErr, fs.ErrNotExist) {
		return twin, err
	}
	return twin, twinErr
}

// recallWord loads what the origin has said. If both files are lost, the tablet starts without it.
func recallWord[T any](s *spool, name string) (word T) {
	if s.dir == "" {
		return word
	}
	word, err := loadTwins[T](s, name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("what the origin had said is lost, until it says it again", "file", s.path(name), "error", err)
	}
	return word
}

// removeTwins deletes the twin first, since the other is the one that was read.
func (s *spool) removeTwins(name string) error {
	for _, file := range []string{name + twinSuffix, name} {
		err := s.remove(file)
		if err != nil {
			return err
		}
	}
	return nil
}
