package replica

import (
	"context"
	"errors"
	"io"
	"net/http"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

// OpenElsewhere gives an object's checked bytes from a peer, after OpenHere has failed with localErr. Its error is
// blob.ErrNotFound only if every node said so.
func (s *Shelf) OpenElsewhere(ctx context.Context, hash title.Hash, localErr error) (io.ReadSeekCloser, error) {
	objects, err := s.fetch(ctx, []title.Hash{hash}, urgentBytes)
	switch {
	case len(objects) == 1:
		return blob.InMemory(objects[0].Data), nil
	case err != nil:
		return nil, wire.Errorf(http.StatusServiceUnavailable, "object %s is not on this node, and %v", hash, err)
	}
	return nil, localErr
}

// OpenHere opens this node's own copy, and tells of damage.
func (s *Shelf) OpenHere(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	reader, err := s.Store.Open(ctx, hash)
	if errors.Is(err, title.ErrWrongBytes) {
		s.tellDamage(err)
	}
	return reader, err
}

// CheckHere reads this node's own copies, and tells of damage.
func (s *Shelf) CheckHere(ctx context.Context, hashes []title.Hash) error {
	damage, err := blob.Check(ctx, s.Store, hashes)
	for _, found := range damage {
		s.tellDamage(found)
	}
	return err
}

func (s *Shelf) tellDamage(err error) {
	s.log.Error("found a damaged copy", "error", err)
	s.DamagedReads.Add(1)
	select {
	case s.Damaged <- struct{}{}:
	default:
	}
}

// OpenSoon is OpenHere for a caller who waits. If this node's store seems to hang, it also asks the peers, and gives the first copy that comes.
func (s *Shelf) OpenSoon(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	return s.hedge(ctx, hash, s.OpenHere)
}

// Read gives the whole of an object, from a peer if this node has no good copy or is slow.
func (s *Shelf) Read(ctx context.Context, hash title.Hash) ([]byte, error) {
	reader, err := s.hedge(ctx, hash, func(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
		data, err := blob.ReadAll(s.OpenHere(ctx, hash))
		return blob.InMemory(data), err
	})
	if err != nil && ctx.Err() == nil {
		reader, err = s.OpenElsewhere(ctx, hash, err)
	}
	return blob.ReadAll(reader, err)
}
