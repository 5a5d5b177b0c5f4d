package catalogue

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
)

// version is kept for every version of a title until it is purged.
type version struct {
	Manifest title.Hash
	Tracks   []chunk.TrackID
	// ReplacedOpen is when a later version took its place, in Unix seconds, if it was open then.
	ReplacedOpen int64 `cbor:",omitempty"`
	// OpenSince is the earliest version since which the title has not been closed. No earlier one opens with this.
	OpenSince uint64 `cbor:",omitempty"`
	// Dated is when its dates were last set. WasOpen is when it was last open before its title's last change, if ever.
	Dated   int64 `cbor:",omitempty"`
	WasOpen int64 `cbor:",omitempty"`
	// Era is that of its first publish. An earlier release left it 0.
	Era uint32 `cbor:",omitempty"`
	// IsRemake and IsPurged are as in a withheld.Edition.
	IsRemake bool `cbor:",omitempty"`
	IsPurged bool `cbor:",omitempty"`
	// Skipped counts the numbers just before its own that no version has, as after a restore.
	Skipped uint64 `cbor:",omitempty"`
}

// Library has the titles and their versions.
type Library struct {
	mirror *mirror
	log    *AuditLog
	stores *Shelves

	titles     *table[originapi.Title]
	versions   *table[version]
	purges     *table[purgeRecord]
	lineage    *table[string]
	carried    *table[carriedRow]
	tombstones tombstoneIndex
	retitled   chan struct{} // closed when a title changes

	// spellings has the names of the live and withdrawn titles, by their title.Spelling.
	spellings       map[string][]string
	manifestOfTrack map[chunk.TrackID]title.Hash
	manifests       map[title.Hash]string // to its row of versions
	// purgedThrough has the Era of each track in purges.
	purgedThrough map[chunk.TrackID]uint32
	// byID has the same titles as spellings, by their withheld.TitleID.
	byID map[chunk.TrackID]string
	// held has the entries of the titles that are held.
	held map[string]originapi.Title
	// purged is when the mirror last lost a version, or else was made.
	purged time.Time
}

func newLibrary(m *mirror, log *AuditLog, stores *Shelves) *Library {
	c := &Library{
		purgedThrough: map[chunk.TrackID]uint32{}, byID: map[chunk.TrackID]string{}, held: map[string]originapi.Title{},
		mirror: m, log: log, stores: stores, retitled: make(chan struct{}), purged: time.Now(),
		spellings: map[string][]string{}, manifestOfTrack: map[chunk.TrackID]title.Hash{}, manifests: map[title.Hash]string{},
	}
	c.titles = mirrored(m, "title", c.indexTitle)
	c.versions = mirrored(m, "version", func(name string, v version, present bool) {
		setOrDelete(c.manifests, v.Manifest, name, present)
		for _, id := range v.Tracks {
			setOrDelete(c.manifestOfTrack, id, v.Manifest, present)
		}
	})
	c.versions.lost = func() { c.purged = time.Now() }
	c.purges = mirrored(m, "purge", c.indexPurge)
	c.lineage = mirrored(m, "lineage", c.indexLineage)
	c.carried = mirrored[carriedRow](m, "carried", nil)
	c.tombstones = newTombstoneIndex(m)
	return c
}

func (c *Library) indexTitle(name string, entry originapi.Title, present bool) {
	wake(&c.retitled)
	if entry.State == originapi.Unknown {
		setOrDelete(c.tombstones.uncompacted, name, true, present)
		return
	}
	spelling := title.Spelling(name)
	names := slices.DeleteFunc(c.spellings[spelling], func(other string) bool { return other == name })
	if present {
		names = append(names, name)
	}
	setOrDelete(c.spellings, spelling, names, len(names) > 0)
	setOrDelete(c.byID, c.idOf(name), name, present)
	setOrDelete(c.held, name, entry, present && entry.Held != "")
}

func (c *Library) keptManifests() []title.Hash {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	digests := make([]title.Hash, 0, len(c.versions.rows))
	for _, record := range c.versions.rows {
		digests = append(digests, record.value.Manifest)
	}
	return digests
}

