package origin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/outline"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// tidyEvery is the time between two looks for the outlines of purged versions.
const tidyEvery = time.Minute

// outlineWait lets the read of one title go round a disk that hangs.
const outlineWait = 10 * time.Second

var errPurged = errors.New("the version has been purged")

// manifestReader gives the manifests, outlines and tracks of the catalogue's versions. It does not ask who wants them.
type manifestReader struct {
	catalogue *catalogue.Catalogue
	finder    *finder
	gates     *gates
	outlines  *outline.Cache
	titles    *replica.Shelf
	syncer    *mirrorSync
	copyTrack func(ctx context.Context, id chunk.TrackID) bool
}

// tracksOf gives a manifest's tracks, or errPurged. It goes by the catalogue's IDs, which are hashes of the tracks,
// and so trusts nothing that is saved here.
func (m *manifestReader) tracksOf(ctx context.Context, manifest title.Hash) (tracks []*title.Track, err error) {
	version, exists := m.catalogue.Library.VersionOf(manifest)
	if !exists {
		return nil, errPurged
	}
	if len(version.Tracks) == 0 {
		return nil, fmt.Errorf("the catalogue has no tracks for the manifest %s", manifest)
	}
	for _, id := range version.Tracks {
		track, err := m.outlines.Track(ctx, manifest, id)
		if blob.Lost(err) && m.copyTrack(ctx, id) {
			track, err = m.outlines.Track(ctx, manifest, id)
		}
		if err != nil {
			return nil, err
		}
		tracks = append(tracks, track)
	}
	return tracks, nil
}

// checkManifest reads a manifest's bytes, so that its outline can't hide their loss. Its errors include errPurged.
func (m *manifestReader) checkManifest(ctx context.Context, manifest title.Hash) error {
	_, err := m.titles.Read(ctx, manifest)
	version, exists := m.catalogue.Library.VersionOf(manifest)
	if !exists {
		return errPurged
	}
	if blob.Lost(err) && m.outlines.Forget(ctx, manifest, version.Tracks) {
		m.catalogue.Library.Relist()
	}
	if err != nil {
		return fmt.Errorf("manifest %s: %w", manifest, err)
	}
	m.outlines.Found(ctx, manifest)
	return nil
}

// chunksNamedBy checks a manifest, and gives its chunks, or errPurged. For one that is lost, the saved tracks will do.
func (m *manifestReader) chunksNamedBy(ctx context.Context, manifest title.Hash) ([]title.Chunk, error) {
	err := m.checkManifest(ctx, manifest)
	if err != nil && !blob.Lost(err) {
		return nil, err
	}
	tracks, err := m.tracksOf(ctx, manifest)
	lists := make([][]title.Chunk, len(tracks))
	for i, track := range tracks {
		lists[i] = track.Chunks
	}
	return slices.Concat(lists...), err
}

// isInNoVersion reports whether the current catalogue is sure to have no such chunk.
func (m *manifestReader) isInNoVersion(r *http.Request, hash title.Hash) bool {
	ctx := r.Context()
	if m.gates.askEtcd(ctx, m.catalogue.Sync) != nil {
		return false
	}
	all := func() []title.Hash { return m.catalogue.Roots(catalogue.Titles) }
	has := func(manifest title.Hash) (bool, error) {
		if !m.catalogue.Library.HasManifest(manifest) {
			return false, nil
		}
		return m.outlines.Has(ctx, manifest, hash)
	}
	found, err := m.finder.find(ctx, r.RemoteAddr, all, has)
	return !found && err == nil
}

// keepOutlines loads the outlines, so that a new leader need not, and then drops those of purged versions, until ctx ends.
func (m *manifestReader) keepOutlines(ctx context.Context) {
	var tidied time.Time
	for running := true; running; running = pause.For(ctx, tidyEvery) {
		purged, kept := m.catalogue.Library.LastPurge(), map[title.Hash][]chunk.TrackID{}
		for _, manifest := range m.catalogue.Roots(catalogue.Titles) {
			_, _ = m.outlines.Outline(ctx, manifest) // The maintainer tells of one that can't be read.
		}
		if purged.Equal(tidied) {
			continue
		}
		for _, manifest := range m.catalogue.Roots(catalogue.Titles) {
			version, _ := m.catalogue.Library.VersionOf(manifest)
			kept[manifest] = version.Tracks
		}
		m.outlines.Keep(ctx, kept)
		tidied = purged
	}
}

// Catalogue implements Services.
func (m *manifestReader) Catalogue(ctx context.Context) ([]Listing, <-chan struct{}, error) {
	if err := m.syncer.SyncCatalogue(ctx); err != nil {
		return nil, nil, err
	}
	titles, changed := m.catalogue.Library.Titles()
	listings := make([]Listing, len(titles))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, entry := range titles {
		if known := m.outlines.InMemory(entry.Manifest); known != nil { // Every status asks, and a goroutine for each title would wait its turn behind the planner.
			listings[i] = Listing{Title: entry, Tracks: known.Tracks, Lack: known.Lack}
			continue
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, outlineWait)
			defer cancel()
			read, err := m.outlines.Outline(ctx, entry.Manifest)
			if blob.Lost(err) {
				listings[i] = Listing{Title: entry, Unreadable: m.catalogue.Library.Tracks(entry)}
				return nil
			} else if err != nil {
				return fmt.Errorf("title %q: %w", entry.Name, err)
			}
			listings[i] = Listing{Title: entry, Tracks: read.Tracks, Lack: read.Lack}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	return listings, changed, nil
}

// Track implements Services.
func (m *manifestReader) Track(ctx context.Context, id chunk.TrackID) (*title.Track, error) {
	digest, known := m.catalogue.Library.ManifestOf(id)
	if !known { // The mirror may be a moment behind.
		err := m.gates.askEtcd(ctx, m.catalogue.Sync)
		if err != nil {
			return nil, err
		}
		digest, known = m.catalogue.Library.ManifestOf(id)
	}
	if known {
		track, err := m.outlines.Track(ctx, digest, id)
		if blob.Lost(err) { // As for a lost chunk, so that a rollout goes on without it.
			return nil, wire.Errorf(http.StatusNotFound, "track %d is lost: %v", id, err)
		}
		return track, err
	}
	return nil, wire.Errorf(http.StatusNotFound, "there is no track %d", id)
}

// Purged implements Services.
func (m *manifestReader) Purged(id chunk.TrackID) bool {
	_, known := m.catalogue.Library.ManifestOf(id)
	return !known
}
