package fleet

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/viewing"
	"velmora.example/roadside.git/internal/wire"
)

// After a salvage, the stores may hold later saves than the metadata names, and the leader searches them. It only
// ever goes forward: it takes no save that is not after the stamp of the salvaged settings. Until the search has
// ended that stamp stands still, no viewing time is counted, and no blob is given up for lost.

// saveSearch is a term's search for later saves.
type saveSearch struct {
	running sync.Mutex
	done    atomic.Bool
	// failure is that of the last attempt.
	failure atomic.Pointer[error]
}

// searching is a 503 from a salvage until the settings name the latest saves, and otherwise nil.
func (t *term) searching() error {
	if t.search.done.Load() || !t.node.host.Salvaged() {
		return nil
	}
	const waiting = "after a salvage, the latest viewing time and settings are looked for on every node"
	if failure := t.search.failure.Load(); failure != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "%s: %v", waiting, *failure)
	}
	return wire.Errorf(http.StatusServiceUnavailable, waiting)
}

// findSaves is searching, after an attempt to end that. The ledger must not be used before it has returned nil.
func (t *term) findSaves() error {
	if t.searching() == nil || !t.search.running.TryLock() {
		return t.searching()
	}
	defer t.search.running.Unlock()
	if t.search.done.Load() {
		return nil
	}
	found, err := t.readStores()
	if err == nil {
		err = t.adopt(found)
	}
	if err != nil {
		t.search.failure.Store(&err)
		return t.searching()
	}
	_ = t.endSalvage() // It may have to wait for a disk, and finishSalvage tries again.
	t.search.done.Store(true)
	return nil
}

// finishSalvage is the chore that does all that a salvage leaves to the leader.
func (t *term) finishSalvage() error {
	err := t.findSaves()
	if err != nil {
		return err
	}
	return t.endSalvage()
}

// endSalvage lets blobs be swept again. The settings must name all that was found.
func (t *term) endSalvage() error {
	if !t.node.host.Salvaged() {
		return nil
	}
	ctx, cancel := context.WithTimeout(t.ctx, blobWait)
	defer cancel()
	return t.node.host.EndSalvage(ctx, t.fence, func(digest title.Hash) error {
		if slices.Contains(t.currentSettings().irreplaceable(), digest) {
			return t.node.tryRead(ctx, digest)
		}
		return t.node.tryReplaceable(ctx, digest)
	})
}

// foundSave is what a blob says of itself. Both parts are zero unless it is a save.
type foundSave struct {
	digest  title.Hash
	Save    viewingSave
	Setting settingSave
}

// foundSaves has the latest save of each kind in the stores, or a zero one.
type foundSaves struct {
	viewing  foundSave
	settings map[settingName]foundSave
	// readable has every blob of which there is a good copy.
	readable map[title.Hash]bool
	// named has those that the settings named before the stores were listed. Others may have been stored since.
	named []title.Hash
}

// gone reports whether a blob of the settings was looked for in vain.
func (f foundSaves) gone(digest title.Hash) bool {
	return digest != title.Hash{} && !f.readable[digest] && slices.Contains(f.named, digest)
}

func (t *term) readStores() (foundSaves, error) {
	found := foundSaves{settings: map[settingName]foundSave{}, readable: map[title.Hash]bool{}, named: t.currentSettings().blobs()}
	ctx, cancel := context.WithTimeout(t.ctx, blobWait)
	defer cancel()
	stored, err := t.node.host.StoredBlobs(ctx)
	if err != nil {
		return found, err
	}
	for digest := range stored {
		packed, err := t.placements().Get(placement.Digest(digest))
		if blob.Lost(err) {
			continue
		} else if err != nil {
			return found, err
		}
		found.readable[digest] = true
		one := foundSave{digest: digest}
		if fleetapi.Unpack(packed, &one) != nil { // It is of another format, as a placement is.
			continue
		}
		if one.Save.after(found.viewing.Save.stamp) {
			found.viewing = one
		}
		if one.Setting.after(found.settings[one.Setting.Name].Setting.stamp) {
			found.settings[one.Setting.Name] = one
		}
	}
	return found, nil
}

