package placement

import (
	lru "github.com/hashicorp/golang-lru/v2"

	"velmora.example/roadside.git/internal/media/chunk"
)

// locatedTracks is twice the requests that an access point admits at once. Each takes under 1 kB.
const locatedTracks = 512

// A Locator locates the chunks of the tracks that were last loaded from a table file, so that a
// caller who holds a lock need not wait for the disk. It is safe for concurrent use.
type Locator struct {
	*TableFile
	recent *lru.Cache[chunk.TrackID, *Table]
}

// NewLocator has loaded no track yet.
func NewLocator(file *TableFile) *Locator {
	recent, _ := lru.New[chunk.TrackID, *Table](locatedTracks) // The size is valid.
	return &Locator{TableFile: file, recent: recent}
}

// Has reports whether a track's entry is at hand, which counts as a use.
func (l *Locator) Has(track chunk.TrackID) bool {
	_, loaded := l.recent.Get(track)
	return loaded
}

// Load reads a track's entry, unless it is at hand.
func (l *Locator) Load(track chunk.TrackID) error {
	if l.Has(track) {
		return nil
	}
	one, err := l.track(track)
	if err == nil {
		l.recent.Add(track, one)
	}
	return err
}

// Loaded names the tracks that are at hand, the last used last.
func (l *Locator) Loaded() []chunk.TrackID { return l.recent.Keys() }

// Locate is Table.Locate, but gives level 0 for a track that is not loaded.
func (l *Locator) Locate(id chunk.ID) (lane int32, level Level) {
	one, loaded := l.recent.Get(id.Track)
	if !loaded {
		return 0, 0
	}
	return one.Locate(id)
}
