package tablet

import (
	"sync"

	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/shelf"
)

// Shared lets many tablets in one process keep one copy of each chunk, and of each manifest if they have one credential.
// Each tablet still looks up its own titles, and fetches and verifies its own chunks.
type Shared struct {
	chunks shelf.Shelf
	// editions go by the key of a credential, since each has a pass that works for no other.
	editions sync.Map // string to *editions
}

func (s *Shared) editionsOf(key []byte) *edition.Cache {
	own, _ := s.editions.LoadOrStore(string(key), new(edition.Cache))
	return own.(*edition.Cache) //nolint:forcetypeassert // Nothing else is stored.
}

// NewShared returns an empty Shared.
func NewShared() *Shared {
	return &Shared{chunks: shelf.NewMemory()}
}

func (c *Config) editions() *edition.Cache { return c.Shared.editionsOf(c.Bundle.ShownKey()) }
