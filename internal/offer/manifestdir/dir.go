// Package manifestdir is the folder in which an access point keeps manifests and cards, for views that begin by lease.
package manifestdir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/media/title"
)

// An Item is a version's manifest, or its card.
type Item struct {
	Manifest title.Hash
	Card     bool
}

const (
	cardSuffix = ".card"
	// A file ends with the hash of the rest.
	hashBytes = len(title.Hash{})
)

func (i Item) String() string {
	if i.Card {
		return i.Manifest.String() + cardSuffix
	}
	return i.Manifest.String()
}

// ParseItem undoes String.
func ParseItem(text string) (item Item, err error) {
	text, item.Card = strings.CutSuffix(text, cardSuffix)
	item.Manifest, err = title.ParseHash(text)
	return item, err
}

// Dir is the folder's path. It is made at the first Put.
type Dir string

func (d Dir) path(item Item) string { return filepath.Join(string(d), item.String()) }

// Put returns once the item is synced.
func (d Dir) Put(item Item, content []byte) error {
	err := durable.MakeDir(string(d))
	if err != nil {
		return err
	}
	sum := title.Sum(content)
	return durable.WriteFile(d.path(item), slices.Concat(content, sum[:]), 0o600)
}

// Get empties an item that it finds damaged, so that it is fetched again.
func (d Dir) Get(item Item) ([]byte, error) {
	stored, err := durable.ReadFile(d.path(item), title.MaxManifestBytes)
	if err != nil {
		return nil, err
	}
	end := len(stored) - hashBytes
	if end < 0 || title.Sum(stored[:end]) != title.Hash(stored[end:]) {
		return nil, errors.Join(title.ErrWrongBytes, os.Truncate(d.path(item), 0))
	}
	return stored[:end], nil
}

// Trim deletes all but the items of the manifests to keep. It gives the manifests that are left with no emptied item, and the bytes of
// all items. Don't call it beside Put.
func (d Dir) Trim(keep func(title.Hash) bool) (left map[title.Hash]bool, bytes int64, err error) {
	files, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	}
	left = map[title.Hash]bool{}
	var emptied []title.Hash
	for _, file := range files {
		item, misnamed := ParseItem(file.Name())
		info, gone := file.Info()
		if misnamed != nil || gone != nil || !keep(item.Manifest) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(string(d), file.Name())))
			continue
		}
		bytes += info.Size()
		if !item.Card {
			left[item.Manifest] = true
		}
		if info.Size() == 0 {
			emptied = append(emptied, item.Manifest)
		}
	}
	for _, manifest := range emptied {
		delete(left, manifest)
	}
	return left, bytes, err
}
