package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/media/title"
)

// ErrIncomplete means that all was copied but some lost or damaged objects, which the error names.
var ErrIncomplete = errors.New("some objects are lost or damaged")

// losses gathers the objects that a copy has gone on without.
type losses struct {
	mu    sync.Mutex
	blobs []title.Hash
	// chunks counts the lost chunks of each manifest. It has 0 for a manifest that is lost itself.
	chunks map[title.Hash]int
	// refusal is not nil if the origin has failed to read some of them, and does not count those as lost.
	refusal error
}

func (l *losses) addBlob(digest title.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.blobs = append(l.blobs, digest)
}

func (l *losses) addTitle(manifest title.Hash, chunks int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chunks[manifest] += chunks
}

func (l *losses) none() bool { return len(l.blobs)+len(l.chunks) == 0 }

// allIn reports whether a snapshot names all that was lost.
func (l *losses) allIn(snapshot originapi.Snapshot) bool {
	for manifest := range l.chunks {
		if !slices.Contains(snapshot.Manifests, manifest) {
			return false
		}
	}
	return !slices.ContainsFunc(l.blobs, func(digest title.Hash) bool { return !slices.Contains(snapshot.Blobs, digest) })
}

// err names every title that has lost something, with its remedy. It is nil if nothing is lost.
func (l *losses) err(snapshot originapi.Snapshot) error {
	if l.none() {
		return nil
	}
	versions, err := catalogue.VersionsIn(snapshot.Records)
	if err != nil {
		return err
	}
	var lines []string
	for manifest := range l.chunks {
		what, version := "the manifest", versions[manifest]
		if l.chunks[manifest] > 0 {
			what = english.Plural(l.chunks[manifest], "chunk", "")
		}
		if version.Current {
			lines = append(lines, fmt.Sprintf("%s of %q: publish it again", what, version.Title))
		} else {
			lines = append(lines, fmt.Sprintf("%s of a replaced version of %q: purge the title, which keeps a live version", what, version.Title))
		}
	}
	slices.Sort(lines)
	for _, digest := range l.blobs {
		lines = append(lines, fmt.Sprintf("the fleet's blob %s: roadside status and roadside viewing say if it can't be made anew", digest))
	}
	if l.refusal != nil {
		lines = append(lines, l.refusal.Error())
	}
	return fmt.Errorf("%w:\n  %s", ErrIncomplete, strings.Join(lines, "\n  "))
}
