package ap

import (
	"sync"

	"velmora.example/roadside.git/internal/media/title"
)

// knownCards says which card belongs to a manifest, since a pass names only the manifest. The zero value knows none.
type knownCards struct {
	mu         sync.Mutex
	byManifest map[title.Hash]title.Hash
}

func (k *knownCards) add(manifest, card title.Hash) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byManifest == nil || len(k.byManifest) >= mostBlobs {
		k.byManifest = map[title.Hash]title.Hash{}
	}
	k.byManifest[manifest] = card
}

func (k *knownCards) has(manifest, card title.Hash) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	known, found := k.byManifest[manifest]
	return found && known == card
}
