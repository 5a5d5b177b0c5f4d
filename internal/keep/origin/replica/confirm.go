package replica

import (
	"context"

	"velmora.example/roadside.git/internal/keep/blob"
)

// CheckTables returns nil once the table of each pack here has been read, and tells of damage. It gives up when ctx ends.
func (s *Shelf) CheckTables(ctx context.Context, asker Asker) error {
	fresh, err := s.passes.await(ctx, asker)
	if fresh || err != nil {
		return err
	}
	return s.checkNewest(ctx)
}

func (s *Shelf) checkNewest(ctx context.Context) error {
	select {
	case s.checking <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	return await(ctx, func() error {
		defer func() { <-s.checking }()
		return s.checkPacks((*blob.Disk).CheckNewest)
	})
}

// CheckPresent looks for all of this node's packs, and tells of damage. It gives up likewise.
func (s *Shelf) CheckPresent(ctx context.Context) error {
	return await(ctx, func() error { return s.checkPacks((*blob.Disk).CheckPresent) })
}

// await leaves a call that outlasts ctx to end by itself.
func await(ctx context.Context, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Shelf) checkPacks(check func(*blob.Disk) ([]error, error)) error {
	disk, local := s.Store.(*blob.Disk)
	if !local {
		return nil
	}
	damage, err := check(disk)
	for _, found := range damage {
		s.TellDamage(found)
	}
	return err
}
