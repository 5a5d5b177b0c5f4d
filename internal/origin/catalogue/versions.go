package catalogue

import (
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/chunk"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/title"
)

// TitleVersion is a version of a title that has not been purged.
type TitleVersion struct {
	// Manifest is its latest, if it has been amended.
	Manifest title.Hash
	// Tracks must not be changed.
	Tracks []chunk.TrackID

	entry        originapi.Title
	number       uint64
	replacedOpen int64
}

// VersionOf finds the version that has, or had, a manifest.
func (c *Catalogue) VersionOf(manifest title.Hash) (TitleVersion, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	name, rest, exists := strings.Cut(c.manifests[manifest], "\x00")
	digits, _, _ := strings.Cut(rest, "\x00")
	number, _ := strconv.ParseUint(digits, 16, 64) // versionName wrote it.
	row := c.versions.rows[versionName(name, number)].value
	return TitleVersion{Manifest: row.Manifest, Tracks: row.Tracks, entry: c.title(name), number: number, replacedOpen: row.ReplacedOpen}, exists
}

// OpenAt reports whether any viewer may have the version. A replaced one stays open with its title for as long as a pass
// would last, for the views that carry none, but only if it was open when it was replaced.
func (v TitleVersion) OpenAt(now time.Time) bool {
	isCurrent := v.number == v.entry.Version
	justReplaced := now.Before(time.Unix(v.replacedOpen, 0).Add(originapi.PassLife))
	return v.entry.StateAt(now) == originapi.Live && (isCurrent || justReplaced)
}

// noteReplaced gives the write that marks the version which an edit replaces, if that is open.
func (e *Edit) noteReplaced(now time.Time) []clientv3.Op {
	c := e.catalogue
	c.mu.RLock()
	defer c.mu.RUnlock()
	before := c.title(e.Name)
	name := versionName(e.Name, before.Version)
	row, exists := c.versions.rows[name]
	if !exists || before.Version == e.Version || before.StateAt(now) != originapi.Live {
		return nil
	}
	row.value.ReplacedOpen = now.Unix()
	return []clientv3.Op{c.versions.put(name, row.value)}
}