// versionName sorts a title's versions together and in order. No title's name has a zero byte.
func versionName(name string, number uint64) string { return fmt.Sprintf("%s\x00%016x", name, number) }

// formerName is that of the row which keeps the manifest that a version had before Amend.
func formerName(name string, number uint64) string { return versionName(name, number) + "\x00former" }

// Title gives a title's entry. That of a purged title has its last version, so that the numbers go on rising,
// and its dates, so that no publish lifts them by an oversight.
func (c *Library) Title(name string) originapi.Title {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.title(name)
}

// Named is Title for a name that a person gave, in either spelling of its accents.
func (c *Library) Named(name string) originapi.Title {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.named(name)
}

// named prefers the very spelling, since an earlier release let a title in under each.
func (c *Library) named(name string) originapi.Title {
	found := c.title(name)
	if found.State != originapi.Unknown {
		return found
	}
	if others := c.spellings[title.Spelling(name)]; len(others) > 0 {
		return c.title(others[0])
	}
	return found
}

// KeyOf gives how the keys begin on which the look-up of a title, or of the list of all, depends.
func (c *Library) KeyOf(name string) string {
	if name == originapi.ListName {
		return c.titles.prefix
	}
	return c.titles.prefix + name
}

func (c *Library) title(name string) originapi.Title {
	if entry, exists := c.titles.rows[name]; exists {
		return entry.value
	}
	return c.tombstones.entry(name)
}

// Titles lists the live and withdrawn titles by name. The channel is closed when one changes.
func (c *Library) Titles() ([]originapi.Title, <-chan struct{}) {
	c.mirror.mu.RLock()
	titles, changed := make([]originapi.Title, 0, len(c.titles.rows)), c.retitled
	for _, entry := range c.titles.rows {
		if entry.value.State != originapi.Unknown {
			titles = append(titles, entry.value)
		}
	}
	c.mirror.mu.RUnlock()
	slices.SortFunc(titles, func(a, b originapi.Title) int { return cmp.Compare(a.Name, b.Name) })
	return titles, changed
}

// Relist closes the channel that Titles gave, for a change that is this node's alone.
func (c *Library) Relist() {
	c.mirror.mu.Lock()
	defer c.mirror.mu.Unlock()
	wake(&c.retitled)
}

// Tracks gives the tracks of an entry's version.
func (c *Library) Tracks(entry originapi.Title) []chunk.TrackID {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.versions.rows[versionName(entry.Name, entry.Version)].value.Tracks
}

// ManifestOf finds the manifest that has a track.
func (c *Library) ManifestOf(id chunk.TrackID) (title.Hash, bool) {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	digest, exists := c.manifestOfTrack[id]
	return digest, exists
}

// HasManifest reports whether a digest is the manifest of a version that has not been purged.
func (c *Library) HasManifest(digest title.Hash) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.manifests[digest] != ""
}

// Edit is a title's entry as it was read, on the way to being changed.
type Edit struct {
	originapi.Title
	catalogue *Library
	unchanged []clientv3.Cmp
	// terms are what the list is to say of it, and given the dates that a publisher has named.
	terms withheld.Title
	given originapi.Licence
	// remade is the number of the version that a publish remakes, or 0.
	remade uint64
	// recalls is set if a publish closes the earlier versions, though the title stays open.
	recalls bool
	// former is the number that was current.
	former uint64
	// isUnrated is set if a film that is let back has lost its rating.
	isUnrated bool
}

// Edit begins a change, within an Update. Its error is a 412 if another change came first.
func (c *Library) Edit(change originapi.Change) (*Edit, error) {
	edit := c.editOf(change.Name)
	if had := edit.Changes - 1; had != change.Changes {
		return nil, wire.Errorf(http.StatusPreconditionFailed, "the title %q was changed meanwhile, so nothing was done: it has had %d changes, not %d", change.Name, had, change.Changes)
	}
	return edit, nil
}

func (c *Library) editOf(name string) *Edit {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	entry := c.named(name)
	edit := &Edit{Title: entry, former: entry.Version, catalogue: c, unchanged: []clientv3.Cmp{c.titles.unchanged(entry.Name)}}
	if _, hasRow := c.titles.rows[entry.Name]; !hasRow { // It would have none again after a publish, a purge and a compaction.
		edit.unchanged = append(edit.unchanged, c.tombstones.unchanged())
	}
	edit.setTerms(c.termsOf(entry))
	if entry.State == originapi.Unknown {
		edit.unchanged = append(edit.unchanged, c.carried.unchanged(rowName(edit.terms.ID)))
	}
	edit.Changes++
	return edit
}

