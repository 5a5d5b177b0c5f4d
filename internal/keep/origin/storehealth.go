package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/peer"
	"velmora.example/roadside.git/internal/keep/origin/replica"
)

// storeHealth says what the node's stores lack, and what keeps them from being healed or swept.
type storeHealth struct {
	catalogue   *catalogue.Catalogue
	config      *Config
	group       peer.Group
	maintainers []*maintainer
	stores      *stores
	lacksBucket func() error
}

// healed reports whether this disk would give all that the catalogue names, or else whether it is too early to say.
func (h *storeHealth) healed(ctx context.Context, asker replica.Asker) (healed, checking bool) {
	ctx, cancel := context.WithTimeout(ctx, stateWait)
	defer cancel()
	var checks errgroup.Group
	for _, m := range h.maintainers {
		checks.Go(func() error { return m.shelf.CheckTables(ctx, asker) })
	}
	err := checks.Wait()
	if err != nil {
		return false, errors.Is(err, replica.ErrChecking)
	}
	for _, m := range h.maintainers {
		if !m.whole(ctx) {
			return false, false
		}
	}
	return true, false
}

func (h *storeHealth) missing() (objects int) {
	for _, m := range h.maintainers {
		objects += len(m.lacks().lost)
	}
	return objects
}

// unhealed also counts the objects that this node could not store.
func (h *storeHealth) unhealed() (objects int) {
	for _, m := range h.maintainers {
		objects += m.lacks().objects()
	}
	return objects
}

// unswept gives the text of either shelf's sweepFault, if there is one.
func (h *storeHealth) unswept() string {
	for _, m := range h.maintainers {
		if fault := m.sweepFault(); fault != nil {
			return fault.Error()
		}
	}
	return ""
}

func (h *storeHealth) purgeIsHeldUp() bool {
	for _, m := range h.maintainers {
		if m.name == catalogue.Titles && m.sweeps.failure.Load() != nil {
			return true
		}
	}
	return false
}

// Fault implements Services.
func (h *storeHealth) Fault() error {
	err := cmp.Or(h.catalogue.Writable(), h.lacksBucket())
	if err != nil {
		return err
	}
	missing := h.missing()
	if missing > 0 {
		return fmt.Errorf("%s can get %d of its objects from no node: start those that are down, or else use roadside mend, or publish the titles again", h.group.Self.Name, missing)
	}
	for _, m := range h.maintainers {
		if fault := cmp.Or(m.lacks().storeErr, m.sweepFault()); fault != nil {
			return fault
		}
	}
	return h.forkFault()
}

// forkFault is nil unless a title that was set aside has yet to be purged.
func (h *storeHealth) forkFault() error {
	name, found := h.catalogue.Library.FirstWithdrawn(asideName)
	if !found {
		return nil
	}
	return fmt.Errorf("an acknowledged title left the catalogue with no purge, as when a machine is put back with its memory, and other changes "+
		"of that time may be lost too. Its chunks are kept as %q, and a node's log has its own name: publish it again, and then purge that", name)
}
