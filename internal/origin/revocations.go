package origin

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"velmora.example/roadside.git/internal/durable"
	"velmora.example/roadside.git/internal/trust"
	"velmora.example/roadside.git/internal/wire"
)

// A node answers some requests before it has caught up, and serves chunks while a full disk keeps it
// from doing so. It keeps the revocations in a file, so that they hold then too.

func (n *Node) revocationsPath() string { return filepath.Join(n.config.Dir, "revocations") }

// recallRevocations puts the saved list in force. The catalogue's word then replaces it.
func (n *Node) recallRevocations() {
	ended, err := n.readRevocations()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.config.Log.Warn("no revocations are known until the node has caught up", "file", n.revocationsPath(), "error", err)
	}
	n.guard.Revocations.Replace(&trust.RevocationList{Only: ended})
}

func (n *Node) readRevocations() (ended map[string]string, err error) {
	saved, err := os.ReadFile(n.revocationsPath())
	if err != nil {
		return nil, err
	}
	var signed trust.Signed
	err = wire.CBOR.Unmarshal(saved, &signed)
	if err != nil {
		return nil, err
	}
	payload, err := n.config.Authority.Bundle.Verify(trust.DomainSavedRevocations, signed)
	if err != nil {
		return nil, err
	}
	err = wire.CBOR.Unmarshal(payload, &ended)
	return ended, err
}

// saveRevocations keeps the file up with the catalogue, until ctx ends.
func (s *service) saveRevocations(ctx context.Context) {
	var saved trust.ListVersion
	for ctx.Err() == nil {
		advanced := s.catalogue.Advanced()
		list := s.RevocationList()
		if list.Version != saved {
			err := s.writeRevocations(list.Only)
			if err == nil {
				saved = list.Version
			} else {
				s.config.Log.Warn("can't save the revocations", "error", err)
			}
		}
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
}

func (n *Node) writeRevocations(ended map[string]string) error {
	payload, err := wire.CBOR.Marshal(ended)
	if err != nil {
		return err
	}
	signed, err := wire.CBOR.Marshal(n.config.Authority.Sign(trust.DomainSavedRevocations, payload))
	if err != nil {
		return err
	}
	return durable.WriteFile(n.revocationsPath(), signed, 0o600)
}
