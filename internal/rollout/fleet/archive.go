package fleet

import (
	"context"
	"reflect"
	"slices"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/title"
)

// archive keeps a term's settings, and the blobs that they and the placements name.
type archive struct {
	*tenure
	// writing is held to change the roster or the settings. Whoever needs term.stepping too takes that first.
	writing pause.Lock
	// stamped is that of the term's last save, or of its start. It needs writing.
	stamped  stamp
	settings atomic.Pointer[settings]
	blobs    blobLedger
	search   saveSearch
}

func newArchive(of *tenure, from *records) *archive {
	a := &archive{tenure: of, stamped: stamp{of.node.host.Era, from.revision}}
	a.blobs.deleting = semaphore.NewWeighted(allPuts)
	a.settings.Store(&from.settings)
	return a
}

func (a *archive) currentSettings() settings { return *a.settings.Load() }

// saveSettings is for the leader's own upkeep. It needs a.writing.
func (a *archive) saveSettings(s settings) error {
	if reflect.DeepEqual(s, a.currentSettings()) {
		return nil
	}
	return a.putSettings(a.write, s)
}

// endingWith gives what a command has in place of saveSettings: its last step, with its answer.
func (a *archive) endingWith(ctx context.Context, answer any) func(settings) error {
	return func(s settings) error {
		return a.putSettings(a.stepOf(ctx, origin.Step{Last: true, Answer: answer}), s)
	}
}

func (a *archive) putSettings(write writer, s settings) error {
	err := a.endIfMended(slices.DeleteFunc(s.irreplaceable(), func(digest title.Hash) bool { return digest == s.LostForecasts })...)
	if err != nil {
		return err
	}
	if a.searching() == nil {
		s.Written, s.Unordered = a.stamped, false
	}
	packed, err := fleetapi.Pack(s)
	if err != nil {
		return err
	}
	viewing, err := fleetapi.Pack(viewingRecord{Viewing: s.Viewing, Meters: s.Meters, Written: s.Written})
	if err != nil {
		return err
	}
	if _, err := write(nil, clientv3.OpPut(keySettings, string(packed)), clientv3.OpPut(keyViewing, string(viewing))); err != nil {
		return err
	}
	a.settings.Store(&s)
	a.state.setHeld(s.Held)
	return nil
}
