package packed

import (
	"context"
	"iter"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/index"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/outline"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// learners is how many manifests are entered at once.
	learners = 4
	// recentTracks keep their packs' names, so that a count hashes a track once, and not for each chunk.
	recentTracks = 256
	// tidyEvery is traded between reading the whole index, and the room of purged titles' hints.
	tidyEvery = 6 * time.Hour
	// confirmWait ends a little before a client goes on to the next node.
	confirmWait = 1500 * time.Millisecond
)

var (
	errNoCatalogue = wire.Errorf(http.StatusServiceUnavailable, "the object may be in a pack, and this node has no catalogue yet")
	errNewIndex    = wire.Errorf(http.StatusServiceUnavailable, "the object may be in a pack, and this node's index has just been replaced")
)

// place is where a chunk is once its pack has been written.
type place struct {
	pack  s3.Pack
	index int
}

func (p place) chunk() title.Chunk { return p.pack.Chunks[p.index] }

func (p place) copy() copyInPack { return copyInPack{p.pack.Name, p.chunk().Hash} }

func placesIn(pack s3.Pack) []place {
	places := make([]place, len(pack.Chunks))
	for i := range places {
		places[i] = place{pack, i}
	}
	return places
}

// A locator finds the tracks that have a chunk. Its index is made from the manifests, and gives only hints: a hint's
// pack is a track's ID, and its slot a chunk's number there.
type locator struct {
	// CopyTrack reports whether another node has given the outlines a track. Set it before any use.
	CopyTrack func(context.Context, chunk.TrackID) bool
	// sought has the tracks of lost manifests that no other node has given.
	sought sync.Map

	outlines *outline.Cache
	recent   *lru.Cache[chunk.TrackID, []s3.Pack]
	// catchingUp is held during CatchUp, and guards caughtUp: the index that lacks nothing until stale is closed.
	catchingUp *semaphore.Weighted
	stale      <-chan struct{}
	caughtUp   *index.Index
	tidied     time.Time
	// enteredSaved has the tracks that were entered with no catalogue. catchingUp guards it too.
	enteredSaved map[chunk.TrackID]*index.Index
	dir          string
	// chores open and delete the index on disk, beside the requests.
	chores sync.WaitGroup

	mu        sync.Mutex
	catalogue *catalogue.Catalogue
	index     *index.Index
	closed    bool
	// entered has the manifests whose tracks are all in an index.
	entered map[title.Hash]*index.Index
}

func newLocator(outlines *outline.Cache, dir string) *locator {
	recent, _ := lru.New[chunk.TrackID, []s3.Pack](recentTracks) // The size is valid.
	// An index keeps its error.
	x, late, _ := index.OpenOrStandIn(func() (*index.Index, error) { return openIndex(dir) })
	l := &locator{
		outlines: outlines, recent: recent, catchingUp: semaphore.NewWeighted(1),
		dir: dir, index: x, entered: map[title.Hash]*index.Index{}, enteredSaved: map[chunk.TrackID]*index.Index{},
	}
	if late != nil {
		l.chores.Go(func() { l.adopt(late) })
	}
	return l
}

// openIndex includes the reads that the first CatchUp needs, so that a table which hangs gets a stand-in too.
func openIndex(dir string) (*index.Index, error) {
	x, err := index.Open(dir)
	if err != nil {
		return x, err
	}
	return x, x.ReadFingerprints()
}

// adopt puts the saved index in its stand-in's place, unless it fails to open.
func (l *locator) adopt(late index.Late) {
	saved, err := late()
	if err != nil {
		l.discard(saved)
		return
	}
	unused := saved
	l.mu.Lock()
	if !l.closed {
		unused, l.index = l.index, saved
	}
	l.mu.Unlock()
	unused.Close()
}

// discard waits for a disk that hangs, so it must not hold l.mu.
func (l *locator) discard(failed *index.Index) {
	failed.Close()
	_ = os.RemoveAll(l.dir) // Failing that, it fails again at the next start.
}

// Follow sets the catalogue, which must have been loaded. Until then, nothing is known to be absent.
func (l *locator) Follow(ctx context.Context, c *catalogue.Catalogue) error {
	err := l.catchingUp.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer l.catchingUp.Release(1)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.catalogue, l.caughtUp = c, nil
	return nil
}

// Close saves the index.
func (l *locator) Close() {
	defer l.chores.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.index.Close()
}

// current gives the catalogue, or nil, and an index that has not failed. One that has is deleted, and its successor is
// in memory until the next start.
func (l *locator) current() (*catalogue.Catalogue, *index.Index) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.index.Err() != nil && !l.closed {
		failed := l.index
		l.chores.Go(func() { l.discard(failed) })
		l.index, _ = index.Open("")
	}
	return l.catalogue, l.index
}

func (l *locator) tracksOf(ctx context.Context, manifest title.Hash) (tracks []*title.Track, err error) {
	known, err := l.outlines.Outline(ctx, manifest)
	if err != nil {
		return nil, err
	}
	for _, shape := range known.Tracks {
		track, err := l.outlines.Track(ctx, manifest, shape.ID)
		if err != nil {
			return nil, err
		}
		tracks = append(tracks, track)
	}
	return tracks, nil
}

