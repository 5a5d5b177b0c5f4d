package origin

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/mix"
	"velmora.example/roadside.git/internal/media/title"
)

// contents is what the node needs of a manifest.
type contents struct {
	title   string
	tracks  []title.Track
	shapes  func() []Track
	details title.Details
	// cached is set if the service keeps it, as it does a current version's.
	cached bool
}

// uncachedManifests bounds the others that are kept for the views in progress, whose every chunk would cost a decoding.
const uncachedManifests = 512

func (c *contents) has(hash title.Hash) bool {
	for i := range c.tracks {
		chunks := c.tracks[i].Chunks
		for j := range chunks {
			if chunks[j].Hash[0] == hash[0] && chunks[j].Hash == hash { // The first byte spares nearly all calls to compare.
				return true
			}
		}
	}
	return false
}

func (n *Node) readContents(ctx context.Context, digest title.Hash) (*contents, error) {
	encoded, err := n.titles.Read(ctx, digest)
	if err != nil {
		return nil, fmt.Errorf("manifest %s: %w", digest, err)
	}
	manifest, err := title.Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("manifest %s: %w", digest, err)
	}
	return &contents{title: manifest.Name, tracks: manifest.Tracks, details: manifest.Details, shapes: sync.OnceValue(func() []Track { return shapesOf(manifest) })}, nil
}

// contents reads a manifest, and remembers it if it is its title's current version.
func (s *service) contents(ctx context.Context, digest title.Hash) (*contents, error) {
	if cached, ok := s.current.Load(digest); ok {
		return cached.(*contents), nil
	}
	c, err := s.readContents(ctx, digest)
	if err != nil {
		return nil, err
	}
	if s.catalogue.Title(c.title).Manifest == digest {
		c.shapes() // Every node has them ready, so that a new leader need not parse the catalogue's playlists.
		c.cached = true
		s.current.Store(digest, c)
	}
	return c, nil
}

func shapesOf(m *title.Manifest) (shapes []Track) {
	for i := range m.Tracks {
		shapes = append(shapes, Track{Track: m.Tracks[i].Shape(), Playlist: m.Tracks[i].Playlist, Share: m.Tracks[i].Share, Largest: i})
	}
	if len(shapes) == 1 { // Its playlist need not be parsed.
		return shapes
	}
	for _, ladder := range mix.Ladders(m) {
		for _, rung := range ladder {
			shapes[rung.Track].Largest = ladder[0].Track
		}
	}
	return shapes
}

// forgetReplaced drops from the cache the versions that are no longer current.
func (s *service) forgetReplaced() {
	s.current.Range(func(digest, cached any) bool {
		if s.catalogue.Title(cached.(*contents).title).Manifest != digest {
			s.current.Delete(digest)
		}
		return true
	})
}

// SyncCatalogue implements Services.
func (s *service) SyncCatalogue(ctx context.Context) error {
	if s.syncAlone(ctx, s.catalogue.KeyOf(originapi.ListName)) {
		return nil
	}
	return s.catalogue.Sync(ctx)
}

// Catalogue implements Services.
func (s *service) Catalogue(ctx context.Context) ([]Listing, <-chan struct{}, error) {
	if err := s.SyncCatalogue(ctx); err != nil {
		return nil, nil, err
	}
	titles, changed := s.catalogue.Titles()
	listings := make([]Listing, len(titles))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, entry := range titles {
		cached, ok := s.current.Load(entry.Manifest)
		if ok { // Every status asks, and a goroutine for each title would wait its turn behind the planner.
			listings[i] = Listing{Title: entry, Tracks: cached.(*contents).shapes()}
			continue
		}
		group.Go(func() error {
			c, err := s.contents(ctx, entry.Manifest)
			if blob.Lost(err) {
				listings[i] = Listing{Title: entry, Unreadable: s.catalogue.Tracks(entry)}
				return nil
			} else if err != nil {
				return fmt.Errorf("title %q: %w", entry.Name, err)
			}
			listings[i] = Listing{Title: entry, Tracks: c.shapes()}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	return listings, changed, nil
}

// Track implements Services.
func (s *service) Track(ctx context.Context, id chunk.TrackID) (*title.Track, error) {
	digest, known := s.catalogue.ManifestOf(id)
	if !known { // The mirror may be a moment behind.
		err := s.gates.askEtcd(ctx, s.catalogue.Sync)
		if err != nil {
			return nil, err
		}
		digest, known = s.catalogue.ManifestOf(id)
	}
	if known {
		c, err := s.contents(ctx, digest)
		if blob.Lost(err) { // As for a lost chunk, so that a rollout goes on without it.
			return nil, wire.Errorf(http.StatusNotFound, "track %d is lost: %v", id, err)
		} else if err != nil {
			return nil, err
		}
		if track := (&title.Manifest{Tracks: c.tracks}).Track(id); track != nil {
			return track, nil
		}
	}
	return nil, wire.Errorf(http.StatusNotFound, "there is no track %d", id)
}

// Purged implements Services.
func (s *service) Purged(id chunk.TrackID) bool {
	_, known := s.catalogue.ManifestOf(id)
	return !known
}
