package replica

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/media/title"
)

// OpenElsewhere gives an object's checked bytes from a peer, after OpenHere has failed with localErr. Its error is
// blob.ErrNotFound only if every node said so.
func (s *Shelf) OpenElsewhere(ctx context.Context, hash title.Hash, localErr error) (io.ReadSeekCloser, error) {
	objects, err := s.fetch(ctx, s.group.Others(), []title.Hash{hash}, urgentBytes, s.ask)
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
		s.TellDamage(err)
	}
	if s.shared && errors.Is(err, blob.ErrNotFound) {
		s.Misses.note(hash)
	}
	return reader, err
}

// OpenToTheEnd is OpenHere for a caller who counts the store's reads. A disk's can't be called off, so it returns
// only when that has ended or has hung.
func (s *Shelf) OpenToTheEnd(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	if !s.shared {
		ctx = context.WithoutCancel(ctx)
	}
	return s.OpenHere(ctx, hash)
}

// Hangs reports whether this node's store has stopped reading, whatever it holds.
func (s *Shelf) Hangs() bool {
	disk, local := s.Store.(*blob.Disk)
	return local && disk.Hangs()
}

// CheckHere reads this node's own copies, and tells of damage.
func (s *Shelf) CheckHere(ctx context.Context, hashes []title.Hash) error {
	damage, err := blob.Check(ctx, s.Store, hashes)
	for _, found := range damage {
		s.TellDamage(found)
	}
	return err
}

// TellDamage logs and counts a damaged copy, and wakes the healer.
func (s *Shelf) TellDamage(err error) {
	s.log.Error("found a damaged copy", "error", err)
	s.DamagedReads.Add(1)
	select {
	case s.Damaged <- struct{}{}:
	default:
	}
}

// Read gives the whole of an object, from a peer if this node has no good copy. It also asks them if this node's store
// is slow, or its own link to a shared one, since a plan or the status may be waiting.
func (s *Shelf) Read(ctx context.Context, hash title.Hash) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	here := peer.Ask([]peer.Peer{s.group.Self}, func(peer.Peer) ([]byte, error) { return blob.ReadAll(s.OpenHere(ctx, hash)) })
	elsewhere := make(chan []title.Object, 1)
	hedge := time.AfterFunc(hedgeWait, func() {
		objects, _ := s.fetch(ctx, s.detours, []title.Hash{hash}, urgentBytes, s.ask) // Failing that, this node's own read decides.
		if len(objects) > 0 {
			elsewhere <- objects
		}
	})
	defer hedge.Stop()
	select {
	case own := <-here:
		if own.Err == nil {
			return own.Value, nil
		}
		hedge.Stop()
		return blob.ReadAll(s.OpenElsewhere(ctx, hash, own.Err))
	case objects := <-elsewhere:
		return objects[0].Data, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
