package catalogue

import (
	"strings"
	"time"

	"velmora.example/roadside.git/internal/media/title"
)

// Manifests gives those of a title's versions, and those of every other title that is under embargo.
func (c *Library) Manifests(name string, now time.Time) (own, embargoed []title.Hash) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	for manifest, row := range c.manifests {
		owner, _, _ := strings.Cut(row, "\x00")
		if owner == name {
			own = append(own, manifest)
		} else if c.title(owner).IsUnderEmbargoAt(now) {
			embargoed = append(embargoed, manifest)
		}
	}
	return own, embargoed
}
