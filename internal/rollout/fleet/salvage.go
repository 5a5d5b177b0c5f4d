package fleet

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/blob"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/viewing"
)

// After a salvage, the stores may hold later saves than the metadata names, and the leader searches them. It only
// ever goes forward: it takes no save that is not after the stamp of the salvaged settings. Until the search has
// ended that stamp stands still, no viewing time is counted, and no blob is given up for lost.

const monthLayout = "2006-01"

// salvage does what a salvage leaves to the leader.
type salvage struct {
	*tenure
	archive  *archive
	learning *learning
	billing  *billing
}

// saveSearch is a term's search for later saves.
type saveSearch struct {
	running sync.Mutex
	done    atomic.Bool
	// failure is that of the last attempt.
	failure atomic.Pointer[error]
}

// searching is a 503 from a salvage until the settings name the latest saves, and otherwise nil.
func (a *archive) searching() error {
	if a.search.done.Load() || !a.node.host.Salvaged() {
		return nil
	}
	const waiting = "after a salvage, the latest viewing time and settings are looked for on every node"
	if failure := a.search.failure.Load(); failure != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "%s: %v", waiting, *failure)
	}
	return wire.Errorf(http.StatusServiceUnavailable, waiting)
}

// disownEarlierEras stamps restored settings with the present era, before any term of it serves. The stores may still
// have the saves that the restore undid, and a salvage would take them for later ones.
func (sv *salvage) disownEarlierEras() error {
	sv.archive.writing.Lock()
	defer sv.archive.writing.Unlock()
	s, era := sv.archive.currentSettings(), sv.node.host.Era
	isRestored := era > 1 && !sv.node.host.Salvaged()
	if !isRestored || s.Written.Era >= era {
		return nil
	}
	return sv.archive.putSettings(sv.write, s)
}

// findSaves is searching, after an attempt to end that. The ledger must not be used before it has returned nil.
func (sv *salvage) findSaves() error {
	if sv.archive.searching() == nil || !sv.archive.search.running.TryLock() {
		return sv.archive.searching()
	}
	defer sv.archive.search.running.Unlock()
	if sv.archive.search.done.Load() {
		return nil
	}
	found, err := sv.readStores()
	if err == nil {
		err = sv.adopt(found)
	}
	if err != nil {
		sv.archive.search.failure.Store(&err)
		return sv.archive.searching()
	}
	_ = sv.endSalvage() // It may have to wait for a disk, and finishSalvage tries again.
	sv.archive.search.done.Store(true)
	return nil
}

// finishSalvage is the chore that sees a salvage through.
func (sv *salvage) finishSalvage() error {
	err := sv.findSaves()
	if err != nil {
		return err
	}
	return sv.endSalvage()
}

