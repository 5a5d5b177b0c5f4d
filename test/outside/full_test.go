//go:build linux

package outside

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

// fill leaves a node's disk no room for a while, and half the time restarts the node on it. With a
// squatter, another program also takes each block that comes free.
func (s saboteur) fill(ctx context.Context, n *node, squatter bool) (err error) {
	lasting := context.WithoutCancel(ctx)
	// Shrinking fails if the disk grows meanwhile.
	if err := until(lasting, func(ctx context.Context, _ int) error { return n.disk.SetFull(ctx, true) }); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.disk.SetFull(lasting, false)) }()
	if squatter {
		defer squat(lasting, string(n.disk))()
	}
	if s.last(ctx); s.rng.IntN(2) == 0 {
		ended := s.during(n, killed)
		err = errors.Join(n.kill(), n.start())
		s.last(ctx)
		ended()
	}
	if origin := slices.Index(s.origins, n); origin >= 0 {
		s.readWhileFull(lasting, origin)
	}
	return err
}

// squat takes a disk's free blocks, until the function that it returns is called.
func squat(ctx context.Context, dir string) func() {
	ctx, leave := context.WithCancel(ctx)
	var squatter sync.WaitGroup
	squatter.Go(func() {
		file, err := os.CreateTemp(dir, "squatter")
		if err != nil {
			return // It is as full as can be.
		}
		defer os.Remove(file.Name())
		defer file.Close()
		for block := make([]byte, 64<<10); ctx.Err() == nil; {
			if _, err := file.Write(block); err != nil {
				pause.For(ctx, 10*time.Millisecond)
			}
		}
	})
	return func() {
		leave()
		squatter.Wait()
	}
}

// readWhileFull asks a node for a title that it has had since before the faults.
func (s saboteur) readWhileFull(ctx context.Context, origin int) {
	changes := noted(s.recorder, &s.Changes)
	first := changes[slices.IndexFunc(changes, func(c change) bool { return c.Title == lastPublished })]
	s.must(nothingLost, "an origin node on a full disk serves what it holds", func() error {
		return until(ctx, func(ctx context.Context, _ int) error {
			for index := range first.Hashes {
				if !s.readBack(ctx, origin, first, index, false) {
					return fmt.Errorf("%s does not serve chunk %d", s.origins[origin].name, index)
				}
			}
			return nil
		})
	})
}
