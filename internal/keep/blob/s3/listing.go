package s3

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/media/title"
)

// Entry is one key of an object or a pack.
type Entry struct {
	Name title.Hash
	// Written is by the bucket's clock.
	Written time.Time
	key     string
	size    int64
}

// IsPack is false for an object.
func (e Entry) IsPack() bool { return IsPack(e.Name) }

// Walk lists the objects, and then the packs, so it misses no chunk that moves into one meanwhile.
func (s *Store) Walk(ctx context.Context, visit func(Entry)) error {
	for _, prefix := range []string{s.prefix, s.packPrefix()} {
		for info, err := range s.listAfter(ctx, prefix, "") {
			if err != nil {
				return err
			}
			if name, stray := s.hashOf(info.Key); stray == nil {
				visit(Entry{Name: name, Written: info.LastModified, key: info.Key, size: info.Size})
			}
		}
	}
	return nil
}

// Listing is the objects and packs that a store had under their present keys. It costs one request for each 1,000 keys.
type Listing struct {
	// objects has the first 8 bytes of each hash, in order, and retired those that were found under a retired key.
	objects, retired []uint64
	// Packs has the size of each pack.
	Packs map[title.Hash]int64
	// packsBelow has those with a key below the floor.
	packsBelow map[title.Hash]bool
}

// Listing walks the store.
func (s *Store) Listing(ctx context.Context) (*Listing, error) {
	err := s.refresh(ctx)
	if err != nil {
		return nil, err
	}
	l := &Listing{Packs: map[title.Hash]int64{}, packsBelow: map[title.Hash]bool{}}
	err = s.Walk(ctx, func(e Entry) {
		switch {
		case e.IsPack() && s.generationOf(e.key) < s.floor():
			l.packsBelow[e.Name] = true
		case e.key != s.key(e.Name):
			l.retired = append(l.retired, binary.BigEndian.Uint64(e.Name[:]))
		case e.IsPack():
			l.Packs[e.Name] = e.size
		default:
			l.objects = append(l.objects, binary.BigEndian.Uint64(e.Name[:]))
		}
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(l.objects)
	slices.Sort(l.retired)
	return l, nil
}

// Has reports whether a chunk had a key of its own.
func (l *Listing) Has(c title.Chunk) bool {
	_, found := slices.BinarySearch(l.objects, binary.BigEndian.Uint64(c.Hash[:]))
	return found
}

// HasAnyKey also counts a retired key, which takes room until it is deleted.
func (l *Listing) HasAnyKey(c title.Chunk) bool {
	_, found := slices.BinarySearch(l.retired, binary.BigEndian.Uint64(c.Hash[:]))
	return found || l.Has(c)
}

// HasPack reports whether a pack was there at its full size.
func (l *Listing) HasPack(pack Pack) bool {
	size, found := l.Packs[pack.Name]
	return found && size == pack.Bytes()
}

// HasTrack reports whether each of a track's chunks was in its pack, or under its own key.
func (l *Listing) HasTrack(chunks []title.Chunk) bool {
	lacks := func(c title.Chunk) bool { return !l.Has(c) }
	packs := PacksOf(chunks)
	if len(packs) == 0 {
		return !slices.ContainsFunc(chunks, lacks)
	}
	return !slices.ContainsFunc(packs, func(pack Pack) bool { return !l.HasPack(pack) && slices.ContainsFunc(pack.Chunks, lacks) })
}

// HasBelowFloor reports whether a pack had a key that MovePackUp would free.
func (l *Listing) HasBelowFloor(pack Pack) bool { return l.packsBelow[pack.Name] }

// LeftToPack reports whether a track that has packs had any chunk under a key of its own, or a pack below the floor.
func (l *Listing) LeftToPack(chunks []title.Chunk) bool {
	if len(l.packsBelow) > 0 && slices.ContainsFunc(PacksOf(chunks), l.HasBelowFloor) {
		return true
	}
	return len(chunks) >= leastPacked && slices.ContainsFunc(chunks, l.HasAnyKey)
}