// endSalvage lets blobs be swept again. The settings must name all that was found.
func (sv *salvage) endSalvage() error {
	if !sv.node.host.Salvaged() {
		return nil
	}
	ctx, cancel := context.WithTimeout(sv.ctx, blobWait)
	defer cancel()
	return sv.node.host.EndSalvage(ctx, sv.fence, func(digest title.Hash) error {
		if slices.Contains(sv.archive.currentSettings().irreplaceable(), digest) {
			return sv.node.tryRead(ctx, digest)
		}
		return sv.node.tryReplaceable(ctx, digest)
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
	// unknownDamaged says that a blob which nothing names has no good copy. It may have been a later save.
	unknownDamaged bool
	// named has those that the settings named before the stores were listed. Others may have been stored since.
	named []title.Hash
}

// gone reports whether a blob of the settings was looked for in vain.
func (f foundSaves) gone(digest title.Hash) bool {
	return digest != title.Hash{} && !f.readable[digest] && slices.Contains(f.named, digest)
}

func (sv *salvage) readStores() (foundSaves, error) {
	found := foundSaves{settings: map[settingName]foundSave{}, readable: map[title.Hash]bool{}, named: sv.archive.currentSettings().blobs()}
	known, _ := sv.archive.blobsInUse()
	ctx, cancel := context.WithTimeout(sv.ctx, blobWait)
	defer cancel()
	stored, err := sv.node.host.StoredBlobs(ctx)
	if err != nil {
		return found, err
	}
	for digest := range stored {
		packed, err := sv.archive.placements().Get(placement.Digest(digest))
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
		for _, month := range one.Save.Months {
			known[month] = true
		}
		if one.Save.after(found.viewing.Save.stamp) {
			found.viewing = one
		}
		if one.Setting.after(found.settings[one.Setting.Name].Setting.stamp) {
			found.settings[one.Setting.Name] = one
		}
	}
	for digest := range stored {
		found.unknownDamaged = found.unknownDamaged || !found.readable[digest] && !known[digest]
	}
	return found, nil
}

// adopt has the origin keep the blobs of later saves, and the settings name them.
func (sv *salvage) adopt(found foundSaves) error {
	sv.archive.writing.Lock()
	defer sv.archive.writing.Unlock()
	sv.learning.knowing.Lock() // Nothing is loaded meanwhile by the settings that are replaced.
	defer sv.learning.knowing.Unlock()
	before := sv.archive.currentSettings()
	next, err := sv.withLaterSaves(before, found)
	if err != nil {
		return err
	}
	if next.Meters != before.Meters {
		err = sv.billing.raiseTo(found.viewing.Save.Cellular)
		if err != nil {
			return err
		}
	}
	if found.unknownDamaged {
		next.Viewing = markCutShort(next.Viewing, sv.node.Clock())
	}
	if next.Lines != before.Lines {
		next.Atlas, err = sv.atlasWith(next.Lines)
		if err != nil {
			return err
		}
	}
	known, err := sv.learning.knownAfter(before, next)
	if err != nil {
		return err
	}
	next.Written, next.Unordered = sv.archive.stamped, false
	err = sv.archive.putSettings(sv.write, next)
	if err == nil {
		sv.learning.known = known
	}
	return err
}

// markCutShort marks the months that a save after these may have changed: from the one before their last, if that has
// totals, up to now. The mark is a part with no blob.
func markCutShort(months map[string]title.Hash, now time.Time) map[string]title.Hash {
	marked := map[string]title.Hash{}
	maps.Copy(marked, months)
	mark := func(month string) { marked[month+" cut short"] = title.Hash{} }
	var last time.Time
	for key := range months {
		month, err := time.Parse(monthLayout, key)
		if err == nil && month.After(last) {
			last = month
		}
	}
	mark(viewing.MonthOf(now))
	if last.IsZero() {
		return marked
	}
	previous := last.AddDate(0, -1, 0).Format(monthLayout)
	if _, counted := months[previous]; counted {
		mark(previous)
	}
	for month := last; month.Equal(last) || month.Before(now); month = month.AddDate(0, 1, 0) {
		mark(month.Format(monthLayout))
	}
	return marked
}

// atlasWith stores the atlas of the roster and some lines.
func (sv *salvage) atlasWith(digest title.Hash) (title.Hash, error) {
	lines, err := getValue[[]fleetapi.Line](sv.archive, digest)
	if err != nil {
		return title.Hash{}, err
	}
	encoded, _, err := drawAtlas(sv.state.currentRoster().sites(), lines)
	if err != nil {
		return title.Hash{}, err
	}
	return sv.archive.putBlob(encoded)
}

// withLaterSaves takes a later setting only if its own blob is gone, or it has none, since the later one may be of a
// command that was refused. Later viewing time is right whether or not its save was completed.
func (sv *salvage) withLaterSaves(s settings, found foundSaves) (settings, error) {
	s.Notes = slices.DeleteFunc(slices.Clone(s.Notes), found.gone) // Each is swept once the traffic includes it.
	for name, digest := range s.byName() {
		latest := found.settings[name]
		absent := *digest == title.Hash{} || found.gone(*digest)
		if !absent || !latest.Setting.after(s.Written) {
			continue
		}
		*digest = latest.digest
		var err error
		if name == settingTraffic {
			err = sv.adoptTraffic(latest.digest, &s)
		} else {
			err = sv.keepFound(found, keyBlobs, latest.digest)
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
		covers, err := sv.covers(next, s, found)
		if err != nil || !covers {
			return s, err
		}
	}
	return next, sv.keepFound(found, keyViewingBlobs, append(slices.Collect(maps.Values(next.Viewing)), next.Meters)...)
}

// adoptTraffic saves later traffic anew, by the salvaged roster's indexes. That may lack sites, and give their indexes to others.
func (sv *salvage) adoptTraffic(digest title.Hash, into *settings) error {
	saved, err := getValue[savedTraffic](sv.archive, digest)
	if err != nil {
		return err
	}
	into.Notes = nil // It includes them.
	roster := sv.state.currentRoster()
	return sv.learning.storeTraffic(saved.by(roster.byName), len(roster.members), into)
}

// keepFound stores blobs again, so that the catalogue names them. It leaves a lost month to getMonth.
func (sv *salvage) keepFound(found foundSaves, list string, digests ...title.Hash) error {
	for _, digest := range digests {
		if !found.readable[digest] {
			continue
		}
		packed, err := sv.archive.placements().Get(placement.Digest(digest))
		if err == nil {
			_, err = sv.archive.putListed(list, packed, 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// covers reports whether one save of viewing time has all that can be read of another.
func (sv *salvage) covers(later, earlier settings, found foundSaves) (bool, error) {
	has, err := sv.readViewing(later, found)
	if err != nil {
		return false, err
	}
	had, err := sv.readViewing(earlier, found)
	return has.Covers(had), err
}

// readViewing leaves out what is lost.
func (sv *salvage) readViewing(s settings, found foundSaves) (all viewing.Batch, err error) {
	all.Months = map[string]viewing.Seconds{}
	for _, key := range slices.Sorted(maps.Keys(s.Viewing)) {
		if !found.readable[s.Viewing[key]] {
			continue
		}
		seconds, err := getValue[viewing.Seconds](sv.archive, s.Viewing[key])
		if err != nil {
			return all, err
		}
		month, _, _ := strings.Cut(key, " ")
		all.Months[month] = all.Months[month].Plus(seconds)
	}
	if found.readable[s.Meters] {
		all.Marks, err = getValue[viewing.Marks](sv.archive, s.Meters)
	}
	return all, err
}
