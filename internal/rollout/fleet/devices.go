package fleet

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// DefaultQuietAfter lets a bus stand in its depot for a weekend.
	DefaultQuietAfter = 72 * time.Hour
	// apQuietAfter outlasts most power cuts.
	apQuietAfter = time.Hour
	// strayLife is how long a row is shown as quiet, if its tablet may have moved to another vehicle or never existed.
	strayLife = 7 * 24 * time.Hour
)

// devices is the leader's list of access points and tablets.
type devices struct {
	*registerSaver
	surveyor *surveyor
	settings *settingsDesk
}

// forget is a chore, for a fleet whose list nobody reads.
func (d *devices) forget() error {
	_, err := d.all(d.ctx)
	return err
}

// all lists the devices, in no order.
func (d *devices) all(ctx context.Context) ([]fleetapi.Device, error) {
	err := d.recall()
	if err != nil {
		return nil, err
	}
	v, err := d.surveyor.survey(ctx)
	if err != nil {
		return nil, err
	}
	// unheard has the tablets' credentials that are on record, until a row is found for them.
	unheard := map[string]bool{}
	for _, holder := range d.node.host.Holders() {
		if holder.Role == trust.RoleTablet {
			unheard[holder.Name] = true
		}
	}
	settings, _, err := d.settings.read(ctx)
	if err != nil {
		return nil, err
	}
	at := d.node.Clock()
	rows := d.register.sift(func(row *lastSeen, latest int64) bool {
		s := &row.Sighting
		if s.Kind == trust.RoleAP {
			return true
		}
		standsForCredential := unheard[s.Name] && row.At == latest
		isRecent := at.Sub(time.Unix(row.At, 0)) < d.node.QuietAfter+strayLife
		isRevoked := d.node.host.Guard.Revocations.Revoked(trust.Identity{Role: s.Kind, Name: s.Name, Serial: s.Serial})
		return !isRevoked && (standsForCredential || isRecent)
	})
	err = d.savePressing()
	if err != nil {
		return nil, err
	}

	var list []fleetapi.Device
	aps, apQuiet := map[string]fleetapi.Device{}, min(apQuietAfter, d.node.QuietAfter)
	excused := excusedSince(v.calendar, v.roster, at, apQuiet)
	for _, row := range rows {
		if row.Sighting.Kind == trust.RoleAP {
			stamp := settings.stampOf(v.roster.named(row.Sighting.Name))
			aps[row.Sighting.Name] = row.describe(cmp.Or(excused[row.Sighting.Name], at).Add(-apQuiet), stamp)
		} else {
			list = append(list, row.describe(at.Add(-d.node.QuietAfter), settings.TabletsAt))
			delete(unheard, row.Sighting.Name)
		}
	}
	for name := range unheard {
		list = append(list, fleetapi.Device{Kind: trust.RoleTablet, Name: name, State: fleetapi.DeviceNew})
	}
	return append(list, v.asDevices(aps)...), nil
}

// excusedSince gives, by name, the time from which an access point's silence has been announced, but for short gaps.
func excusedSince(c calendar, r *roster, at time.Time, gap time.Duration) map[string]time.Time {
	const onTheWall wallOffset = 0
	excused := map[string]time.Time{}
	for _, e := range slices.Backward(c.Events) {
		from, to := onTheWall.timeOf(e.From), onTheWall.timeOf(e.To)
		for _, ap := range e.APs {
			name := r.members[ap].Name
			since := cmp.Or(excused[name], at)
			if e.Kind == scenario.Away && from.Before(since) && since.Sub(to) < gap {
				excused[name] = from
			}
		}
	}
	return excused
}

func (row *lastSeen) describe(quietBefore time.Time, settingsAt int64) fleetapi.Device {
	s := &row.Sighting
	described := fleetapi.Device{
		Kind: s.Kind, Name: s.Name, Vehicle: s.Vehicle, Group: s.Group, State: fleetapi.DeviceHeard, Version: s.Version,
		LastContact: time.Unix(row.At, 0).UTC(), Behind: s.Settings.At != settingsAt,
	}
	if described.LastContact.Before(quietBefore) {
		described.State = fleetapi.DeviceQuiet
	}
	return described
}