// adopt has the origin keep the blobs of later saves, and the settings name them.
func (t *term) adopt(found foundSaves) error {
	t.writing.Lock()
	defer t.writing.Unlock()
	t.learner.knowing.Lock() // Nothing is loaded meanwhile by the settings that are replaced.
	defer t.learner.knowing.Unlock()
	next, err := t.withLaterSaves(t.currentSettings(), found)
	if err != nil {
		return err
	}
	next.Written, next.Unordered = t.stamped, false
	return t.putSettings(t.write, next)
}

// withLaterSaves replaces a setting only if its own blob is gone, since a later one may be of a command that was refused.
// Later viewing time is right whether or not its save was completed.
func (t *term) withLaterSaves(s settings, found foundSaves) (settings, error) {
	s.Notes = slices.DeleteFunc(slices.Clone(s.Notes), found.gone) // Each is swept once the traffic includes it.
	for name, digest := range s.byName() {
		latest := found.settings[name]
		if !found.gone(*digest) || !latest.Setting.after(s.Written) {
			continue
		}
		var err error
		if name == settingTraffic {
			err = t.adoptTraffic(latest.digest, &s)
		} else {
			*digest = latest.digest
			err = t.keepFound(found, keyBlobs, latest.digest)
		}
		if err != nil {
			return s, err
		}
	}
	if !found.viewing.Save.after(s.Written) {
		return s, nil
	}
	next := s
	next.Viewing, next.Meters = found.viewing.Save.Months, found.viewing.digest
	if s.Unordered {
		covers, err := t.covers(next, s, found)
		if err != nil || !covers {
			return s, err
		}
	}
	return next, t.keepFound(found, keyViewingBlobs, append(slices.Collect(maps.Values(next.Viewing)), next.Meters)...)
}

// adoptTraffic saves later traffic anew, by the salvaged roster's indexes. That may lack sites, and give their indexes to others.
func (t *term) adoptTraffic(digest title.Hash, into *settings) error {
	saved, err := getValue[savedTraffic](t, digest)
	if err != nil {
		return err
	}
	into.Notes = nil // It includes them.
	roster := t.currentRoster()
	return t.storeTraffic(saved.by(roster.byName), len(roster.members), into)
}

// keepFound stores blobs again, so that the catalogue names them. It leaves a lost month to getMonth.
func (t *term) keepFound(found foundSaves, list string, digests ...title.Hash) error {
	for _, digest := range digests {
		if !found.readable[digest] {
			continue
		}
		packed, err := t.placements().Get(placement.Digest(digest))
		if err == nil {
			_, err = t.putListed(list, packed, 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// covers reports whether one save of viewing time has all that can be read of another.
func (t *term) covers(later, earlier settings, found foundSaves) (bool, error) {
	has, err := t.readViewing(later, found)
	if err != nil {
		return false, err
	}
	had, err := t.readViewing(earlier, found)
	return has.Covers(had), err
}

// readViewing leaves out what is lost.
func (t *term) readViewing(s settings, found foundSaves) (all viewing.Batch, err error) {
	all.Months = map[string]viewing.Seconds{}
	for _, key := range slices.Sorted(maps.Keys(s.Viewing)) {
		if !found.readable[s.Viewing[key]] {
			continue
		}
		seconds, err := getValue[viewing.Seconds](t, s.Viewing[key])
		if err != nil {
			return all, err
		}
		month, _, _ := strings.Cut(key, " ")
		all.Months[month] = all.Months[month].Plus(seconds)
	}
	if found.readable[s.Meters] {
		all.Marks, err = getValue[viewing.Marks](t, s.Meters)
	}
	return all, err
}
