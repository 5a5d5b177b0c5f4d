package origin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/duty"
)

// lostChunk is one of which no node has given a copy.
type lostChunk struct {
	title.Chunk
	id chunk.ID
}

// Losses gives the chunks that this node could get from no other. They are unknown until it has checked its titles.
func (h *Hooks) Losses() duty.Losses { return *cmp.Or(h.losses.Load(), &duty.Losses{Unknown: true}) }

func (h *Hooks) setLosses(lost []lostChunk, unchecked []chunk.TrackID) {
	marked, prints := make([]duty.Loss, len(lost)), make([]duty.Print, len(lost))
	for i, c := range lost {
		marked[i], prints[i] = duty.Loss{ID: c.id, Mark: duty.MarkOf(c.Hash)}, duty.Print{ID: c.id, Size: c.Size, Hash: c.Hash}
	}
	h.losses.Store(new(duty.NewLosses(marked, unchecked).WithPrints(prints)))
}

// tellCity says what access points must keep, and has that fetched unless a round is under way.
func (m *maintainer) tellCity(ctx context.Context) {
	hasHealed := m.shortfall.Load() != nil
	if m.name != catalogue.Titles || m.hooks.FromCity == nil || !hasHealed {
		return
	}
	bounded, cancel := context.WithTimeout(ctx, cityRound)
	defer cancel()
	isClosed := m.catalogue.Withheld.IsClosed() // The lost versions of an unchecked one have yet to be handed back.
	lost, unchecked := m.lostChunks(bounded)
	if len(unchecked) == 0 || !isClosed {
		m.hooks.setLosses(lost, unchecked)
	}
	if len(lost) > 0 {
		select {
		case m.wanted <- lost:
		default:
		}
	}
}

// lostChunks finds what the last heal lacked in the tracks of the titles that are not whole, and the tracks that it may
// have failed to check. One that no node can read is among those, since mending its manifest may show lost chunks.
// After a restore, sites may hold the same bytes under any track that was lost. Those of release 6 don't know duty.AnyTrack, and
// are told the lost tracks of the same title.
func (m *maintainer) lostChunks(ctx context.Context) (chunks []lostChunk, unchecked []chunk.TrackID) {
	short := m.lacks()
	if short.objects() == 0 {
		return nil, nil
	}
	lostEverywhere := m.shelf.VerdictsOn(short.lost)
	for _, root := range m.unchecked(m.catalogue.Roots(m.name)) {
		tracks, err := m.manifests.tracksOf(ctx, root)
		if err != nil || short.unstored > 0 || short.lost[root] && !lostEverywhere[root] {
			version, _ := m.catalogue.Library.VersionOf(root) // One that has been purged has no tracks.
			unchecked = append(unchecked, version.Tracks...)
			for _, later := range m.catalogue.Library.LostVersions(version.Name()) {
				unchecked = append(append(unchecked, later.Track), later.Kept...)
			}
			if err != nil && version.IsRestoredIn(m.catalogue.Era()) {
				unchecked = append(unchecked, duty.AnyTrack)
			}
		}
		for _, track := range tracks {
			for i, c := range track.Chunks {
				if short.lost[c.Hash] {
					chunks = append(chunks, lostChunk{c, chunk.ID{Track: track.ID, Index: int32(i)}})
				}
			}
		}
	}
	return chunks, unchecked
}

// serveLost lists the objects that any node could get from no other. It gives none only if this node has judged all.
func (h *storeHealth) serveLost(r *http.Request) ([]title.Hash, error) {
	if h.config.S3 != nil { // While the whole bucket can't be read, nothing is known of any one object.
		_, err := h.stores.bucket().Note(r.Context(), noteOwner)
		if err != nil {
			return nil, wire.Errorf(http.StatusServiceUnavailable, "%s can't read its bucket: %v", h.group.Self.Name, err)
		}
	}
	told, judged := make([]replica.Losses, len(h.maintainers)), make([]bool, len(h.maintainers))
	var asking sync.WaitGroup
	for i, m := range h.maintainers {
		asking.Go(func() { told[i] = m.shelf.PeersLosses(r.Context()) })
		asking.Go(func() { judged[i] = m.awaitVerdict(r.Context()) })
	}
	asking.Wait()
	lost := map[title.Hash]bool{}
	for i, m := range h.maintainers {
		maps.Copy(lost, setOf(told[i].Objects))
		maps.Copy(lost, m.lacks().lost)
	}
	if len(lost) == 0 && slices.Contains(judged, false) {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "%s is still finding out what it lacks", h.group.Self.Name)
	}
	return slices.AppendSeq([]title.Hash{}, maps.Keys(lost)), nil
}

// awaitVerdict reports whether the maintainer soon finds every root whole, or knows what it lacks.
func (m *maintainer) awaitVerdict(ctx context.Context) bool {
	if shared, isBucket := m.backend.(*bucketBackend); isBucket {
		shared.traceMisses(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, stateWait)
	defer cancel()
	roots := m.catalogue.Roots(m.name)
	for m.lacks().objects() == 0 {
		roots = m.unchecked(roots)
		if len(roots) == 0 {
			break
		}
		if !pause.For(ctx, settleWait/5) {
			return false
		}
	}
	return m.config.S3 == nil || m.lacks().storeErr == nil
}

// mendBlobs puts on their own shelf those of an upload's objects that the catalogue keeps as blobs, or has written off.
func (b *blobStore) mendBlobs(ctx context.Context, upload []title.Object) error {
	var blobs []title.Object
	for _, object := range upload {
		if b.catalogue.Shelves.IsWrittenOff(object.Hash) {
			_, err := b.PutBlob(ctx, slices.Clone(object.Data))
			if err != nil {
				return err
			}
			continue
		}
		if b.catalogue.Shelves.HasBlob(object.Hash) {
			blobs = append(blobs, title.Object{Hash: object.Hash, Data: slices.Clone(object.Data)}) // The upload's memory is used again.
		}
	}
	if len(blobs) == 0 {
		return nil
	}
	return b.blobs.Put(ctx, blobs, func() {})
}

// tellLosses follows a heal of some roots.
func (m *maintainer) tellLosses(lost map[title.Hash]bool, roots []title.Hash) {
	var losses replica.Losses
	if len(lost) > 0 {
		losses = replica.Losses{Objects: slices.Collect(maps.Keys(lost)), Roots: m.unchecked(roots)}
	}
	m.shelf.SetLosses(losses)
}