// SetDates takes those of a publish.
func (e *Edit) SetDates(given originapi.Licence) error {
	if e.Hold.Has(withheld.HoldForgotten) && given.Until == nil {
		return fmt.Errorf("a restore may have lost the last day of %q, with its purge: give that, or --until none", e.Name)
	}
	e.given = given
	return given.ApplyTo(&e.Title)
}

// Remake has a publish make the same film anew. Its error is a 412 unless that is live with some manifest: after a restore,
// the count of changes may be that of another state.
func (e *Edit) Remake(manifest title.Hash) error {
	if e.State != originapi.Live || e.Manifest != manifest {
		return wire.Errorf(http.StatusPreconditionFailed, "the title %q was changed meanwhile, so nothing was done", e.Name)
	}
	e.remade = e.Version
	return nil
}

// RecallEarlier has a publish treat the versions that it replaces as if the title had been closed.
func (e *Edit) RecallEarlier() { e.recalls = true }

func (e *Edit) write(ctx context.Context, conditions []clientv3.Cmp, ops ...clientv3.Op) error {
	ops = append(ops, e.put())
	return e.catalogue.mirror.writeStep(ctx, Step{Last: true, Answer: originapi.LetBackTitle{Title: e.Title, IsUnrated: e.isUnrated}}, append(conditions, e.unchanged...), ops...)
}

// put gives the write of the entry, with its terms.
func (e *Edit) put() clientv3.Op {
	e.WithdrawalAt = e.terms.WithdrawalAt
	if since := e.terms.Withdrawal.Since; since == e.stamp() && (e.Stamps == nil || e.Stamps.Withdrawal.Since != since) {
		e.WithdrawalAt = withheld.NextAt(e.WithdrawalAt, time.Now().UnixMilli())
		e.terms.WithdrawalAt = e.WithdrawalAt
	}
	e.Stamps, e.Recalls, e.Debut = new(e.terms.Stamps), e.terms.Recalls, e.terms.Debut
	e.Hold, e.Held = e.terms.Hold, originapi.HeldFor(e.terms.Hold)
	return e.catalogue.titles.put(e.Name, e.Title)
}

func (e *Edit) logged(ctx context.Context, what, format string, version uint64) clientv3.Op {
	return e.catalogue.log.logged(ctx, what, fmt.Sprintf(format, version), e.Name)
}

// Publish commits the entry as live, with its version's tracks. The caller must have found every
// object of that version on a majority of nodes since it raised the fence.
func (e *Edit) Publish(ctx context.Context, fence Fence, tracks []chunk.TrackID) error {
	for _, id := range tracks {
		if other, taken := e.catalogue.ManifestOf(id); taken && other != e.Manifest {
			return wire.Errorf(http.StatusConflict, "the track ID %d is taken: publish the title under another name", id)
		}
	}
	e.State = originapi.Live
	now := e.earliestNow()
	row := e.versionRow(e.Manifest, tracks, now)
	if e.remade != 0 && e.remade != e.Version {
		e.terms = e.terms.Remade(editionOf(e.Version, row))
		row.IsRemake, row.OpenSince = true, e.before().openSince
	} else {
		from, until := datesOf(e.Title)
		isClosed := e.recalls || e.Held == "" && row.OpenSince == e.Version
		e.terms = e.terms.Published(editionOf(e.Version, row), withheld.Date{Unix: from, IsGiven: e.given.From != nil},
			withheld.Date{Unix: until, IsGiven: e.given.Until != nil}, isClosed, e.stamp())
	}
	record := e.catalogue.versions.put(versionName(e.Name, e.Version), row)
	writes := append(e.noteReplaced(now), record, e.logged(ctx, "publish", "version %d", e.Version))
	return e.write(ctx, []clientv3.Cmp{fence.holds}, writes...)
}

