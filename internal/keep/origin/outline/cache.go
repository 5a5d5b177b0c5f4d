package outline

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// recentTracks of films take 90 MB. Any other takes 0.1 ms to read.
const recentTracks = 2048

// Cache has the outlines in memory, and those and the tracks in a folder. It is safe for concurrent use.
type Cache struct {
	read     func(context.Context, title.Hash) ([]byte, error)
	folder   *folder
	outlines sync.Map // of a manifest's digest to its *Outline
	loading  sync.Map // of a digest to a channel that is closed when its one reader is done
	lost     sync.Map // of a lost manifest's digest to its []chunk.TrackID
	verdicts sync.Map // of the digests of lost manifests that have not been read since
	tracks   *lru.Cache[chunk.TrackID, *title.Track]
}

// NewCache takes manifests from read. It saves nothing that would leave less than keepFree bytes on the file system.
func NewCache(dir string, keepFree uint64, read func(context.Context, title.Hash) ([]byte, error)) *Cache {
	c := &Cache{read: read, folder: newFolder(dir, keepFree)}
	c.tracks, _ = lru.New[chunk.TrackID, *title.Track](recentTracks) // The size is valid.
	return c
}

func trackName(id chunk.TrackID) string { return strconv.FormatUint(uint64(id), 10) }

// InMemory gives a manifest's outline, or nil if that would take a read.
func (c *Cache) InMemory(manifest title.Hash) *Outline {
	found, _ := c.outlines.Load(manifest)
	o, _ := found.(*Outline)
	return o
}

// Outline gives a manifest's.
func (c *Cache) Outline(ctx context.Context, manifest title.Hash) (*Outline, error) {
	if o := c.InMemory(manifest); o != nil {
		return o, nil
	}
	loaded := make(chan struct{})
	other, isLoading := c.loading.LoadOrStore(manifest, loaded)
	if isLoading {
		select {
		case <-other.(chan struct{}):
			return c.Outline(ctx, manifest)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	defer close(loaded)
	defer c.loading.Delete(manifest)
	o, err := decode(manifest, c.folder.load(ctx, manifest.String()))
	if err == nil {
		c.outlines.Store(manifest, o)
		if _, wasLost := c.lost.Load(manifest); !wasLost { // It is asked last, since Forget may have come during the load.
			return o, nil
		}
		c.outlines.CompareAndDelete(manifest, o)
	}
	_, o, err = c.learn(ctx, manifest)
	return o, err
}

// Track gives a track that a manifest is known to have. An ID is a hash of its track, so a saved one can't be another.
func (c *Cache) Track(ctx context.Context, manifest title.Hash, id chunk.TrackID) (*title.Track, error) {
	if track, isRecent := c.tracks.Get(id); isRecent {
		return track, nil
	}
	track, err := c.SavedTrack(ctx, id)
	if err != nil && c.InMemory(manifest) == nil { // Whoever makes the outline saves the tracks too.
		_, err = c.Outline(ctx, manifest)
		if err != nil {
			return nil, err
		}
		track, err = c.SavedTrack(ctx, id)
	}
	if err != nil {
		m, _, err := c.learn(ctx, manifest)
		if err != nil {
			return nil, err
		}
		if m.Track(id) == nil {
			return nil, fmt.Errorf("manifest %s has no track %d", manifest, id)
		}
		track = new(*m.Track(id)) // The copy keeps no other track in memory.
	}
	c.tracks.Add(id, track)
	return track, nil
}

// SavedTracks lists the tracks in the folder.
func (c *Cache) SavedTracks(ctx context.Context) (ids []chunk.TrackID) {
	for _, file := range c.folder.list(ctx) {
		if id, err := strconv.ParseUint(file.Name(), 10, 64); err == nil {
			ids = append(ids, chunk.TrackID(id))
		}
	}
	return ids
}

// SavedTrack reads a track from the folder, for a caller that knows no manifest of it.
func (c *Cache) SavedTrack(ctx context.Context, id chunk.TrackID) (*title.Track, error) {
	return title.DecodeTrack(id, c.folder.load(ctx, trackName(id)))
}

// AddTrack takes in one whose manifest is lost.
func (c *Cache) AddTrack(ctx context.Context, track *title.Track) {
	c.folder.save(ctx, trackName(track.ID), track.Encode())
	c.tracks.Add(track.ID, track)
}

// Has reports whether a manifest names a chunk.
func (c *Cache) Has(ctx context.Context, manifest, hash title.Hash) (bool, error) {
	o, err := c.Outline(ctx, manifest)
	if err != nil {
		return c.hasWithoutOutline(ctx, manifest, hash, err)
	}
	for i, marks := range o.Marks {
		first := slices.Index(marks, markOf(hash))
		if first < 0 {
			continue
		}
		has, err := c.trackHas(ctx, manifest, o.Tracks[i].ID, first, hash)
		if has || err != nil {
			return has, err
		}
	}
	return false, nil
}

// hasWithoutOutline searches the saved tracks of a manifest that is lost. For any other, it gives the failure.
func (c *Cache) hasWithoutOutline(ctx context.Context, manifest, hash title.Hash, failure error) (bool, error) {
	ids, isLost := c.lost.Load(manifest)
	if !isLost {
		return false, failure
	}
	for _, id := range ids.([]chunk.TrackID) {
		has, err := c.trackHas(ctx, manifest, id, 0, hash)
		if has || err != nil {
			return has, err
		}
	}
	return false, nil
}

func (c *Cache) trackHas(ctx context.Context, manifest title.Hash, id chunk.TrackID, first int, hash title.Hash) (bool, error) {
	track, err := c.Track(ctx, manifest, id)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(track.Chunks[first:], func(c title.Chunk) bool { return c.Hash == hash }), nil
}

func (c *Cache) learn(ctx context.Context, manifest title.Hash) (*title.Manifest, *Outline, error) {
	encoded, err := c.readManifest(ctx, manifest)
	if err != nil {
		return nil, nil, fmt.Errorf("manifest %s: %w", manifest, err)
	}
	m, err := title.Decode(encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("manifest %s: %w", manifest, err)
	}
	return m, c.Add(ctx, manifest, m), nil
}

// Add takes in a manifest that is at hand, with the digest of its encoding.
func (c *Cache) Add(ctx context.Context, digest title.Hash, m *title.Manifest) *Outline {
	o := Of(m)
	for i := range m.Tracks {
		c.folder.save(ctx, trackName(m.Tracks[i].ID), m.Tracks[i].Encode())
	}
	c.folder.save(ctx, digest.String(), o.encode(digest))
	c.outlines.Store(digest, o)
	c.verdicts.Delete(digest)
	return o
}

// NoteSetsFollowed saves that of an outline which the cache has given, so that its title is not read again.
func (c *Cache) NoteSetsFollowed(ctx context.Context, digest title.Hash, given *Outline) {
	o := *given
	o.SetsFollowed = true
	if c.outlines.CompareAndSwap(digest, given, &o) {
		c.folder.save(ctx, digest.String(), o.encode(digest))
	}
}

// Keep drops all but some manifests, whose tracks are given.
func (c *Cache) Keep(ctx context.Context, manifests map[title.Hash][]chunk.TrackID) {
	names := map[string]bool{}
	for manifest, tracks := range manifests {
		names[manifest.String()] = true
		for _, id := range tracks {
			names[trackName(id)] = true
		}
	}
	for manifest := range c.outlines.Range {
		if _, isKept := manifests[manifest.(title.Hash)]; !isKept {
			c.outlines.Delete(manifest)
		}
	}
	c.folder.keep(ctx, names)
}