// asDevices lists the access points that are not retired, with what the register has of them. None that is up is quiet.
func (v *fleetView) asDevices(registered map[string]fleetapi.Device) (list []fleetapi.Device) {
	for ap := range int32(len(v.roster.members)) {
		m := &v.roster.members[ap]
		described := registered[m.Name]
		described.Kind, described.Name, described.District = trust.RoleAP, m.Name, m.District
		switch v.health(ap, v.leader.Member(ap)) {
		case fleetapi.HealthRetired:
			continue
		case fleetapi.HealthNew:
			described.State = fleetapi.DeviceNew
		case fleetapi.HealthReconnecting:
			described.State = cmp.Or(described.State, fleetapi.DeviceHeard)
		case fleetapi.HealthDown, fleetapi.HealthAway:
			described.State = cmp.Or(described.State, fleetapi.DeviceQuiet)
		default:
			described.State = fleetapi.DeviceHeard
			described.Behind = described.Behind || described.LastContact.IsZero()
		}
		list = append(list, described)
	}
	return list
}

func countDevices(list []fleetapi.Device, kind trust.Role) fleetapi.DeviceCounts {
	counts := fleetapi.DeviceCounts{Versions: map[string]int{}}
	for i := range list {
		d := &list[i]
		switch {
		case d.Kind != kind:
		case d.State == fleetapi.DeviceNew:
			counts.New++
		case d.State == fleetapi.DeviceQuiet:
			counts.Quiet++
		default:
			counts.Heard++
			counts.Behind += int(flag(d.Behind))
			counts.Versions[cmp.Or(d.Version, "unknown")]++
		}
	}
	return counts
}

// deviceFilter reads a query's kind, state, group and search.
func deviceFilter(query url.Values) (wanted func(*fleetapi.Device) bool, err error) {
	kind, state, search := trust.Role(query.Get("kind")), query.Get("state"), fleetapi.Folded(query.Get("search"))
	if !slices.Contains([]trust.Role{"", trust.RoleAP, trust.RoleTablet}, kind) {
		return nil, wire.Errorf(http.StatusBadRequest, "the kind is ap or tablet, not %.40q", kind)
	}
	if !slices.Contains([]string{"", fleetapi.DeviceNew, fleetapi.DeviceHeard, fleetapi.DeviceQuiet}, state) {
		return nil, wire.Errorf(http.StatusBadRequest, "the state is new, heard or quiet, not %.40q", state)
	}
	matches := func(text string) bool { return search == "" || strings.Contains(fleetapi.Folded(text), search) }
	return func(d *fleetapi.Device) bool {
		isOfKind, isInState := kind == "" || kind == d.Kind, state == "" || state == d.State
		isInGroup := query.Get("group") == "" || query.Get("group") == d.Group
		return isOfKind && isInState && isInGroup && slices.ContainsFunc([]string{d.Name, d.Vehicle, d.District, d.Group, d.Version}, matches)
	}, nil
}

func (d *devices) list(r *http.Request) (answer fleetapi.Devices, err error) {
	query := r.URL.Query()
	wanted, err := deviceFilter(query)
	if err != nil {
		return answer, err
	}
	limit, err := strconv.ParseUint(query.Get("limit"), 10, 31)
	if err != nil && query.Has("limit") {
		return answer, wire.Errorf(http.StatusBadRequest, "the limit is a whole number, not %.40q", query.Get("limit"))
	}
	all, err := d.all(r.Context())
	if err != nil {
		return answer, err
	}
	answer.APs, answer.Tablets = countDevices(all, trust.RoleAP), countDevices(all, trust.RoleTablet)
	found := slices.DeleteFunc(all, func(d fleetapi.Device) bool { return !wanted(&d) })
	slices.SortFunc(found, func(a, b fleetapi.Device) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), strings.Compare(a.Name, b.Name), strings.Compare(a.Vehicle, b.Vehicle))
	})
	answer.Matches = len(found)
	if query.Has("limit") {
		found = found[:min(len(found), int(limit))]
	}
	answer.List = append([]fleetapi.Device{}, found...)
	return answer, nil
}

func (g gauges) devices(d *devices) {
	all, err := d.all(d.ctx)
	if err != nil {
		return
	}
	for _, kind := range []trust.Role{trust.RoleAP, trust.RoleTablet} {
		counts := countDevices(all, kind)
		for state, n := range map[string]int{fleetapi.DeviceNew: counts.New, fleetapi.DeviceHeard: counts.Heard, fleetapi.DeviceQuiet: counts.Quiet} {
			g.labelled("devices", "Access points and tablets, by whether they are heard from.", float64(n), prometheus.Labels{"kind": string(kind), "state": state})
		}
		g.labelled("devices_behind", "Those that are heard from, and lack the present settings.", float64(counts.Behind), prometheus.Labels{"kind": string(kind)})
	}
}
