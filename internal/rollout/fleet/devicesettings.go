package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/device"
)

// mostSettings has room for two in each of a thousand districts, within one value of etcd.
const mostSettings = 2000

// deviceSettings is what operators have set for devices. It never changes.
type deviceSettings struct {
	// List is in order of district, so those for all come first.
	List []fleetapi.Setting `cbor:"1,keyasint,omitempty"`
	// APsAt and TabletsAt are the device.Stamp.At of the last change for each kind.
	APsAt     int64 `cbor:"2,keyasint,omitempty"`
	TabletsAt int64 `cbor:"3,keyasint,omitempty"`
}

func compareSettings(a, b fleetapi.Setting) int {
	return cmp.Or(strings.Compare(a.District, b.District), strings.Compare(a.Name, b.Name))
}

// with gives the settings after some changes.
func (s deviceSettings) with(at time.Time, roster *roster, changes []fleetapi.Setting) (deviceSettings, error) {
	if len(changes) == 0 || len(changes) > mostSettings {
		return s, fmt.Errorf("a request changes 1 to %d settings, not %d", mostSettings, len(changes))
	}
	s.List = slices.Clone(s.List)
	stamp := max(at.UnixMilli(), s.APsAt+1, s.TabletsAt+1)
	changes = slices.SortedFunc(slices.Values(changes), compareSettings)
	for i, change := range changes {
		if i > 0 && compareSettings(changes[i-1], change) == 0 {
			return s, fmt.Errorf("%s is given twice", change.Name)
		}
		definition, err := device.Define(change.Name)
		if err != nil {
			return s, err
		}
		place, isSet := slices.BinarySearchFunc(s.List, change, compareSettings)
		if isSet { // Its district may be gone since.
			s.List = slices.Delete(s.List, place, place+1)
		} else {
			err = checkDistrict(definition, change.District, roster)
		}
		if change.Value != "" {
			s.List = slices.Insert(s.List, place, change)
			err = errors.Join(err, definition.Check(change.Value))
		}
		if err != nil {
			return s, err
		}
		if definition.OfTablets {
			s.TabletsAt = stamp
		} else {
			s.APsAt = stamp
		}
	}
	if len(s.List) > mostSettings {
		return s, fmt.Errorf("there can be %d settings in all", mostSettings)
	}
	return s, nil
}

func checkDistrict(definition device.Definition, district string, roster *roster) error {
	switch {
	case district == "":
		return nil
	case definition.OfTablets:
		return fmt.Errorf("%s is a setting of tablets, which belong to no district", definition.Name)
	case !slices.ContainsFunc(roster.members, func(m member) bool { return m.District == district }):
		return fmt.Errorf("no access point is in the district %.80q", district)
	}
	return nil
}

// stampOf gives that of a site's own settings, which also change when it moves to another district.
func (s deviceSettings) stampOf(m *member) int64 {
	if s.APsAt == 0 {
		return 0
	}
	return s.APsAt + m.Moves
}

// values has a district's own in place of those for all.
func (s deviceSettings) values(ofTablets bool, district string) device.Values {
	values := device.Values{}
	for _, setting := range s.List {
		if setting.District != "" && setting.District != district {
			continue
		}
		definition, err := device.Define(setting.Name)
		if err != nil || definition.OfTablets == ofTablets { // One of a later release may be for either kind.
			values[setting.Name] = setting.Value
		}
	}
	return values
}

func (s deviceSettings) ageLimit() int {
	limit, isSet := device.AgeLimit.In(s.values(true, ""))
	if !isSet {
		return math.MaxInt
	}
	return limit
}

func (s deviceSettings) forTablets(host *origin.Host) trust.Signed {
	settings := device.Settings{Stamp: device.Stamp{Era: host.Era, At: s.TabletsAt}, Values: s.values(true, "")}
	return fleetapi.SignSettings(host.Authority, settings)
}

// settingsForViews lets the node give the tablets' settings with whatever begins a view.
func settingsForViews(host *origin.Host) *origin.TabletSettings {
	return origin.NewTabletSettings(keyDeviceSettings, func(value []byte) (*trust.Signed, error) {
		var all deviceSettings
		err := fleetapi.Unpack(value, &all)
		if err != nil || all.TabletsAt == 0 {
			return nil, err
		}
		return new(all.forTablets(host)), nil
	})
}

// settingsDesk reads and changes them for operators.
type settingsDesk struct {
	*tenure
	writing sync.Mutex
	current atomic.Pointer[deviceSettings]
	// laxLeasesEnd is when the leases end that have a higher age limit. isLowered is set until it allows for
	// the last change. Both need the lock.
	laxLeasesEnd time.Time
	isLowered    bool
}

func newSettingsDesk(of *tenure, from *records) *settingsDesk {
	d := &settingsDesk{tenure: of, laxLeasesEnd: of.node.host.LeasesEnd()} // The last leader may just have lowered it.
	d.current.Store(&from.deviceSettings)
	return d
}

func (d *settingsDesk) list(*http.Request) ([]fleetapi.Setting, error) {
	d.writing.Lock() // Devices may have a change before its write returns.
	defer d.writing.Unlock()
	return append([]fleetapi.Setting{}, d.current.Load().List...), nil
}

func (d *settingsDesk) change(ctx context.Context, changes []fleetapi.Setting) (done, error) {
	d.writing.Lock()
	defer d.writing.Unlock()
	err := origin.CommandOf(ctx).CheckCurrent(ctx)
	if err != nil {
		return done{}, err
	}
	next, err := d.current.Load().with(d.node.Clock(), d.state.currentRoster(), changes)
	if err != nil {
		return done{}, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	packed, err := fleetapi.Pack(next)
	if err != nil {
		return done{}, err
	}
	d.isLowered = d.isLowered || next.ageLimit() < d.current.Load().ageLimit()
	_, err = d.stepOf(ctx, origin.Step{Last: true, Answer: done{}})(nil, clientv3.OpPut(keyDeviceSettings, string(packed)))
	if err == nil {
		d.current.Store(&next)
	}
	return done{}, err
}

// leasesAgainst gives the time for which a lease may let a view begin that some changes bar.
func (d *settingsDesk) leasesAgainst(ctx context.Context, changes []fleetapi.Setting) (time.Duration, error) {
	limitsAge := func(s fleetapi.Setting) bool { return s.Name == device.AgeLimit.Name && s.Value != "" }
	if !slices.ContainsFunc(changes, limitsAge) {
		return 0, nil
	}
	d.writing.Lock()
	defer d.writing.Unlock()
	if d.isLowered {
		err := d.node.host.SyncCatalogue(ctx)
		if err != nil {
			return 0, err
		}
		d.laxLeasesEnd, d.isLowered = d.node.host.LeasesEnd(), false
	}
	return time.Until(d.laxLeasesEnd), nil
}

// changeSettings is command for the one change of the fleet's that a lease may contradict.
func changeSettings(t *term) http.Handler {
	desk := t.devices.settings
	return wire.WithProgress(wire.Handler(func(w http.ResponseWriter, r *http.Request) error {
		var changes []fleetapi.Setting
		err := wire.JSON.Read(r, maxCommandBytes, &changes)
		if err != nil {
			return err
		}
		defer t.atWork(r.Context())()
		answer, err := t.once(r, changes, func(ctx context.Context) (any, error) { return desk.change(ctx, changes) })
		if err != nil {
			return err
		}
		wait, err := desk.leasesAgainst(r.Context(), changes)
		if err != nil {
			return err
		}
		return origin.Acknowledge(w, r, wait, answer)
	}))
}
