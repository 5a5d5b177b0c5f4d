// Package packed is the titles' store in a bucket, where a chunk is loose, under a key of its own, or in a pack.
//
// Every object is put loose. A version holds a chunk if that is loose, or is in a pack of the version's own tracks.
// Count and Holds go by that rule. Everything else takes a chunk from any version's pack.
package packed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/keep/origin/outline"
	"velmora.example/roadside.git/internal/media/title"
)

// mostFailedPacks is how many one read tries, while the bucket may be away.
const mostFailedPacks = 3

// Store is a blob.Store.
type Store struct {
	// OnDamage is told of each damaged copy in a pack, since Open hides that if another is whole. Set it before any use.
	OnDamage func(error)

	*locator
	bucket *s3.Store
	// written has the names of the packs that were there when last asked after. It only says where to look first.
	written sync.Map
	// damaged has each copyInPack that was wrong when last read, and untraced the hashes of those until TakeDamaged.
	damaged, untraced sync.Map
	// unreadable has the last *refusal of each pack that the bucket keeps, and does not give.
	unreadable sync.Map
}

type copyInPack struct{ pack, chunk title.Hash }

// New keeps an index in a folder, or in memory if that folder's disk has less than keepFree bytes left.
func New(bucket *s3.Store, outlines *outline.Cache, indexDir string, keepFree uint64) *Store {
	if blob.CheckRoom(filepath.Dir(indexDir), 0, keepFree) != nil {
		indexDir = ""
	}
	return &Store{locator: newLocator(outlines, indexDir), bucket: bucket}
}

// Put implements blob.Store.
func (s *Store) Put(ctx context.Context, objects []title.Object) error {
	return s.bucket.Put(ctx, objects)
}

// Delete implements blob.Store, for loose objects and whole packs.
func (s *Store) Delete(ctx context.Context, hashes []title.Hash) error {
	return s.bucket.Delete(ctx, hashes)
}

type looseKey struct{}

// OnlyLoose has Open look in no pack. The outlines must read manifests so, since a search of the packs waits for them.
func OnlyLoose(ctx context.Context) context.Context { return context.WithValue(ctx, looseKey{}, true) }

// Open implements blob.Store. It tries the packs last in any case, so it misses no chunk that moves into one meanwhile.
// No copy's failure keeps it from the others.
func (s *Store) Open(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	if ctx.Value(looseKey{}) != nil {
		return s.bucket.Open(ctx, hash)
	}
	failed := failedReads{}
	for at, err := range s.places(ctx, hash) {
		if err != nil || !s.isLikely(at) {
			continue
		}
		reader, err := s.openUnlessFailed(ctx, at, failed)
		if err == nil {
			return reader, nil
		}
	}
	reader, loose := s.bucket.Open(ctx, hash)
	if loose == nil {
		return reader, nil
	}
	reader, err := s.openInAnyPack(ctx, hash, failed, loose)
	if !blob.Lost(err) {
		return reader, err
	}
	behind := s.confirm(ctx) // It may be in the pack of a version that this node has yet to hear of.
	if behind != nil {
		return nil, behind
	}
	return s.openInAnyPack(ctx, hash, failed, err)
}

// failedReads has, for one Open, the packs that could not be read.
type failedReads map[title.Hash]error

// openUnlessFailed keeps a bucket that is away from being asked for each pack, since every film may have one chunk.
func (s *Store) openUnlessFailed(ctx context.Context, at place, failed failedReads) (io.ReadSeekCloser, error) {
	if err := failed[at.pack.Name]; err != nil {
		return nil, err
	}
	if len(failed) >= mostFailedPacks {
		return nil, fmt.Errorf("S3: %d packs that have the chunk %s can't be read", len(failed), at.chunk().Hash)
	}
	reader, err := s.openAt(ctx, at)
	if s3.IsRefusal(err) || err != nil && !blob.Lost(err) {
		failed[at.pack.Name] = err
	}
	return reader, err
}

func (s *Store) isLikely(at place) bool {
	_, written := s.written.Load(at.pack.Name)
	return written && !s.isDamaged(at)
}

func (s *Store) isDamaged(at place) bool {
	_, damaged := s.damaged.Load(at.copy())
	return damaged || s.refusalOf(at.pack) != nil
}

// openInAnyPack follows another read's failure. Its own is a loss only if every read has shown one.
func (s *Store) openInAnyPack(ctx context.Context, hash title.Hash, failed failedReads, failure error) (io.ReadSeekCloser, error) {
	_, caughtUp := s.current()
	doubt := s.CatchUp(ctx)
	for at, err := range s.places(ctx, hash) {
		if err != nil {
			doubt = err
			continue
		}
		reader, err := s.openUnlessFailed(ctx, at, failed)
		switch {
		case err == nil:
			return reader, nil
		case !blob.Lost(err):
			doubt = err
		case blob.Lost(failure) && !s3.IsRefusal(failure) && errors.Is(err, title.ErrWrongBytes):
			failure = err
		}
	}
	if _, searched := s.current(); searched != caughtUp {
		doubt = errNewIndex
	}
	return nil, cmp.Or(doubt, failure)
}

