package catalogue

import (
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
)

// TitleVersion is a version of a title that has not been purged.
type TitleVersion struct {
	// Manifest is its latest, if it has been amended.
	Manifest title.Hash
	// Tracks must not be changed.
	Tracks []chunk.TrackID

	entry     originapi.Title
	number    uint64
	row       version
	openSince uint64
}

// VersionOf finds the version that has, or had, a manifest.
func (c *Library) VersionOf(manifest title.Hash) (TitleVersion, bool) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	name, rest, exists := strings.Cut(c.manifests[manifest], "\x00")
	digits, _, _ := strings.Cut(rest, "\x00")
	number, _ := strconv.ParseUint(digits, 16, 64) // versionName wrote it.
	return c.titleVersion(name, number), exists
}

func (c *Library) titleVersion(name string, number uint64) TitleVersion {
	row := c.versions.rows[versionName(name, number)].value
	entry := c.title(name)
	current := c.versions.rows[versionName(name, entry.Version)].value
	return TitleVersion{Manifest: row.Manifest, Tracks: row.Tracks, entry: entry, number: number, row: row, openSince: current.OpenSince}
}

// Oldest gives a title's first version that has not been purged, or 0. All from there to the current one are kept.
func (c *Library) Oldest(name string) uint64 {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	entry := c.title(name)
	if entry.State == originapi.Unknown {
		return 0
	}
	oldest := entry.Version
	for number := oldest; number > 0; {
		row, isKept := c.versions.rows[versionName(name, number)]
		if !isKept {
			break
		}
		oldest, number = number, number-1-row.value.Skipped
	}
	return oldest
}

// IsRestoredIn reports a title's current version that was published before an era.
func (v TitleVersion) IsRestoredIn(era uint32) bool {
	return len(v.Tracks) > 0 && v.number == v.entry.Version && max(v.row.Era, trust.FirstEra) < era
}

// IsPurged reports a version that is kept only for a held title's sake.
func (v TitleVersion) IsPurged() bool { return v.row.IsPurged }

// Number counts its title's versions.
func (v TitleVersion) Number() uint64 { return v.number }

// LastOpen gives the latest time at which a view of the version could begin, in Unix seconds, or 0 if none is known.
func (v TitleVersion) LastOpen(now time.Time) int64 {
	state, isCurrent := v.entry.StateAt(now), v.number == v.entry.Version
	began := max(v.row.Dated, v.entry.From.Unix())
	switch {
	case isCurrent && state == originapi.Live:
		return now.Unix()
	case isCurrent && state == originapi.NoLongerLicensed && v.entry.Until.Unix() > began:
		return v.entry.Until.Unix()
	}
	return max(v.row.WasOpen, v.row.ReplacedOpen)
}

// before gives an edit's version as it is until the edit is committed.
func (e *Edit) before() TitleVersion {
	e.catalogue.mirror.mu.RLock()
	defer e.catalogue.mirror.mu.RUnlock()
	return e.catalogue.titleVersion(e.Name, e.Version)
}

// Name is its title's.
func (v TitleVersion) Name() string { return v.entry.Name }

// OpenAt reports whether any viewer may have the version. A replaced one stays open with its title for as long as a pass
// would last, for the views that carry none, but only if it was open when it was replaced, and the title has not closed since.
func (v TitleVersion) OpenAt(now time.Time) bool {
	isCurrent := v.number == v.entry.Version
	justReplaced := now.Before(time.Unix(v.row.ReplacedOpen, 0).Add(originapi.PassLife))
	neverClosed := v.number >= v.openSince
	return v.entry.StateAt(now) == originapi.Live && (isCurrent || justReplaced && neverClosed)
}

// earliestNow is the time by which an edit notes that a version was open. No clock that counts is behind it.
func (e *Edit) earliestNow() time.Time {
	earliest, _ := e.catalogue.mirror.Present()
	return earliest
}

// openSince gives the OpenSince of an edit's version.
func (e *Edit) openSince(now time.Time) uint64 {
	c := e.catalogue
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	before := c.title(e.Name)
	if e.recalls || before.StateAt(now) != originapi.Live || e.StateAt(now) != originapi.Live {
		return e.Version
	}
	return c.versions.rows[versionName(e.Name, before.Version)].value.OpenSince
}

// LastPurge gives a time since which no version has been purged, as far as the mirror knows.
func (c *Library) LastPurge() time.Time {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.purged
}

// noteReplaced gives the write that marks the version which an edit replaces, if that is or has been open.
func (e *Edit) noteReplaced(now time.Time) []clientv3.Op {
	c := e.catalogue
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	before := c.title(e.Name)
	name := versionName(e.Name, before.Version)
	row, exists := c.versions.rows[name]
	row.value.WasOpen = c.titleVersion(e.Name, before.Version).LastOpen(now)
	if !exists || before.Version == e.Version || row.value.WasOpen == 0 {
		return nil
	}
	if before.StateAt(now) == originapi.Live {
		row.value.ReplacedOpen = now.Unix()
	}
	return []clientv3.Op{c.versions.put(name, row.value)}
}
