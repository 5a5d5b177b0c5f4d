package fleet

import (
	"net/http"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/device"
)

// This file is each node's part in the list of devices, and in their settings.

// sightingSeconds is the time between two words to the leader that an access point is there.
const sightingSeconds = 20

// A sighting says that a device is there. A tablet's doesn't say through which access point it came.
type sighting struct {
	device.Contact
	Kind trust.Role `cbor:"20,keyasint"`
}

func sightingOfTablet(c device.Contact) sighting {
	c.Tidy()
	return sighting{Contact: c, Kind: trust.RoleTablet}
}

// A datedSighting is one on its way to the leader, which may be a long one.
type datedSighting struct {
	sighting
	// AgeSeconds is how long it has waited at its node. Nodes' clocks needn't agree for that.
	AgeSeconds uint32 `cbor:"21,keyasint,omitempty"`
	heardAt    float64
}

func (box *telemetry) addSighting(s sighting, at float64) {
	box.Sightings = append(box.Sightings, datedSighting{sighting: s, heardAt: at})
}

// ageSightings comes before each attempt to send them.
func (box *telemetry) ageSightings(at float64) {
	for i := range box.Sightings {
		s := &box.Sightings[i]
		s.AgeSeconds = uint32(at - s.heardAt)
	}
}

// streamCheckIns is what the reader of an access point's stream remembers of it.
type streamCheckIns struct {
	settings device.Stamp
	due      float64
}

func (box *telemetry) addSightings(s *stream, beat *fleetapi.Beat, may *rate.Limiter, at float64) {
	own := &s.checkIns
	if beat.Settings != nil && *beat.Settings != own.settings {
		own.settings, own.due = *beat.Settings, at
	}
	if at >= own.due && len(box.Sightings) < maxOutbox {
		own.due = at + sightingSeconds
		contact := device.Contact{Name: s.caller.Name, CheckIn: device.CheckIn{Version: s.version, Settings: own.settings}}
		box.addSighting(sighting{Contact: contact, Kind: trust.RoleAP}, at)
	}
	for _, contact := range allowed(beat.CheckIns, may, maxOutbox-len(box.Sightings)) {
		if trust.CheckName(contact.Name) == nil {
			box.addSighting(sightingOfTablet(contact), at)
		}
	}
}

// checkIn takes one that has come over cellular. An open catalogue's strangers get the settings, and are not listed.
func (o *hub) checkIn(r *http.Request, checkIn device.CheckIn) (trust.Signed, error) {
	settings := o.node.mirror.records().deviceSettings.forTablets(o.node.host)
	caller, refusal := o.node.host.Guard.Caller(r, trust.RoleTablet)
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.outbox.Sightings) >= maxOutbox {
		return trust.Signed{}, wire.ErrOverloaded
	}
	if refusal == nil {
		contact := device.Contact{CheckIn: checkIn, Name: caller.Name, Serial: caller.Serial}
		o.outbox.addSighting(sightingOfTablet(contact), now())
	}
	return settings, nil
}

// sentSettings is what the writer of a stream remembers.
type sentSettings struct {
	ever             bool
	apsAt, tabletsAt int64
	district         string
}

// news gives nil while those that were sent still hold.
func (sent *sentSettings) news(host *origin.Host, records *records, ap int32) *fleetapi.Told {
	all, m := records.deviceSettings, &records.roster.members[ap]
	current := sentSettings{ever: true, apsAt: all.stampOf(m), tabletsAt: all.TabletsAt, district: m.District}
	if current == *sent {
		return nil
	}
	*sent = current
	own := device.Settings{Stamp: device.Stamp{Era: host.Era, At: current.apsAt}, Values: all.values(false, m.District)}
	return &fleetapi.Told{Own: own, Tablets: all.forTablets(host)}
}