func (s *Store) openAt(ctx context.Context, at place) (io.ReadSeekCloser, error) {
	data, damaged, err := s.readChunk(ctx, at)
	switch {
	case damaged:
		s.noteDamage(at)
	case err == nil:
		s.written.Store(at.pack.Name, true)
		s.damaged.Delete(at.copy())
	case errors.Is(err, blob.ErrNotFound):
		s.written.Delete(at.pack.Name)
	}
	if err != nil {
		return nil, err
	}
	return blob.InMemory(data), nil
}

func (s *Store) noteDamage(at place) {
	s.untraced.Store(at.chunk().Hash, true)
	_, known := s.damaged.Swap(at.copy(), true)
	if !known {
		s.OnDamage(fmt.Errorf("S3: the chunk %s in the pack %s: %w", at.chunk().Hash, at.pack.Name, title.ErrWrongBytes))
	}
}

// Unpacked reads those of a pack's chunks that are wanted, and gives the ones that it does not have whole.
func (s *Store) Unpacked(ctx context.Context, pack s3.Pack, wanted func(title.Chunk) bool) (unpacked []title.Chunk, err error) {
	first, end := slices.IndexFunc(pack.Chunks, wanted), len(pack.Chunks)
	if first < 0 {
		return nil, nil
	}
	for !wanted(pack.Chunks[end-1]) {
		end--
	}
	whole, err := s.bucket.CheckPack(ctx, pack, first, end)
	for i, isWhole := range whole {
		if c := pack.Chunks[first+i]; !isWhole && wanted(c) {
			unpacked = append(unpacked, c)
		}
	}
	return unpacked, err
}

// TakeDamaged gives the loose objects that were damaged when last read, and the chunks found so in packs since the last call.
func (s *Store) TakeDamaged() []title.Hash {
	hashes := s.bucket.Damaged()
	for hash := range s.untraced.Range {
		s.untraced.Delete(hash)
		hashes = append(hashes, hash.(title.Hash))
	}
	return hashes
}

// Listing lists the bucket, and notes its packs.
func (s *Store) Listing(ctx context.Context) (*s3.Listing, error) {
	listing, err := s.bucket.Listing(ctx)
	if err != nil {
		return nil, err
	}
	for name := range s.written.Range {
		if _, listed := listing.Packs[name.(title.Hash)]; !listed {
			s.written.Delete(name)
		}
	}
	for name := range listing.Packs {
		s.written.Store(name, true)
	}
	return listing, nil
}

// List implements blob.Store. It gives an object once for each of its copies.
func (s *Store) List(ctx context.Context) iter.Seq2[title.Hash, error] {
	return blob.HashesIn(s.Pages(ctx, ""))
}

// packsOf, and a manifest's hash, is the End of the page that has its packed chunks.
const packsOf = "the packs of "

// Pages implements blob.Store. The loose objects come first, and then a page for each version's packs.
func (s *Store) Pages(ctx context.Context, after string) iter.Seq2[blob.Page, error] {
	return func(yield func(blob.Page, error) bool) {
		last, inPacks := strings.CutPrefix(after, packsOf)
		if !inPacks {
			for page, err := range s.bucket.Pages(ctx, after) {
				if !yield(page, err) || err != nil {
					return
				}
			}
			last = ""
		}
		listing, err := s.Listing(ctx)
		if err != nil {
			yield(blob.Page{}, err)
			return
		}
		manifests := s.learned()
		slices.SortFunc(manifests, func(a, b title.Hash) int { return slices.Compare(a[:], b[:]) })
		for _, manifest := range manifests {
			if manifest.String() > last && !yield(s.pageOf(ctx, manifest, listing), nil) {
				return
			}
		}
	}
}

func (s *Store) pageOf(ctx context.Context, manifest title.Hash, listing *s3.Listing) blob.Page {
	tracks, err := s.tracksOf(ctx, manifest)
	page := blob.Page{End: packsOf + manifest.String(), Unread: err}
	var places []place
	for _, track := range tracks {
		for _, pack := range s3.PacksOf(track.Chunks) {
			if listing.HasPack(pack) {
				page.Hashes = append(page.Hashes, title.Hashes(pack.Chunks)...)
				places = append(places, placesIn(pack)...)
			}
		}
	}
	page.OpenCopy = func(ctx context.Context, i int) (io.ReadSeekCloser, error) { return s.openHeld(ctx, places[i]) }
	return page
}

// openHeld opens the copy by which a pack's versions hold a chunk: that in the pack, or the loose one that has mended it.
func (s *Store) openHeld(ctx context.Context, at place) (io.ReadSeekCloser, error) {
	reader, inPack := s.openAt(ctx, at)
	if !errors.Is(inPack, title.ErrWrongBytes) {
		return reader, inPack
	}
	reader, err := s.bucket.Open(ctx, at.chunk().Hash)
	if err != nil {
		return nil, inPack
	}
	return reader, nil
}