func (e *Edit) versionRow(manifest title.Hash, tracks []chunk.TrackID, now time.Time) version {
	before := e.before()
	row := before.row
	if len(row.Tracks) == 0 {
		row.Era, row.Skipped = e.catalogue.mirror.Era(), e.skipped()
	}
	row.Manifest, row.Tracks, row.OpenSince, row.Dated, row.WasOpen = manifest, tracks, e.openSince(now), now.Unix(), before.LastOpen(now)
	return row
}

func (e *Edit) skipped() uint64 {
	return max(e.Version-e.former, 1) - 1
}

// Amend commits the entry with another manifest for its version, which must have the same tracks. The
// caller must have found it on a majority of nodes since it raised the fence. The former manifest
// is kept until the version is purged, since a look-up may have just named it.
func (e *Edit) Amend(ctx context.Context, fence Fence, manifest title.Hash) error {
	versions, name := e.catalogue.versions, versionName(e.Name, e.Version)
	amended := versions.put(name, e.versionRow(manifest, e.catalogue.Tracks(e.Title), e.earliestNow()))
	former := versions.put(formerName(e.Name, e.Version), version{Manifest: e.Manifest})
	e.Manifest = manifest
	e.Changes-- // No operator's change is the less right for this one, so none is to be refused for it.
	return e.write(ctx, []clientv3.Cmp{fence.holds}, amended, former)
}

// Withdraw commits the entry as withdrawn.
func (e *Edit) Withdraw(ctx context.Context) error {
	if e.State == originapi.Unknown {
		return e.notFound()
	}
	e.setTerms(e.terms.Withdrew(e.stamp()))
	return e.write(ctx, nil, e.noteClosed(), e.logged(ctx, "withdraw", "version %d", e.Version))
}

// noteClosed gives the write that says until when the current version was open, whether it is purged, and whether those before it are recalled.
func (e *Edit) noteClosed() clientv3.Op {
	closed := e.before()
	closed.row.WasOpen = closed.LastOpen(e.earliestNow())
	editions := e.terms.Editions
	closed.row.IsPurged = len(editions) > 0 && editions[len(editions)-1].IsPurged
	if len(editions) > 1 && editions[len(editions)-2].Recalled {
		closed.row.OpenSince = e.Version
	}
	return e.catalogue.versions.put(versionName(e.Name, e.Version), closed.row)
}

// Purgeable gives the first version that Purge would keep.
func (e *Edit) Purgeable() (below uint64) {
	return e.firstOf(e.terms.Purged(false, e.stamp()).Editions)
}

// Purge forgets every version but a live or held one and those that it was remade from, and has the nodes sweep. It also forgets a live one's former manifest
// if that is lost, since no publish brings it back. A restore may have lost the whole title, which then can't be told
// from a mistyped name unless the list has had it, or the operator says so.
func (e *Edit) Purge(ctx context.Context, isUnrecorded bool, isLost func(manifest title.Hash) bool) error {
	isRestored, lost := e.catalogue.mirror.Era() > trust.FirstEra, e.catalogue.LostVersions(e.Name)
	switch isKnown := e.Version > 0 || len(lost) > 0 || e.terms.Stamps != (withheld.Stamps{}); {
	case !isKnown && !isRestored:
		return e.notFound()
	case !isKnown && !isUnrecorded:
		return wire.Errorf(http.StatusNotFound, "there is no title %q. If a restore has lost it, and its name is no secret, purge it with --unrecorded", e.Name)
	}
	e.catalogue.mirror.mu.RLock()
	former, amended := e.catalogue.versions.rows[formerName(e.Name, e.Version)]
	e.catalogue.mirror.mu.RUnlock()
	writes := append(e.markLost(), e.logged(ctx, "purge", "versions before %d", e.Purgeable()))
	if e.State == originapi.Live && amended && isLost(former.value.Manifest) {
		writes = append(writes, e.catalogue.versions.remove(formerName(e.Name, e.Version)))
	}
	e.terms = e.terms.Purged(isRestored, e.stamp())
	writes = append(writes, e.forget(lost)...)
	return e.write(ctx, nil, writes...)
}

func (e *Edit) notFound() error {
	return wire.Errorf(http.StatusNotFound, "there is no title %q", e.Name)
}
