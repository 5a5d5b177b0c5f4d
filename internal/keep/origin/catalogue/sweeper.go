package catalogue

import (
	"context"
	"crypto/rand"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/media/title"
)

// ErrRelieved means that another process has written the record of a sweep. The sweep must stop.
var ErrRelieved = errors.New("another process has taken over the sweep")

// Sweep is one process's hold on a node's record. It writes only over the record as it found it, or as it
// wrote it itself. So any process may take a record over at any time, and the one before can never get it back.
type Sweep struct {
	// Busy and Only are those of the record as it was found, and Revision is when that was written.
	Busy     bool
	Only     []title.Hash
	Revision int64

	catalogue   *Shelves
	name, token string
}

// Sweep finds a node's record in the mirror. Nothing may be done on its word before Begin has succeeded.
func (c *Shelves) Sweep(shelf Shelf, node string) *Sweep {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	name := string(shelf) + "/" + node
	record := c.sweepers.rows[name]
	return &Sweep{
		Busy: record.value.Busy, Only: record.value.Only, Revision: record.revision,
		catalogue: c, name: name, token: rand.Text(),
	}
}

// Begin returns once no publish counts on the node's copies, and the mirror has all that did.
// If only is set, that holds for just those objects. No delete of any others may be under way.
func (s *Sweep) Begin(ctx context.Context, only []title.Hash) error {
	return s.record(ctx, sweeper{Busy: true, Only: only, Token: s.token})
}

// End lets publishes count the node's copies again. No delete may be under way.
func (s *Sweep) End(ctx context.Context, request int64) error {
	return s.record(ctx, sweeper{Done: request, Token: s.token})
}

// Confirm returns nil if the record was still this sweep's when it was called.
func (s *Sweep) Confirm(ctx context.Context) error {
	return s.catalogue.mirror.Update(ctx, func() error {
		_, err := s.held()
		return err
	})
}

// held gives the condition under which the record may be written.
func (s *Sweep) held() (clientv3.Cmp, error) {
	c := s.catalogue
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	record := c.sweepers.rows[s.name]
	if record.revision != s.Revision && record.value.Token != s.token {
		return clientv3.Cmp{}, ErrRelieved
	}
	return c.sweepers.unchanged(s.name), nil
}

func (s *Sweep) record(ctx context.Context, record sweeper) error {
	c := s.catalogue
	err := c.mirror.Update(ctx, func() error {
		unchanged, err := s.held()
		if err != nil {
			return err
		}
		return c.mirror.write(ctx, []clientv3.Cmp{unchanged}, c.sweepers.put(s.name, record))
	})
	if err != nil {
		return err
	}
	return s.Confirm(ctx)
}
