package replica

import (
	"context"

	"velmora.example/roadside.git/internal/blob"
)

// Losses rises whenever a copy here may have stopped counting, whoever found that out.
func (s *Shelf) Losses() int64 {
	losses := s.DamagedReads.Load()
	if disk, local := s.Store.(*blob.Disk); local {
		losses += disk.Losses()
	}
	return losses
}

// CheckNewest looks at this node's latest packs, and tells of damage. It gives up on a disk that hangs.
func (s *Shelf) CheckNewest(ctx context.Context) error {
	select {
	case s.checking <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	done := make(chan error, 1)
	go func() {
		done <- s.checkPacks((*blob.Disk).CheckNewest)
		<-s.checking
	}()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// CheckPresent looks for all of this node's packs, and tells of damage.
func (s *Shelf) CheckPresent() error { return s.checkPacks((*blob.Disk).CheckPresent) }

func (s *Shelf) checkPacks(check func(*blob.Disk) ([]error, error)) error {
	disk, local := s.Store.(*blob.Disk)
	if !local {
		return nil
	}
	damage, err := check(disk)
	for _, found := range damage {
		s.tellDamage(found)
	}
	return err
}
