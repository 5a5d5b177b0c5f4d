package origin

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/durable"
)

// An unfinishedNote is a file that lists what restores and salvages have begun in a folder. Each word is added before
// the step that it tells of, so a run that fails at any point can be made again.
type unfinishedNote string

// attemptsNote has the identities under which a bucket was taken. No cluster has served under them, so the next attempt
// may take it again.
func attemptsNote(dir string) unfinishedNote {
	return unfinishedNote(filepath.Join(dir, "restore.attempts"))
}

// incompleteNote has the eras of restores that lack some objects. Another restore may take the place of what they staged.
func incompleteNote(dir string) unfinishedNote {
	return unfinishedNote(filepath.Join(dir, "restore.incomplete"))
}

func (n unfinishedNote) read() ([]string, error) {
	text, err := os.ReadFile(string(n))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(text)), err
}

func (n unfinishedNote) has(word string) (bool, error) {
	words, err := n.read()
	return err == nil && slices.Contains(words, word), err
}

func (n unfinishedNote) add(word string) error {
	words, err := n.read()
	if err != nil {
		return err
	}
	return durable.WriteFile(string(n), []byte(strings.Join(append(words, word), "\n")), 0o644)
}

func (n unfinishedNote) forget() error { return os.RemoveAll(string(n)) }

func forgetUnfinished(dir string) error {
	return errors.Join(attemptsNote(dir).forget(), incompleteNote(dir).forget())
}
