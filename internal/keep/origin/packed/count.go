package packed

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/blob/s3"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// copiers is how many chunks are on their way out of other versions' packs.
	copiers = 16
	// indexWait is enough to enter the titles that have just been published.
	indexWait = 2 * time.Second
)

// PackNames names all the packs that some tracks may have. A publish must be fenced off their deletion, as off its chunks'.
func PackNames(tracks []title.Track) (names []title.Hash) {
	for i := range tracks {
		for _, pack := range s3.PacksOf(tracks[i].Chunks) {
			names = append(names, pack.Name)
		}
	}
	return names
}

// catchUpBriefly keeps a publish from waiting for a new index. A chunk that this lacks is only sent again.
func (s *Store) catchUpBriefly(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, indexWait)
	defer cancel()
	_ = s.CatchUp(ctx)
}

// Sizes implements blob.Store.
func (s *Store) Sizes(ctx context.Context, hashes []title.Hash) ([]int64, error) {
	s.catchUpBriefly(ctx)
	return s.sizes(ctx, hashes, func(i int) iter.Seq2[place, error] { return s.places(ctx, hashes[i]) })
}

// Count gives the size of each chunk of a version's tracks in turn, or blob.Absent if the version does not hold it. It
// first makes a loose copy of any that only another version's pack has, since that pack goes with its version.
func (s *Store) Count(ctx context.Context, tracks []title.Track) ([]int64, error) {
	hashes, sizes, err := s.held(ctx, tracks)
	if err != nil || !slices.Contains(sizes, blob.Absent) {
		return sizes, err
	}
	s.catchUpBriefly(ctx)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(copiers)
	for _, i := range absentIn(sizes) {
		group.Go(func() (err error) {
			sizes[i], err = s.copyOut(ctx, hashes[i])
			return err
		})
	}
	return sizes, group.Wait()
}

// Holds reports whether Count would find all, and copy none.
func (s *Store) Holds(ctx context.Context, tracks []title.Track) bool {
	_, sizes, err := s.held(ctx, tracks)
	return err == nil && !slices.Contains(sizes, blob.Absent)
}

func (s *Store) held(ctx context.Context, tracks []title.Track) (hashes []title.Hash, sizes []int64, err error) {
	own := map[int]place{}
	for i := range tracks {
		next := len(hashes)
		hashes = append(hashes, title.Hashes(tracks[i].Chunks)...)
		for _, pack := range s3.PacksOf(tracks[i].Chunks) {
			for index := range pack.Chunks {
				own[next] = place{pack, index}
				next++
			}
		}
	}
	sizes, err = s.sizes(ctx, hashes, func(i int) iter.Seq2[place, error] {
		return func(yield func(place, error) bool) {
			if at, hasPack := own[i]; hasPack {
				yield(at, nil)
			}
		}
	})
	return hashes, sizes, err
}

// copyOut makes a chunk loose from any pack that has it whole, and gives its size, or blob.Absent.
func (s *Store) copyOut(ctx context.Context, hash title.Hash) (int64, error) {
	for at, err := range s.places(ctx, hash) {
		if err != nil {
			continue
		}
		data, err := blob.ReadAll(s.openAt(ctx, at))
		if blob.Lost(err) {
			continue
		} else if err != nil {
			return blob.Absent, err
		}
		return int64(len(data)), s.Put(ctx, []title.Object{{Hash: hash, Data: data}})
	}
	return blob.Absent, nil
}

func absentIn(sizes []int64) (indexes []int) {
	for i, size := range sizes {
		if size == blob.Absent {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// sizes asks after the packs first, which takes few requests, and again last, since chunks move into them.
func (s *Store) sizes(ctx context.Context, hashes []title.Hash, places func(int) iter.Seq2[place, error]) ([]int64, error) {
	sizes := slices.Repeat([]int64{blob.Absent}, len(hashes))
	err := s.findInPacks(ctx, sizes, places)
	if err == nil {
		err = s.findLoose(ctx, sizes, hashes)
	}
	if err == nil {
		err = s.findInPacks(ctx, sizes, places)
	}
	if err != nil {
		return nil, err
	}
	return sizes, nil
}

// findLoose fills in the sizes that are absent so far.
func (s *Store) findLoose(ctx context.Context, sizes []int64, hashes []title.Hash) error {
	absent := absentIn(sizes)
	if len(absent) == 0 {
		return nil
	}
	wanted := make([]title.Hash, len(absent))
	for j, i := range absent {
		wanted[j] = hashes[i]
	}
	found, err := s.bucket.Sizes(ctx, wanted)
	for j, size := range found {
		sizes[absent[j]] = size
	}
	return err
}

// findInPacks does so too. It reads a copy again that was damaged, since the pack may have been written anew.
func (s *Store) findInPacks(ctx context.Context, sizes []int64, places func(int) iter.Seq2[place, error]) error {
	candidates, packs := map[int][]place{}, map[title.Hash]s3.Pack{}
	for _, i := range absentIn(sizes) {
		for at, err := range places(i) {
			if err != nil {
				return err
			}
			candidates[i], packs[at.pack.Name] = append(candidates[i], at), at.pack
			if s.isLikely(at) { // Every film may have this chunk.
				break
			}
		}
	}
	written, err := s.Written(ctx, slices.Collect(maps.Values(packs)))
	if err != nil {
		return err
	}
	for i, all := range candidates {
		for _, at := range all {
			if written[at.pack.Name] && s.isDamaged(at) {
				s.readAgain(ctx, at)
			}
			if written[at.pack.Name] && !s.isDamaged(at) {
				sizes[i] = int64(at.chunk().Size)
			}
		}
	}
	return nil
}

// Written asks the bucket which of some packs it has under their present keys, and at their full size.
func (s *Store) Written(ctx context.Context, packs []s3.Pack) (map[title.Hash]bool, error) {
	written := map[title.Hash]bool{}
	if len(packs) == 0 {
		return written, nil
	}
	has, err := s.bucket.HasPacks(ctx, packs)
	for i, isThere := range has {
		name := packs[i].Name
		if !isThere {
			s.written.Delete(name)
			continue
		}
		written[name] = true
		s.written.Store(name, true)
	}
	return written, err
}
