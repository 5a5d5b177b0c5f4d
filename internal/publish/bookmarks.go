package publish

import (
	"fmt"
	"os"
	"path/filepath"

	"velmora.example/roadside.git/internal/media/title"
)

// bookmarks are empty files for the titles that an unfinished list has made anew, so that the same command goes on
// after them. One that is lost only has its title made again.
type bookmarks struct {
	dir string
	// ffmpeg is the build that cuts. A stamp names only roadside's.
	ffmpeg string
}

func (b bookmarks) path(stamp, manifest title.Hash) string {
	return filepath.Join(b.dir, title.Sum(fmt.Append(nil, stamp, manifest, b.ffmpeg)).String()+".done")
}

func (b bookmarks) add(stamp, manifest title.Hash) {
	_ = os.MkdirAll(b.dir, 0o700)
	_ = os.WriteFile(b.path(stamp, manifest), nil, 0o600)
}

func (b bookmarks) has(stamp, manifest title.Hash) bool {
	_, err := os.Stat(b.path(stamp, manifest))
	return err == nil
}

func (b bookmarks) remove(stamp, manifest title.Hash) { _ = os.Remove(b.path(stamp, manifest)) }
