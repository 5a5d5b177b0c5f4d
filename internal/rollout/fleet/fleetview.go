package fleet

import (
	"cmp"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/rollout"
)

// beat is what an access point last said of its work.
type beat struct {
	heard   bool
	load    apLoad
	fill    float32
	service fleetapi.Service
	version string
}

// beats is indexed by access point, and ends with the last that has been heard.
type beats []beat

func (b beats) of(ap int32) beat {
	if int(ap) >= len(b) {
		return beat{}
	}
	return b[ap]
}

func (b *beats) hear(news *telemetry) {
	for _, load := range news.Loads {
		ap := load.AP
		*b = append(*b, make(beats, max(int(ap)+1-len(*b), 0))...)
		(*b)[ap] = beat{heard: true, load: load, fill: news.Fills[ap], service: news.Services[ap], version: news.Versions[ap]}
	}
}

// fleetView answers questions about the access points.
type fleetView struct {
	leader  *rollout.Leader
	roster  *roster
	beats   beats
	notices rollout.Notices
}

// view gives one that is good for as long as t.mu is held.
func (t *term) view() fleetView { return fleetView{t.leader, t.roster, t.beats, t.notices} }

func (v *fleetView) named(aps []int32) (names fleetapi.Named) {
	for _, ap := range aps {
		names.Add(v.roster.members[ap].Name)
	}
	return names
}

// uncovered lists the access points that are announced as away, and without which early chunks are short of their targets.
func (v *fleetView) uncovered(lacksEarlyCopies func() bool) (aps []int32) {
	active := v.leader.Snapshot().Active
	for i, share := range active.Shares {
		ap := int32(i)
		if v.notices.Away(ap) && !share.IsEmpty() && (active.Requires(ap) || lacksEarlyCopies()) {
			aps = append(aps, ap)
		}
	}
	return aps
}

// refilling counts the access points that are up and lack their share.
func (v *fleetView) refilling() (n int) {
	for ap := range int32(len(v.roster.members)) {
		if v.health(ap, v.leader.Member(ap)) == fleetapi.HealthUp && !v.leader.Holds(ap) {
			n++
		}
	}
	return n
}

func (v *fleetView) health(ap int32, m rollout.Member) fleetapi.Health {
	// One that has just been heard of has an address before the leader's next step sees its report.
	heard := v.beats.of(ap).heard
	switch registered := &v.roster.members[ap]; {
	case registered.Retired:
		return fleetapi.HealthRetired
	case m.Health == rollout.Up:
		return fleetapi.HealthUp
	// One that has just been registered is unheard too, until the leader's next step.
	case !m.IsDown() && (m.Report != nil || registered.Address != ""):
		return fleetapi.HealthReconnecting
	case m.Report == nil && (registered.Address == "" || heard):
		return fleetapi.HealthNew
	case v.notices.Away(ap):
		return fleetapi.HealthAway
	}
	return fleetapi.HealthDown
}

func (v *fleetView) loadOf(ap int32) fleetapi.Load {
	service, fill := v.beats.of(ap).service, v.beats.of(ap).fill
	return fleetapi.Load{
		Radio: rounded(service.Radio), Backhaul: rounded(service.Backhaul + fill), Fill: rounded(fill),
		Tablets: int(service.Tablets + 0.5), Requests: int(service.Asked), LateShare: rounded(service.LateShare()),
	}
}

// neighbourFaults names the access points that are up and have one.
func (v *fleetView) neighbourFaults() map[fleetapi.NeighbourFault]fleetapi.Named {
	faults, needed := map[fleetapi.NeighbourFault]fleetapi.Named{}, v.roster.neededUplink()
	for ap := range int32(len(v.roster.members)) {
		m := &v.roster.members[ap]
		fault := fleetapi.NeighbourFaultOf(m.Link, needed)
		if fault != "" && v.health(ap, v.leader.Member(ap)) == fleetapi.HealthUp {
			named := faults[fault]
			named.Add(m.Name)
			faults[fault] = named
		}
	}
	return faults
}

// census counts the access points by health, and those that are up by desk.
func (v *fleetView) census() (fleetapi.Fleet, map[uint64]int) {
	f, byDesk := fleetapi.Fleet{Total: len(v.roster.members), Versions: map[string]int{}}, map[uint64]int{}
	f.Neighbours = v.neighbourFaults()
	var service fleetapi.Service
	for ap := range int32(f.Total) {
		m := v.leader.Member(ap)
		if v.leader.DiskDisagrees(ap) {
			f.DiskDisagrees.Add(v.roster.members[ap].Name)
		}
		switch v.health(ap, m) {
		case fleetapi.HealthUp:
			b := v.beats.of(ap)
			f.Up++
			f.Versions[cmp.Or(b.version, "unknown")]++
			byDesk[m.Desk]++
			if b.service.Packets > 0 {
				f.SmallPackets.Add(v.roster.members[ap].Name)
			} else if b.service.Packets == fleetapi.NoPacketSizeHelps {
				f.PacketsLost.Add(v.roster.members[ap].Name)
			}
			f.Load.Radio += float64(b.service.Radio)
			f.Load.Backhaul += float64(b.service.Backhaul) + float64(b.fill)
			f.Load.Fill += float64(b.fill)
			service.Tablets += b.service.Tablets
			service.Asked += b.service.Asked
			service.Late += b.service.Late
		case fleetapi.HealthReconnecting:
			f.Reconnecting++
		case fleetapi.HealthDown:
			f.Down++
		case fleetapi.HealthAway:
			f.Away++
		case fleetapi.HealthNew:
			f.New++
		case fleetapi.HealthRetired:
			f.Retired++
		}
	}
	f.Load.Radio /= float64(max(f.Up, 1))
	f.Load.Backhaul /= float64(max(f.Up, 1))
	f.Load.Fill /= float64(max(f.Up, 1))
	f.Load.Tablets = int(service.Tablets + 0.5)
	f.Load.Requests = int(service.Asked)
	f.Load.LateShare = rounded(service.LateShare())
	return f, byDesk
}
