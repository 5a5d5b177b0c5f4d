package publish

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/publish/cut"
	"velmora.example/roadside.git/internal/title"
)

// stampOf sums up all that publishing an item depends on, without reading its picture or sound. A file goes by its
// size and its times. That of its last change can't be set back, so no edit keeps a stamp.
func (p Publisher) stampOf(item Item) (title.Hash, error) {
	sum := sha256.New()
	fmt.Fprintf(sum, "%q %v %#v %v %v %v %q\n", item.Name, item.Forecast, item.Shares, item.Licence.From, item.Licence.Until, p.AddRungs, cut.Recipe)
	dir, names, err := filesOf(item.Source)
	if err != nil {
		return title.Hash{}, err
	}
	for _, name := range names {
		var stat unix.Stat_t
		if err := unix.Stat(filepath.Join(dir, filepath.FromSlash(name)), &stat); err != nil {
			return title.Hash{}, fmt.Errorf("%s: %w", name, err)
		}
		fmt.Fprintf(sum, "%q %d %d %d\n", name, stat.Size, stat.Mtim.Nano(), stat.Ctim.Nano())
	}
	return title.Hash(sum.Sum(nil)), nil
}

// filesOf names a source's files, from its folder.
func filesOf(source string) (dir string, names []string, err error) {
	if isVideo(source) {
		return filepath.Dir(source), []string{filepath.Base(source)}, nil
	}
	root, entry, err := locate(source)
	if err != nil {
		return "", nil, err
	}
	c, err := readContents(root, entry)
	if err != nil {
		return "", nil, err
	}
	return root.path, append([]string{entry}, slices.Sorted(maps.Keys(c.sizes))...), nil
}
