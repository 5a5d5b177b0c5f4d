package replica

import (
	"sync"

	"velmora.example/roadside.git/internal/media/title"
)

// mostMisses bounds what callers who ask for nonsense can cost. The scrub finds the rest.
const mostMisses = 1 << 14

// Misses has the objects that reads have not found in a shared store. Some may be in no title.
type Misses struct {
	mu     sync.Mutex
	hashes []title.Hash
}

func (m *Misses) note(hash title.Hash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.hashes) < mostMisses {
		m.hashes = append(m.hashes, hash)
	}
}

// Take gives those since the last call.
func (m *Misses) Take() []title.Hash {
	m.mu.Lock()
	defer m.mu.Unlock()
	hashes := m.hashes
	m.hashes = nil
	return hashes
}
