package upstream

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
)

// PathObjects is where a voting node gives any object that it can get. A shelf's name, a slash and a hash follow.
const PathObjects = "/peer/v1/objects/"

// A Store reads one shelf of the voting nodes, through a cache.
type Store struct {
	// Of this it has only Open. The rest is for nodes that keep copies.
	blob.Store

	Shelf  string
	Voters *originapi.Client
	Cache  *Cache
	Misses *Misses
}

// Has reports whether the cache is likely to have an object. It does not ask the disk.
func (s *Store) Has(hash title.Hash) bool { return s.Cache.has(hash) }

// OpenCached gives nil unless the cache has a good copy.
func (s *Store) OpenCached(hash title.Hash) io.ReadSeekCloser { return s.Cache.open(hash) }

// Open implements blob.Store. Its error is wire.ErrOverloaded if the voting nodes shed the request.
func (s *Store) Open(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	kept := s.Cache.open(hash)
	if kept != nil {
		return kept, nil
	}
	data, err := s.Voters.Borrow(ctx, PathObjects+s.Shelf+"/", hash, s.Misses.watcher(ctx))
	switch {
	case wire.Status(err) == http.StatusNotFound:
		return nil, fmt.Errorf("object %s: %w", hash, blob.ErrNotFound)
	case wire.Overloaded(err):
		return nil, wire.ErrOverloaded
	case err != nil:
		return nil, wire.Errorf(http.StatusServiceUnavailable, "object %s is not on this node, and %v", hash, err)
	}
	s.Cache.keep(title.Object{Hash: hash, Data: data})
	return blob.InMemory(data), nil
}
