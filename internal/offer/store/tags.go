package store

import (
	"crypto/sha256"
	"hash"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A chunk's hash can be checked only at its end, and costs more than all the rest of serving it. So each piece of a chunk
// that has passed its hash gets a tag, and a piece that matches its tag may be sent at once.
//
// Tags are only ever a saving. They are never synced, and any fault in their file is passed over. A tag is seeded with the chunk's hash
// and the piece's place, so a stale or damaged one vouches for nothing. Where one doesn't match, the hash decides. journal/one-pass.md has the options.

const (
	// TagsName is the file that has the tags. It has a byte for each block of the chunk file, so a chunk's lie as its blocks do.
	TagsName = "tags"
	tagBytes = 8
)

// tags has one for each of a chunk's pieces, in order.
type tags []byte

func (e *entry) pieces() int64 { return (int64(e.size) + pieceBytes - 1) / pieceBytes }

// savesTags reports whether a chunk has blocks enough for that. A smaller one is soon hashed.
func (e *entry) savesTags() bool { return e.pieces()*tagBytes <= int64(blocksFor(e.size)) }

func (e *entry) tagOf(index int64, piece []byte) uint64 {
	var d xxhash.Digest
	d.ResetWithSeed(le.Uint64(e.digest[:]) + uint64(index))
	_, _ = d.Write(piece) // It never fails.
	return d.Sum64()
}

func (t tags) vouchFor(e *entry, index int64, piece []byte) bool {
	return t != nil && le.Uint64(t[index*tagBytes:]) == e.tagOf(index, piece)
}

// A checker is given a chunk's pieces in order, and says whether they are that chunk.
type checker struct {
	entry *entry
	hash  hash.Hash
	tags  tags
}

func newChecker(e *entry) checker {
	return checker{entry: e, hash: sha256.New(), tags: make(tags, 0, e.pieces()*tagBytes)}
}

func (c *checker) add(piece []byte) {
	c.hash.Write(piece)
	c.tags = le.AppendUint64(c.tags, c.entry.tagOf(int64(len(c.tags)/tagBytes), piece))
}

// end gives the pieces' tags, or ErrMismatch.
func (c *checker) end() (tags, error) {
	if [sha256.Size]byte(c.hash.Sum(nil)) != c.entry.digest {
		return nil, ErrMismatch
	}
	return c.tags, nil
}

// readTags gives what the file has in the place of a chunk's tags, or nil.
func (s *Store) readTags(e *entry) tags {
	if s.tags == nil || !e.savesTags() {
		return nil
	}
	t := make(tags, e.pieces()*tagBytes)
	if transferAtScale(s.tags.ReadAt, e.extents(), 1, t, 0) != nil {
		return nil
	}
	return t
}

func (s *Store) writeTags(e *entry, t tags) {
	if s.tags == nil || !e.savesTags() {
		return
	}
	extents := slices.Clone(e.extents())
	_ = s.writes.Do(TagsName, func() error { return transferAtScale(s.tags.WriteAt, extents, 1, t, 0) })
}
