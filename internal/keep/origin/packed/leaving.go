package packed

import (
	"context"
	"encoding/binary"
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
	store *Store
	packs map[title.Hash]bool
	// stems has the start of the hash of each of their chunks. Where two share one, a chunk is read that need not be.
	stems map[uint64]bool
	// Manifests are all that says what is in the packs, so they must be deleted last.
	Manifests []title.Hash
}

func stemOf(c title.Chunk) uint64 { return binary.BigEndian.Uint64(c.Hash[:]) }

// Leaving finds what is in some packs, from the manifests among some loose objects. No reader could find a chunk in a pack
// that has none.
func (s *Store) Leaving(ctx context.Context, packs, loose []title.Hash) (*Leaving, error) {
	l := &Leaving{store: s, packs: map[title.Hash]bool{}, stems: map[uint64]bool{}}
	for _, name := range packs {
		l.packs[name] = true
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiers)
	for _, hash := range loose {
		group.Go(func() error {
			named, err := l.packsNamedBy(ctx, hash)
			mu.Lock()
			defer mu.Unlock()
			l.add(hash, named)
			return err
		})
	}
	return l, group.Wait()
}

func (l *Leaving) add(manifest title.Hash, packs []s3.Pack) {
	if len(packs) > 0 {
		l.Manifests = append(l.Manifests, manifest)
	}
	for _, pack := range packs {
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

// Rescue reads the copy by which a track holds each chunk that the packs have. If that is not whole, it puts theirs
// loose. It gives the chunks that the track needs loose.
func (l *Leaving) Rescue(ctx context.Context, track []title.Chunk) (loose []title.Chunk, err error) {
	if !slices.ContainsFunc(track, l.mayHave) {
		return nil, nil
	}
	own := s3.PacksOf(track)
	if len(own) == 0 {
		loose = slices.DeleteFunc(slices.Clone(track), func(c title.Chunk) bool { return !l.mayHave(c) })
	}
	for _, pack := range own {
		unpacked, err := l.store.Unpacked(ctx, pack, l.mayHave)
		if err != nil {
			return nil, err
		}
		loose = append(loose, unpacked...)
	}
	lost, err := l.store.lostLoose(ctx, loose)
	if err != nil {
		return nil, err
	}
	return loose, l.copyOut(ctx, lost)
}

// lostLoose reads some chunks' loose copies, and picks those that are not whole.
func (s *Store) lostLoose(ctx context.Context, chunks []title.Chunk) (map[title.Hash]bool, error) {
	if len(chunks) == 0 {
		return nil, nil
	}
	_, err := blob.Check(ctx, s.bucket, title.Hashes(chunks))
	if err != nil {
		return nil, err
	}
	lacking, err := blob.Lacking(ctx, s.bucket, chunks)
	lost := map[title.Hash]bool{}
	for _, c := range lacking {
		lost[c.Hash] = true
	}
	return lost, err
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
			err := l.copyOutOf(ctx, pack, lost)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Leaving) copyOutOf(ctx context.Context, pack s3.Pack, lost map[title.Hash]bool) error {
	for i, c := range pack.Chunks {
		if !lost[c.Hash] {
			continue
		}
		data, _, err := l.store.bucket.ReadChunk(ctx, pack, i)
		if blob.Lost(err) {
			continue
		}
		if err == nil {
			err = l.store.Put(ctx, []title.Object{{Hash: c.Hash, Data: data}})
		}
		if err != nil {
			return err
		}
		delete(lost, c.Hash)
	}
	return nil
}
