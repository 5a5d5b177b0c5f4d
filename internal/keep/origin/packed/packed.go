// Package packed is the titles' store in a bucket, where a chunk is loose, under a key of its own, or in a pack.
//
// Every object is put loose. A version holds a chunk if that is loose, or is in a pack of the version's own tracks.
// Only Count goes by that rule. Everything else takes a chunk from any version's pack.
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

// Store is a blob.Store.
type Store struct {
	*locator
	bucket *s3.Store
	// written has the names of the packs that were there when last asked after. It only says where to look first.
	written sync.Map
	// damaged has each copyInPack that was wrong when last read, and unmended the hashes of those for which no other is known.
	damaged, unmended sync.Map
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
func (s *Store) Open(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	if ctx.Value(looseKey{}) != nil {
		return s.bucket.Open(ctx, hash)
	}
	for at, err := range s.places(ctx, hash) {
		if err != nil || !s.isLikely(at) {
			continue
		}
		reader, err := s.openAt(ctx, at)
		if !blob.Lost(err) {
			return reader, err
		}
	}
	reader, err := s.bucket.Open(ctx, hash)
	if !blob.Lost(err) {
		return reader, err
	}
	return s.openInAnyPack(ctx, hash, err)
}

func (s *Store) isLikely(at place) bool {
	_, written := s.written.Load(at.pack.Name)
	return written && !s.isDamaged(at)
}

func (s *Store) isDamaged(at place) bool {
	_, damaged := s.damaged.Load(at.copy())
	return damaged
}

func (s *Store) openInAnyPack(ctx context.Context, hash title.Hash, loss error) (io.ReadSeekCloser, error) {
	doubt := s.CatchUp(ctx)
	for at, err := range s.places(ctx, hash) {
		if err != nil {
			doubt = err
			continue
		}
		reader, err := s.openAt(ctx, at)
		if !blob.Lost(err) {
			return reader, err
		}
		if errors.Is(err, title.ErrWrongBytes) {
			s.unmended.Store(hash, true)
			loss = err
		}
	}
	return nil, cmp.Or(doubt, loss)
}

func (s *Store) openAt(ctx context.Context, at place) (io.ReadSeekCloser, error) {
	objects, err := s.bucket.ReadPack(ctx, at.pack, at.index, at.index+1)
	if errors.Is(err, blob.ErrNotFound) {
		s.written.Delete(at.pack.Name)
	}
	if err != nil {
		return nil, err
	}
	s.written.Store(at.pack.Name, true)
	err = title.Verify(objects...)
	if err != nil {
		s.damaged.Store(at.copy(), true)
		return nil, fmt.Errorf("S3: the pack %s: %w", at.pack.Name, err)
	}
	s.damaged.Delete(at.copy())
	return blob.InMemory(objects[0].Data), nil
}

// Damaged gives the objects that were damaged when this process last read them, and have not been counted since.
func (s *Store) Damaged() []title.Hash {
	hashes := s.bucket.Damaged()
	for hash := range s.unmended.Range {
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
	for _, track := range tracks {
		for _, pack := range s3.PacksOf(track.Chunks) {
			if listing.HasPack(pack) {
				page.Hashes = append(page.Hashes, title.Hashes(pack.Chunks)...)
			}
		}
	}
	return page
}
