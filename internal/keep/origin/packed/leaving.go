package packed

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/media/title"
)

// Leaving is some packs that no version names. One may have the last good copy of a chunk that a version shares, so
// each version is given to Rescue before they are deleted.
type Leaving struct {
	store  *Store
	adding sync.Mutex
	packs  map[title.Hash]bool
	// stems has the start of the hash of each of their chunks. Where two share one, a chunk is read that need not be.
	stems map[uint64]bool
	// Manifests are all that says what is in the packs, so they must be deleted last.
	Manifests []title.Hash
	// Unknown must stay for now: the packs whose manifests were not found, and the objects that Unread may have hidden those in.
	// Rescue adds each pack that it can't read, with its manifest.
	Unknown []title.Hash
	Unread  error
}

func stemOf(c title.Chunk) uint64 { return binary.BigEndian.Uint64(c.Hash[:]) }

// Leaving finds what is in some packs, from the manifests among some loose objects. No reader could find a chunk in a pack
// that has none.
func (s *Store) Leaving(ctx context.Context, packs, loose []title.Hash) *Leaving {
	l := &Leaving{store: s, packs: map[title.Hash]bool{}, stems: map[uint64]bool{}}
	for _, name := range packs {
		l.packs[name] = true
	}
	undescribed := maps.Clone(l.packs)
	unread, failure := tryEach(loose, func(hash title.Hash) error {
		named, err := l.packsNamedBy(ctx, hash)
		l.add(hash, named, undescribed)
		return err
	})
	if failure != nil && len(undescribed) > 0 {
		l.Unknown, l.Unread = slices.AppendSeq(unread, maps.Keys(undescribed)), failure
	}
	return l
}

// tryEach tries several objects at once. It gives those that failed, and the error of one.
func tryEach(objects []title.Hash, try func(title.Hash) error) (failed []title.Hash, failure error) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(copiers)
	for _, hash := range objects {
		group.Go(func() error {
			err := try(hash)
			if err == nil {
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			failed = append(failed, hash)
			return fmt.Errorf("object %s: %w", hash, err)
		})
	}
	failure = group.Wait()
	return failed, failure
}

func (l *Leaving) add(manifest title.Hash, packs []s3.Pack, undescribed map[title.Hash]bool) {
	l.adding.Lock()
	defer l.adding.Unlock()
	if len(packs) > 0 {
		l.Manifests = append(l.Manifests, manifest)
	}
	for _, pack := range packs {
		delete(undescribed, pack.Name)
		for _, c := range pack.Chunks {
			l.stems[stemOf(c)] = true
		}
	}
}

// packsNamedBy gives none for an object that is no manifest, or that another node's sweep has deleted after its packs.
func (l *Leaving) packsNamedBy(ctx context.Context, object title.Hash) (packs []s3.Pack, err error) {
	encoded, err := l.store.bucket.Head(ctx, object, title.MagicBytes)
	if title.IsManifest(encoded) {
		encoded, err = blob.ReadAll(l.store.bucket.Open(ctx, object))
	}
	if err != nil && !blob.Lost(err) {
		return nil, err
	}
	if manifest, err := title.Decode(encoded); err == nil {
		for i := range manifest.Tracks {
			packs = append(packs, s3.PacksOf(manifest.Tracks[i].Chunks)...)
		}
	}
	return slices.DeleteFunc(packs, func(pack s3.Pack) bool { return !l.packs[pack.Name] }), nil
}

func (l *Leaving) mayHave(c title.Chunk) bool { return l.stems[stemOf(c)] }

// Rescue reads the copy by which a track holds each chunk that the packs have. If that is not read whole, it puts theirs
// loose. It gives the chunks that the track needs loose.
func (l *Leaving) Rescue(ctx context.Context, track []title.Chunk) (loose []title.Chunk, err error) {
	if !slices.ContainsFunc(track, l.mayHave) {
		return nil, nil
	}
	own := s3.PacksOf(track)
	if len(own) == 0 {
		loose = l.shared(track)
	}
	for _, pack := range own {
		unpacked, err := l.store.Unpacked(ctx, pack, l.mayHave)
		if err != nil {
			unpacked = l.shared(pack.Chunks)
		}
		loose = append(loose, unpacked...)
	}
	return loose, l.copyOut(ctx, l.store.lostLoose(ctx, loose))
}

func (l *Leaving) shared(chunks []title.Chunk) []title.Chunk {
	return slices.DeleteFunc(slices.Clone(chunks), func(c title.Chunk) bool { return !l.mayHave(c) })
}

// lostLoose picks the chunks whose loose copies it can't read whole.
func (s *Store) lostLoose(ctx context.Context, chunks []title.Chunk) map[title.Hash]bool {
	unread, _ := tryEach(title.Hashes(chunks), func(hash title.Hash) error { // Whatever the cause, they are put anew.
		_, err := blob.ReadAll(s.bucket.Open(ctx, hash))
		return err
	})
	lost := map[title.Hash]bool{}
	for _, hash := range unread {
		lost[hash] = true
	}
	return lost
}

// copyOut puts loose those of some chunks that the packs have whole. It reads the manifests again, since a night's
// would not fit in memory.
func (l *Leaving) copyOut(ctx context.Context, lost map[title.Hash]bool) error {
	for i := 0; i < len(l.Manifests) && len(lost) > 0; i++ {
		packs, err := l.packsNamedBy(ctx, l.Manifests[i])
		if err != nil {
			return err
		}
		for _, pack := range packs {
			err := l.copyOutOf(ctx, l.Manifests[i], pack, lost)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Leaving) copyOutOf(ctx context.Context, manifest title.Hash, pack s3.Pack, lost map[title.Hash]bool) error {
	for i, c := range pack.Chunks {
		if !lost[c.Hash] {
			continue
		}
		data, _, err := l.store.bucket.ReadChunk(ctx, pack, i)
		if blob.Lost(err) {
			continue
		}
		if err != nil {
			l.Unknown, l.Unread = append(l.Unknown, pack.Name, manifest), err
			return nil
		}
		err = l.store.Put(ctx, []title.Object{{Hash: c.Hash, Data: data}})
		if err != nil {
			return err
		}
		delete(lost, c.Hash)
	}
	return nil
}
