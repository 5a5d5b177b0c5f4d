// Package blob keeps immutable objects under their SHA-256 hash: chunks, manifests and placements.
package blob

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/media/title"
)

// Absent is the size that Store.Sizes gives for an object that is not there.
const Absent = -1

// checkers is how many objects Check reads at once: enough to keep a disk busy, and not all the cores.
const checkers = 4

// ErrNotFound means that a store does not hold an object.
var ErrNotFound = errors.New("no such object")

// Store is a content-addressed store. Its methods are safe for concurrent use.
type Store interface {
	// Put stores objects, which survive a power cut once it returns nil. If one does not match
	// its hash, Put stores none and returns title.ErrWrongBytes. It replaces a copy that is damaged,
	// whether or not a read has found that yet. After an error it may still be reading the objects.
	Put(ctx context.Context, objects []title.Object) error
	// Open checks an object against its hash, and returns a reader that gives only those bytes.
	// Its errors include ErrNotFound and title.ErrWrongBytes. A damaged object is kept, but
	// Sizes calls it Absent until it has been Put again, or reads well.
	Open(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error)
	// Sizes gives the size of each object, or Absent.
	Sizes(ctx context.Context, hashes []title.Hash) ([]int64, error)
	// Delete removes those of the objects that are there.
	Delete(ctx context.Context, hashes []title.Hash) error
	// List yields every object's hash, in any order.
	List(ctx context.Context) iter.Seq2[title.Hash, error]
	// Pages is List for a reader who may stop, and go on after the End of a page in another process.
	Pages(ctx context.Context, after string) iter.Seq2[Page, error]
}

// Page is a part of a listing.
type Page struct {
	Hashes []title.Hash
	// OpenCopy is Store.Open for the very copy that is listed at an index, so that no other hides its damage.
	OpenCopy func(ctx context.Context, index int) (io.ReadSeekCloser, error)
	End      string
	// Unread is set if it may lack some, for now.
	Unread error
}

// HashesIn makes a Store's List of its Pages.
func HashesIn(pages iter.Seq2[Page, error]) iter.Seq2[title.Hash, error] {
	return func(yield func(title.Hash, error) bool) {
		for page, err := range pages {
			err = cmp.Or(err, page.Unread)
			if err != nil {
				yield(title.Hash{}, err)
				return
			}
			for _, hash := range page.Hashes {
				if !yield(hash, nil) {
					return
				}
			}
		}
	}
}

// ReadAll takes the results of Store.Open, and returns the whole object.
func ReadAll(reader io.ReadSeekCloser, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	size, err := reader.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	if _, err := reader.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(reader, data)
	return data, err
}

// InMemory gives bytes that are already checked in the form that Store.Open returns.
func InMemory(data []byte) io.ReadSeekCloser { return memoryReader{bytes.NewReader(data)} }

// MemoryOf gives the bytes of its object that a reader from Store.Open keeps in memory.
func MemoryOf(reader io.Reader) int64 {
	whole, ok := reader.(memoryReader)
	if !ok {
		return 0
	}
	return whole.Size()
}

type memoryReader struct{ *bytes.Reader }

func (memoryReader) Close() error { return nil }

// Check reads those of the objects that a store holds, so that Sizes then calls the damaged ones
// Absent. It returns the errors of those.
func Check(ctx context.Context, store Store, hashes []title.Hash) (damage []error, err error) {
	sizes, err := store.Sizes(ctx, hashes)
	if err != nil {
		return nil, err
	}
	damage = make([]error, len(hashes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(checkers)
	for i, size := range sizes {
		if size == Absent {
			continue
		}
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			reader, err := store.Open(ctx, hashes[i])
			switch {
			case err == nil:
				return reader.Close()
			case errors.Is(err, title.ErrWrongBytes):
				damage[i] = err
			case !errors.Is(err, ErrNotFound):
				return err
			}
			return nil
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(damage, func(err error) bool { return err == nil }), err
}

// Lacking picks the chunks that a store does not hold, each once.
func Lacking(ctx context.Context, store Store, chunks []title.Chunk) (lacking []title.Chunk, err error) {
	sizes, err := store.Sizes(ctx, title.Hashes(chunks))
	picked := map[title.Hash]bool{}
	for i, size := range sizes {
		if size == Absent && !picked[chunks[i].Hash] {
			lacking, picked[chunks[i].Hash] = append(lacking, chunks[i]), true
		}
	}
	return lacking, err
}
