package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/rollout/tariff"
)

// The keys in etcd. Every node follows those under followed.
const (
	followed     = "fleet/followed/"
	keyState     = followed + "state"     // a rollout.State
	keySettings  = followed + "settings"  // settings
	keyMembers   = followed + "members/"  // then a page number: []member
	keyLeader    = followed + "leader"    // a claim
	keyEvents    = followed + "events"    // a calendar
	keyAllowance = followed + "allowance" // a tariff.Allowance
	keyDown      = "fleet/down"           // []int32; see downList
	keyBlobs     = "fleet/blobs/"         // then a digest; see (*archive).putListed
	// A leader of a release that knew no viewing time drops it from the settings, and deletes what keyBlobs
	// lists and they don't name. So it has a second record, and a list of its own.
	keyViewing      = followed + "viewing"   // a viewingRecord
	keyViewingBlobs = "fleet/viewing-blobs/" // as keyBlobs

	keyDeviceSettings = followed + "device-settings" // deviceSettings
	keyDevices        = "fleet/device-pages/"        // then a page number: []lastSeen
	keyFormerDevices  = "fleet/devices/"             // the same, from a release that chose the page by the name
)

// settings is what operators have set, and what the leader has learned.
type settings struct {
	Held bool
	// These name blobs, and are zero where there is none: a streets, a traffic, forecasts by title,
	// and a flow.Model.
	Streets, Traffic, Forecasts, Model title.Hash
	// Lines names a []fleetapi.Line, and Atlas the atlas.Atlas of those and the roster.
	Lines, Atlas title.Hash `cbor:",omitzero"`
	// ListedForecasts names the forecasts, by title, that loads have last given.
	ListedForecasts title.Hash `cbor:",omitzero"`
	// LostForecasts names those that were lost when others were set.
	LostForecasts title.Hash `cbor:",omitzero"`
	// Notes name the blobs that hold what was reported after Traffic was saved, each one telemetry.
	Notes []title.Hash `cbor:",omitempty"`
	// Viewing names each month's viewing.Seconds, and Meters the viewing.Marks of all that those include.
	Viewing map[string]title.Hash `cbor:",omitempty"`
	Meters  title.Hash            `cbor:",omitzero"`
	// LostMeters names marks that were lost when others were saved.
	LostMeters title.Hash `cbor:",omitzero"`
	// Written is at or after the stamp of every save that these settings name or have replaced.
	Written stamp `cbor:",omitzero"`
	// Unordered says that an earlier release, which stamps nothing, may have saved since then.
	Unordered bool `cbor:",omitempty"`
}

// blobs lists all that the settings name, and perhaps the zero digest.
func (s settings) blobs() []title.Hash {
	return append(s.irreplaceable(), s.Model, s.Atlas)
}

// irreplaceable lists those that can't be made anew.
func (s settings) irreplaceable() []title.Hash {
	single := []title.Hash{s.Streets, s.Traffic, s.Forecasts, s.ListedForecasts, s.LostForecasts, s.Lines, s.Meters, s.LostMeters}
	return slices.Concat(single, s.Notes, slices.Collect(maps.Values(s.Viewing)))
}

// viewingRecord repeats three fields of the settings. Where they have those too, theirs are at least as new.
type viewingRecord struct {
	Viewing map[string]title.Hash
	Meters  title.Hash
	Written stamp
}

// records is what etcd holds at one revision. It never changes.
type records struct {
	revision int64
	state    *rollout.State
	// stateRevision is the revision at which the state was written, or 0.
	stateRevision int64
	settings      settings
	viewing       viewingRecord
	roster        *roster
	calendar      calendar
	// deviceSettings has a key of its own, which a leader of an earlier release leaves alone.
	deviceSettings deviceSettings
	allowance      tariff.Allowance
	// claim is empty, and claimRevision 0, while no node claims to lead.
	claim         claim
	claimRevision int64
}

// errUnread marks a failure of etcd to answer, as during an election, and not a fault in the records.
var errUnread = errors.New("read the fleet's records")

func noRecords() *records { return &records{state: &rollout.State{}, roster: &roster{}} }

// readRecords reads with every write that was acknowledged before the call.
func readRecords(ctx context.Context, etcd *clientv3.Client) (*records, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdWait)
	defer cancel()
	answer, err := etcd.Get(ctx, followed, clientv3.WithPrefix())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnread, err)
	}
	return noRecords().with(answer.Header.Revision, answer.Kvs)
}

// with gives the records after some writes. A deleted key has a Version of 0.
func (r *records) with(revision int64, writes []*mvccpb.KeyValue) (*records, error) {
	next, pages := *r, map[int][]member{}
	next.revision = revision
	for _, kv := range writes {
		var err error
		switch key := string(kv.Key); {
		case key == keyState:
			next.state, err = rollout.DecodeState(kv.Value)
			next.stateRevision = kv.ModRevision
		case key == keySettings:
			next.settings = settings{}
			err = fleetapi.Unpack(kv.Value, &next.settings)
		case key == keyViewing:
			next.viewing = viewingRecord{}
			err = fleetapi.Unpack(kv.Value, &next.viewing)
		case key == keyDeviceSettings:
			next.deviceSettings = deviceSettings{}
			err = fleetapi.Unpack(kv.Value, &next.deviceSettings)
		case key == keyAllowance:
			next.allowance = tariff.Allowance{}
			err = fleetapi.Unpack(kv.Value, &next.allowance)
		case key == keyEvents:
			next.calendar = calendar{}
			err = fleetapi.Unpack(kv.Value, &next.calendar)
		case strings.HasPrefix(key, keyMembers):
			err = decodePage(key, kv.Value, pages)
		case key == keyLeader && kv.Version == 0:
			next.claim, next.claimRevision = "", 0
		case key == keyLeader:
			next.claim, next.claimRevision = claim(kv.Value), kv.ModRevision
		}
		if err != nil {
			return nil, fmt.Errorf("the record %s: %w", kv.Key, err)
		}
	}
	if len(next.settings.Viewing) == 0 && next.settings.Meters == (title.Hash{}) {
		next.settings.Viewing, next.settings.Meters = next.viewing.Viewing, next.viewing.Meters
	}
	if next.settings.Written == (stamp{}) {
		next.settings.Written, next.settings.Unordered = next.viewing.Written, true
	}
	next.roster = r.roster.with(pages)
	return &next, nil
}
