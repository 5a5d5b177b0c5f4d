package fleet

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"velmora.example/roadside.git/internal/blob"
	"velmora.example/roadside.git/internal/fleetapi"
	"velmora.example/roadside.git/internal/placement"
	"velmora.example/roadside.git/internal/title"
	"velmora.example/roadside.git/internal/viewing"
	"velmora.example/roadside.git/internal/wire"
)

// Each save of viewing time replaces the one before, so salvaged metadata may name a save that is long gone.
// The last blob of a save therefore says all that the settings say of it. After a salvage, the leader goes on
// from the latest save in the stores.

// A viewingSave is stored with its meters' marks.
type viewingSave struct {
	// Era and Revision put saves in order.
	Era      uint32
	Revision int64
	Months   map[string]title.Hash
}

func (s viewingSave) after(other viewingSave) bool {
	return cmp.Or(cmp.Compare(s.Era, other.Era), cmp.Compare(s.Revision, other.Revision)) > 0
}

// savedMarks can also be read as a salted[viewing.Marks].
type savedMarks struct {
	salted[viewing.Marks]
	Save viewingSave
	// Spares repeats the blobs of the months that the save has changed.
	Spares map[title.Hash][]byte
}

// putMarks stores the last blob of a save. It needs t.writing, as putValue does.
func (t *term) putMarks(batch *viewing.Batch, months map[string]title.Hash) (title.Hash, error) {
	revision, err := t.write(nil)
	if err != nil {
		return title.Hash{}, err
	}
	marks := savedMarks{salted[viewing.Marks]{rand.Text(), batch.Marks}, viewingSave{t.node.host.Era, revision, months}, map[title.Hash][]byte{}}
	for month := range batch.Months {
		marks.Spares[months[month]], err = t.placements().Get(placement.Digest(months[month]))
		if err != nil {
			return title.Hash{}, err
		}
	}
	packed, err := fleetapi.Pack(marks)
	if err != nil {
		return title.Hash{}, err
	}
	return t.putListed(keyViewingBlobs, packed, 0)
}

// getMonth reads a month's totals. If they are lost and the last save has a spare, it stores that. It needs t.writing.
func (t *term) getMonth(digest title.Hash) (viewing.Seconds, error) {
	seconds, failure := getValue[viewing.Seconds](t, digest)
	if !blob.Lost(failure) {
		return seconds, failure
	}
	var marks struct{ Spares map[title.Hash][]byte }
	packed, err := t.placements().Get(placement.Digest(t.currentSettings().Meters))
	if err == nil {
		err = fleetapi.Unpack(packed, &marks)
	}
	if err != nil || marks.Spares[digest] == nil {
		return nil, cmp.Or(err, failure)
	}
	_, err = t.putListed(keyViewingBlobs, marks.Spares[digest], 0)
	if err != nil {
		return nil, err
	}
	return getValue[viewing.Seconds](t, digest)
}

// viewingSearch is a term's search for the latest save.
type viewingSearch struct {
	running sync.Mutex
	done    atomic.Bool
}

// findViewing returns nil once the settings name the latest save. The ledger must not be used before.
func (t *term) findViewing() error {
	if t.search.done.Load() || !t.node.host.Salvaged() {
		return nil
	}
	const waiting = "after a salvage, the latest viewing time is looked for on every node"
	if !t.search.running.TryLock() {
		return wire.Errorf(http.StatusServiceUnavailable, waiting)
	}
	defer t.search.running.Unlock()
	if t.search.done.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(t.ctx, blobWait)
	defer cancel()
	marks, save, err := t.latestSave(ctx)
	if err == nil && save.Months != nil {
		err = t.adoptSave(marks, save)
	}
	if err == nil {
		err = t.node.host.EndSalvage(ctx, t.fence)
	}
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "%s: %v", waiting, err)
	}
	t.search.done.Store(true)
	return nil
}

// latestSave gives a zero save if the stores have none.
func (t *term) latestSave(ctx context.Context) (marks title.Hash, latest viewingSave, err error) {
	stored, err := t.node.host.StoredBlobs(ctx)
	if err != nil {
		return marks, latest, err
	}
	for digest := range stored {
		packed, err := t.placements().Get(placement.Digest(digest))
		if err != nil && !blob.Lost(err) {
			return marks, latest, err
		}
		var found struct{ Save viewingSave }
		isSave := err == nil && fleetapi.Unpack(packed, &found) == nil
		if isSave && found.Save.after(latest) {
			marks, latest = digest, found.Save
		}
	}
	return marks, latest, nil
}

// adoptSave has the origin keep a save's blobs, and the settings name them.
func (t *term) adoptSave(marks title.Hash, save viewingSave) error {
	t.writing.Lock()
	defer t.writing.Unlock()
	for _, digest := range append(slices.Collect(maps.Values(save.Months)), marks) {
		packed, err := t.placements().Get(placement.Digest(digest))
		if blob.Lost(err) { // That is left to getMonth.
			continue
		}
		if err == nil {
			_, err = t.putListed(keyViewingBlobs, packed, 0)
		}
		if err != nil {
			return err
		}
	}
	settings := t.currentSettings()
	replaced := append(slices.Collect(maps.Values(settings.Viewing)), settings.Meters)
	settings.Viewing, settings.Meters = save.Months, marks
	err := t.saveSettings(settings)
	if err != nil {
		return err
	}
	used, _ := t.blobsInUse()
	for _, digest := range replaced { // Those that are gone would fail backups until they were collected.
		if !used[digest] && digest != (title.Hash{}) {
			err = errors.Join(err, t.deleteBlob(digest))
		}
	}
	return err
}
