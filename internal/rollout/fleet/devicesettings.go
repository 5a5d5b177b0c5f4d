package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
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

// checkGroups refuses more than every look-up can carry.
func (s deviceSettings) checkGroups() error {
	encoded, err := wire.CBOR.Marshal(s.groups())
	if len(encoded) > device.GroupBytes {
		return fmt.Errorf("the settings of groups would take %d bytes, and have room for %d: unset some", len(encoded), device.GroupBytes)
	}
	return err
}

func (s deviceSettings) groups() map[string]device.Values {
	groups := map[string]device.Values{}
	for _, setting := range s.List {
		definition, _ := device.Define(setting.Name)
		if setting.District == "" || !definition.OfTablets {
			continue
		}
		if groups[setting.District] == nil {
			groups[setting.District] = device.Values{}
		}
		groups[setting.District][setting.Name] = setting.Value
	}
	return groups
}

func checkDistrict(definition device.Definition, district string, roster *roster) error {
	switch {
	case district == "":
		return nil
	case definition.OfTablets:
		return device.CheckGroup(district)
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

// ageLimit gives a group's own, or that for all, or nil for none.
func (s deviceSettings) ageLimit(group string) *int {
	values := s.groups()[group]
	if group == "" {
		values = s.values(true, "")
	}
	limit, isSet := device.AgeLimit.In(values)
	if !isSet {
		return nil
	}
	return &limit
}

// unpackSettings takes a record's value, which is empty if there is none.
func unpackSettings(value []byte) (s deviceSettings, err error) {
	if len(value) > 0 {
		err = fleetapi.Unpack(value, &s)
	}
	return s, err
}

func (s deviceSettings) forTablets(host *origin.Host) trust.Signed {
	settings := device.Settings{Stamp: device.Stamp{Era: host.Era, At: s.TabletsAt}, Values: s.values(true, ""), Groups: s.groups(), Cluster: host.Cluster}
	return fleetapi.SignSettings(host.Authority, settings)
}

// settingsForViews lets the node give the tablets' settings with whatever begins a view.
func settingsForViews(host *origin.Host) *origin.TabletSettings {
	record := origin.SettingsRecord{
		Key: keyDeviceSettings,
		AgeIn: func(value []byte, group string) (*int, int64, error) {
			all, err := unpackSettings(value)
			return all.ageLimit(group), all.TabletsAt, err
		},
		WithAge: func(value []byte, group string, age int) ([]byte, error) {
			all, err := unpackSettings(value)
			if err == nil {
				all, err = all.with(host.Now(), nil, []fleetapi.Setting{{Name: device.AgeLimit.Name, Value: strconv.Itoa(age), District: group}})
			}
			if err != nil {
				return nil, err
			}
			return fleetapi.Pack(all)
		},
	}
	return origin.NewTabletSettings(record, func(value []byte) (*trust.Signed, error) {
		all, err := unpackSettings(value)
		if err != nil || all.TabletsAt == 0 {
			return nil, err
		}
		return new(all.forTablets(host)), nil
	})
}

// settingsDesk reads and changes them for operators.
type settingsDesk struct {
	*tenure
	writing pause.Lock
	// laxLeasesEnd is when the leases end that have a higher age limit. isLowered is set until it allows for
	// the last change. Both need the lock.
	laxLeasesEnd time.Time
	isLowered    bool
}

func newSettingsDesk(of *tenure) *settingsDesk {
	return &settingsDesk{tenure: of, laxLeasesEnd: of.node.host.LeasesEnd()} // The last leader may just have lowered it.
}

// read asks etcd, since after a restore any node may bring back a lower age limit. The condition holds until the next change.
func (d *settingsDesk) read(ctx context.Context) (s deviceSettings, unchanged clientv3.Cmp, err error) {
	ctx, cancel := context.WithTimeout(ctx, etcdWait)
	defer cancel()
	found, err := d.node.host.Etcd.Get(ctx, keyDeviceSettings)
	if err != nil {
		return s, unchanged, wire.Errorf(http.StatusServiceUnavailable, "can't read the settings: %v", err)
	}
	var revision int64
	for _, record := range found.Kvs {
		revision = record.ModRevision
		s, err = unpackSettings(record.Value)
	}
	return s, clientv3.Compare(clientv3.ModRevision(keyDeviceSettings), "=", revision), err
}

func (d *settingsDesk) list(r *http.Request) ([]fleetapi.Setting, error) {
	current, _, err := d.read(r.Context())
	return append([]fleetapi.Setting{}, current.List...), err
}

func (d *settingsDesk) change(ctx context.Context, changes []fleetapi.Setting) (done, error) {
	d.writing.Lock()
	defer d.writing.Unlock()
	err := origin.CommandOf(ctx).CheckCurrent(ctx)
	if err != nil {
		return done{}, err
	}
	current, unchanged, err := d.read(ctx)
	if err != nil {
		return done{}, err
	}
	next, err := current.with(d.node.Clock(), d.state.currentRoster(), changes)
	if err == nil {
		err = next.checkGroups()
	}
	if err != nil {
		return done{}, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	packed, err := fleetapi.Pack(next)
	if err != nil {
		return done{}, err
	}
	writes := []clientv3.Op{clientv3.OpPut(keyDeviceSettings, string(packed))}
	for _, change := range changes {
		if change.Name != device.AgeLimit.Name {
			continue
		}
		was, is := current.ageLimit(change.District), next.ageLimit(change.District)
		d.isLowered = d.isLowered || is != nil && (was == nil || *is < *was)
		writes = append(writes, d.node.host.Withheld().AgeLimit(change.District, is, next.TabletsAt))
	}
	_, err = d.stepOf(ctx, origin.Step{Last: true, Answer: done{}})([]clientv3.Cmp{unchanged}, writes...)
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
