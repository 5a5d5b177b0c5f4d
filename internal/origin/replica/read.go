package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/origin/peer"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/wire"
)

// Open gives an object's checked bytes, from a peer if this node has no good copy. Its error is
// blob.ErrNotFound only if every node said so.
func (s *Shelf) Open(ctx context.Context, hash title.Hash) (io.ReadSeekCloser, error) {
	reader, localErr := s.OpenHere(ctx, hash)
	if localErr == nil {
		return reader, nil
	}
	return s.OpenElsewhere(ctx, hash, localErr)
}

// OpenElsewhere is the rest of Open, after OpenHere has failed with localErr.
func (s *Shelf) OpenElsewhere(ctx context.Context, hash title.Hash, localErr error) (io.ReadSeekCloser, error) {
	objects, err := s.Fetch(ctx, []title.Hash{hash})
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

// Read is Open for the whole of an object.
func (s *Shelf) Read(ctx context.Context, hash title.Hash) ([]byte, error) {
	return blob.ReadAll(s.Open(ctx, hash))
}

// Fetch gets checked objects from the peers. It returns those that
// it got, with an error if a peer that might have the rest did not answer.
func (s *Shelf) Fetch(ctx context.Context, hashes []title.Hash) ([]blob.Object, error) {
	ctx, cancel := context.WithTimeout(ctx, transferWait)
	defer cancel()
	others := s.group.Others()
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	next := make(chan struct{}, len(others))
	answers := peer.Ask(others, func(node peer.Peer) ([]blob.Object, error) {
		select {
		case <-next:
		case <-time.After(time.Duration(slices.Index(others, node)) * hedgeWait):
		case <-ctx.Done():
		}
		return s.fetchFrom(ctx, node, hashes)
	})
	var found []blob.Object
	var failures []error
	wanted := map[title.Hash]bool{}
	for _, hash := range hashes {
		wanted[hash] = true
	}
	for range others {
		answer := <-answers
		for _, object := range answer.Value {
			if wanted[object.Hash] {
				delete(wanted, object.Hash)
				found = append(found, object)
			}
		}
		if len(wanted) == 0 {
			return found, nil
		}
		failures = append(failures, answer.Err)
		next <- struct{}{}
	}
	return found, errors.Join(failures...)
}

func (s *Shelf) fetchFrom(ctx context.Context, node peer.Peer, hashes []title.Hash) ([]blob.Object, error) {
	request, err := wire.CBOR.Marshal(hashes)
	if err != nil {
		return nil, err
	}
	resp, err := s.group.Send(ctx, node, http.MethodPost, s.path+pathFetch, [][]byte{request})
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	batch, err := wire.ReadAll(resp.Body, resp.ContentLength, 2*blob.MaxBatchBytes)
	if err != nil {
		return nil, err
	}
	objects, err := blob.DecodeBatch(batch)
	if err == nil {
		err = blob.Verify(objects...)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node.Name, err)
	}
	return objects, nil
}