// Learn enters one manifest's tracks, so that a viewer need not wait for all the others'.
func (l *locator) Learn(ctx context.Context, manifest title.Hash) error {
	_, x := l.current()
	if l.hasEntered(x, manifest) {
		return nil
	}
	tracks, err := l.tracksOf(ctx, manifest)
	if err != nil {
		return err
	}
	for _, track := range tracks {
		err := enter(x, track)
		if err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entered[manifest] = x
	return nil
}

// learnSaved enters the tracks in the node's folder. One that starts on a full disk has no catalogue, and an empty index.
func (l *locator) learnSaved(ctx context.Context, x *index.Index) {
	for _, id := range l.outlines.SavedTracks(ctx) {
		if l.enteredSaved[id] == x || ctx.Err() != nil {
			continue
		}
		track, err := l.outlines.SavedTrack(ctx, id)
		if err == nil && enter(x, track) == nil {
			l.enteredSaved[id] = x
		}
	}
}

func enter(x *index.Index, track *title.Track) error {
	return x.Add(uint64(track.ID), 0, func() []index.Hint { return hintsOf(track) }) // An ID is its track's fingerprint.
}

func hintsOf(track *title.Track) []index.Hint {
	hints := make([]index.Hint, len(track.Chunks))
	for i, c := range track.Chunks {
		hints[i] = index.Hint{Hash: c.Hash, Place: index.Place{Pack: uint64(track.ID), Slot: uint32(i)}}
	}
	// Silence may be one chunk a thousand times.
	return slices.CompactFunc(hints, func(a, b index.Hint) bool { return a.Hash == b.Hash })
}

func (l *locator) hasEntered(x *index.Index, manifest title.Hash) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entered[manifest] == x
}

func (l *locator) learned() []title.Hash {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Keys(l.entered))
}

// confirm returns nil once the mirror has every version that was committed before the call, and otherwise a 503.
func (l *locator) confirm(ctx context.Context) error {
	c, _ := l.current()
	if c == nil {
		return errNoCatalogue
	}
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	err := c.Sync(ctx)
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "the object may be in a pack that this node has not heard of: %v", err)
	}
	return nil
}

// CatchUp returns nil once the index has every version in the mirror, but for tracks that are lost.
func (l *locator) CatchUp(ctx context.Context) error {
	err := l.catchingUp.Acquire(ctx, 1)
	if err != nil {
		return err
	}
	defer l.catchingUp.Release(1)
	c, x := l.current()
	if c == nil {
		l.learnSaved(ctx, x)
		return errNoCatalogue
	}
	select {
	case <-l.stale:
	default:
		if l.caughtUp == x {
			return nil
		}
	}
	l.stale, l.caughtUp = c.Advanced(), nil
	var group errgroup.Group
	group.SetLimit(learners)
	lacking := slices.DeleteFunc(c.Roots(catalogue.Titles), func(manifest title.Hash) bool { return l.hasEntered(x, manifest) })
	for _, manifest := range lacking {
		group.Go(func() error {
			if err := l.Learn(ctx, manifest); !blob.Lost(err) {
				return err
			}
			return l.learnLost(ctx, c, x, manifest)
		})
	}
	err = group.Wait()
	if !slices.ContainsFunc(lacking, func(manifest title.Hash) bool { return !l.hasEntered(x, manifest) }) { // A lost one may be mended.
		l.caughtUp = x
	}
	return err
}

// Tidy forgets the versions that have been purged, unless it has lately. Only one caller may use it.
func (l *locator) Tidy(ctx context.Context) {
	c, x := l.current()
	if c == nil || time.Since(l.tidied) < tidyEvery {
		return
	}
	l.tidied = time.Now()
	_, _ = x.Tidy(ctx, keptTracks{c}) // What stays only takes room.
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.entered, func(manifest title.Hash, _ *index.Index) bool { return !c.Library.HasManifest(manifest) })
}

// keptTracks implements index.Truth.
type keptTracks struct{ catalogue *catalogue.Catalogue }

func (k keptTracks) HasPack(track uint64) bool {
	_, kept := k.catalogue.Library.ManifestOf(chunk.TrackID(track))
	return kept
}

func (k keptTracks) Has(at index.Place) bool { return k.HasPack(at.Pack) }

// places yields where a chunk would be in each track that the index leads to, and that really has it.
func (l *locator) places(ctx context.Context, hash title.Hash) iter.Seq2[place, error] {
	return func(yield func(place, error) bool) {
		c, x := l.current()
		hints, err := x.Find(hash)
		if err != nil {
			yield(place{}, err)
			return
		}
		for _, hint := range hints {
			packs, err := l.packsOf(ctx, c, chunk.TrackID(hint.Pack))
			if err != nil && !blob.Lost(err) && !yield(place{}, err) {
				return
			}
			at, isPacked := placeIn(packs, int(hint.Slot))
			if isPacked && at.chunk().Hash == hash && !yield(at, nil) {
				return
			}
		}
	}
}

// packsOf gives none for a track that has been purged. With no catalogue, it goes by the saved tracks.
func (l *locator) packsOf(ctx context.Context, c *catalogue.Catalogue, id chunk.TrackID) ([]s3.Pack, error) {
	var manifest title.Hash
	if c != nil {
		var kept bool
		manifest, kept = c.Library.ManifestOf(id)
		if !kept {
			return nil, nil
		}
	}
	if packs, isRecent := l.recent.Get(id); isRecent {
		return packs, nil
	}
	track, err := l.outlines.Track(ctx, manifest, id)
	if err != nil {
		return nil, err
	}
	packs := s3.PacksOf(track.Chunks)
	l.recent.Add(id, packs)
	return packs, nil
}

func placeIn(packs []s3.Pack, index int) (place, bool) {
	for _, pack := range packs {
		if index < len(pack.Chunks) {
			return place{pack, index}, true
		}
		index -= len(pack.Chunks)
	}
	return place{}, false
}
