package origin

import (
	"context"
	"crypto/sha256"
	"maps"
	"os"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/origin/replica"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// lostPrefix and a shelf name the file with the hashes of its lost objects.
	lostPrefix = "lost."
	// mostNotedLost bounds that file. Each that is found again has its whole title read.
	mostNotedLost = 1 << 14
)

// A lostNote keeps a restart from hiding damage, which only a read shows. It is a hint: the objects are read again.
type lostNote struct {
	path  string
	shelf *replica.Shelf
	// noted is nil until those in the file have been read.
	noted map[title.Hash]bool
}

// recall reads the objects in the file, unless it has.
func (n *lostNote) recall(ctx context.Context) {
	if n.noted != nil {
		return
	}
	data, _ := os.ReadFile(n.path) // With none, the scrub finds them.
	var hashes []title.Hash
	for ; len(data) >= sha256.Size; data = data[sha256.Size:] {
		hashes = append(hashes, title.Hash(data))
	}
	if len(hashes) == 0 || n.shelf.CheckHere(ctx, hashes) == nil {
		n.noted = setOf(hashes)
	}
}

// save takes what a heal has left, unless that was cut short. It tries again at the next call if the disk refuses.
func (n *lostNote) save(ctx context.Context, lost map[title.Hash]bool) {
	if ctx.Err() != nil || n.noted == nil || maps.Equal(n.noted, lost) {
		return
	}
	var data []byte
	for hash := range lost {
		if len(data) < mostNotedLost*sha256.Size {
			data = append(data, hash[:]...)
		}
	}
	if durable.WriteFile(n.path, data, 0o600) == nil {
		n.noted = lost
	}
}
