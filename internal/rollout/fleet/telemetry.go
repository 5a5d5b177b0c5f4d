package fleet

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/model/withheld"
)

const (
	// loadSeconds is the time between the leader's readings of one access point's load.
	loadSeconds = 10
	// fillStep is the change in the share of a backhaul that fills use at which the leader is told
	// at once. A smaller one would pass on every wobble of every link during a release.
	fillStep = 0.25
	// maxOutbox bounds each kind of tiding that waits for a leader.
	maxOutbox = 1 << 16
	// longestContact is in seconds. It also bounds how late a contact may be reported.
	longestContact = 3600
	// An access point may report this many contacts, views and tablets' reports, which is several times what the
	// busiest sees. So one that is stolen can't outweigh the city. The burst covers an outage.
	contactsPerSecond, viewsPerSecond = 10, 1
	reportsPerSecond                  = fleetapi.ReportsPerSecond
	observedBurst                     = 8 * fleetapi.MaxObserved
)

// telemetry is what access points say beside their reports. Some may be lost: loads, addresses and links
// come again, and contacts and views are only a sample. Reports come again until they are confirmed,
// counters only rise, and takeBack keeps check-ins.
type telemetry struct {
	Loads []apLoad
	// Fills has the share of the backhaul that fills use, for each of Loads.
	Fills map[int32]float32 `cbor:",omitempty"`
	// Services has the service, for each of Loads.
	Services map[int32]fleetapi.Service `cbor:",omitempty"`
	// Versions has the software, for each of Loads.
	Versions  map[int32]string `cbor:",omitempty"`
	Addresses map[int32]string
	Links     map[int32]neighbour.Link `cbor:",omitempty"`
	Contacts  []tripContact
	Views     []apapi.View
	Visits    []siteVisit         `cbor:",omitempty"`
	Reports   []experience.Report `cbor:",omitempty"`
	Sightings []datedSighting     `cbor:",omitempty"`
	// Counters has one for each beat.
	Counters []siteCounter `cbor:",omitempty"`
	// senders has one for each of Reports.
	senders []reportSender
	// Strangers names the callers that were turned away as not registered.
	Strangers []string `cbor:",omitempty"`
	// Foreigners names those that were turned away as another cluster's.
	Foreigners []string `cbor:",omitempty"`
	// Listed has versions of the list of what is withheld, and nil for an access point that can save none.
	Listed map[int32]*withheld.Version `cbor:",omitempty"`
}

type apLoad struct {
	_    struct{} `cbor:",toarray"`
	AP   int32
	Load flow.Load
	// Unused keeps the array at the length that the other nodes expect during an upgrade.
	Unused float32
}

type siteVisit struct {
	_     struct{} `cbor:",toarray"`
	AP    int32
	Track chunk.TrackID
}

type tripContact struct {
	_            struct{} `cbor:",toarray"`
	Trip         uint64
	AP           int32
	Enter, Leave float64
}

// hear takes a beat. Access points stand in the street, so nothing in it is trusted to be in range.
func (o *hub) hear(s *stream, beat *fleetapi.Beat) {
	o.node.metrics.beats.Inc()
	members := o.node.mirror.records().roster.members
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.streams[s.ap] != s {
		return // A newer stream has taken over, and this beat may be older than its first.
	}
	if o.cutOff() {
		s.end()
		o.desk.TurnedAway(now(), []string{s.host}) // It may pause for longer than the leader waits.
	}
	at, box := now(), &o.outbox
	o.desk.Report(at, s.ap, saneReport(beat.Report))
	o.desk.CallsFrom(s.ap, s.host)
	s.version = cmp.Or(s.version, experience.Name(beat.Version))
	box.addListed(s, o.node.host, beat, at >= s.loadDue)
	box.addLoad(s, beat, at)
	if members[s.ap].Address != s.address {
		if box.Addresses == nil {
			box.Addresses = map[int32]string{}
		}
		box.Addresses[s.ap] = s.address
	}
	box.addLink(s.ap, members, beat.Service.Link)
	may := o.allowance(s.ap)
	box.addSightings(s, beat, may.checkIns, at)
	wall := secondsOf(time.Now()) // A trip is joined from the contacts that several nodes have heard.
	for _, c := range allowed(beat.Contacts, may.contacts, maxOutbox-len(box.Contacts)) {
		if 0 <= c.Leave && c.Leave <= c.Enter && c.Enter <= longestContact {
			box.Contacts = append(box.Contacts, tripContact{Trip: c.Trip, AP: s.ap, Enter: wall - float64(c.Enter), Leave: wall - float64(c.Leave)})
		}
	}
	for _, track := range allowed(beat.Visits, may.visits, maxOutbox-len(box.Visits)) {
		box.Visits = append(box.Visits, siteVisit{AP: s.ap, Track: track})
	}
	box.Views = append(box.Views, allowed(beat.Views, may.views, maxOutbox-len(box.Views))...)
	o.addReports(s, beat, at)
}

// takeBack has the next summary carry the check-ins of one that failed, since their tablets have been told that they are on their way.
func (o *hub) takeBack(failed *telemetry) {
	failed.tellSenders(nil)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.outbox.Sightings = latestThatFit(failed.Sightings, o.outbox.Sightings)
}

func latestThatFit[T any](list, later []T) []T {
	list = append(list, later...)
	return list[max(len(list)-maxOutbox, 0):]
}

// addLoad passes a beat's load on if it is due, or if filling has begun, ended or changed much.
func (box *telemetry) addLoad(s *stream, beat *fleetapi.Beat, at float64) {
	load := saneLoad(beat.Load)
	service := saneService(beat.Service)
	fill := within(beat.FillRate/load.BackhaulRate, 1-service.Backhaul)
	changed := (fill > 0) != (s.toldFill > 0) || max(fill-s.toldFill, s.toldFill-fill) >= fillStep
	if at < s.loadDue && !changed || len(box.Loads) >= maxOutbox {
		return
	}
	s.loadDue, s.toldFill = at+loadSeconds, fill
	box.Loads = append(box.Loads, apLoad{AP: s.ap, Load: load})
	if box.Fills == nil {
		box.Fills = map[int32]float32{}
		box.Services = map[int32]fleetapi.Service{}
		box.Versions = map[int32]string{}
	}
	box.Fills[s.ap] = fill
	box.Services[s.ap] = service
	box.Versions[s.ap] = s.version
}

// addLink passes a link on if it is news to the directory.
func (box *telemetry) addLink(ap int32, members []member, said neighbour.Link) {
	if said.Reach > neighbour.Alone || said.Via < 0 || int(said.Via) >= len(members) {
		return
	}
	said.Uplink = within(said.Uplink, 1e12)
	link := members[ap].Link.After(said)
	if link == members[ap].Link {
		return
	}
	if box.Links == nil {
		box.Links = map[int32]neighbour.Link{}
	}
	box.Links[ap] = link
}

// saneService bounds what one access point can add to the fleet's sums, at several times a jam's.
func saneService(s fleetapi.Service) fleetapi.Service {
	asked := within(s.Asked, 1e5)
	return fleetapi.Service{
		Tablets: within(s.Tablets, 1e4), Asked: asked, Late: within(s.Late, asked), Radio: within(s.Radio, 1), Backhaul: within(s.Backhaul, 1),
		Packets: s.Packets, LateByBackhaul: within(s.LateByBackhaul, asked), Sent: max(s.Sent, 0), Hit: max(s.Hit, 0),
	}
}

// What one access point can add to the fleet's use of cellular, in bytes a second: about a jam's.
const mostSpent, mostWatched = 3e7, 3e8

func saneLoad(l flow.Load) flow.Load {
	l.Crowd = within(l.Crowd, 1e4)
	l.Strain, l.CellularSpread = within(l.Strain, 1), within(l.CellularSpread, 1)
	for _, rate := range []*float32{&l.BackhaulRate, &l.RadioRate, &l.LinkRate, &l.CellularRate, &l.LiveRate} {
		*rate = within(*rate, 1e12)
	}
	l.Spent, l.Watched = within(l.Spent, mostSpent), within(l.Watched, mostWatched)
	l.CellularSamples = within(l.CellularSamples, 1e4)
	l.StockDepth = within(l.StockDepth, 1e6)
	l.Stay = within(l.Stay, flow.LongestHop)
	l.Radio, l.Backhaul, l.Price = within(l.Radio, 1), within(l.Backhaul, 1), within(l.Price, 1)
	return l
}

// within brings v into [0, most], and gives 0 for what is not a number.
func within(v, most float32) float32 {
	if v > 0 {
		return min(v, most)
	}
	return 0
}

// allowance is what an access point may yet report. It outlasts a stream.
type allowance struct{ contacts, visits, views, reports, checkIns *rate.Limiter }

// allowance needs o.mu.
func (o *hub) allowance(ap int32) allowance {
	a, known := o.allowances[ap]
	if !known {
		a = allowance{
			contacts: rate.NewLimiter(contactsPerSecond, observedBurst),
			visits:   rate.NewLimiter(contactsPerSecond, observedBurst),
			checkIns: rate.NewLimiter(contactsPerSecond, observedBurst),
			views:    rate.NewLimiter(viewsPerSecond, observedBurst),
			reports:  rate.NewLimiter(reportsPerSecond, observedBurst),
		}
		o.allowances[ap] = a
	}
	return a
}

// allowed gives as many of the observations as the limit and the room allow.
func allowed[T any](observed []T, limit *rate.Limiter, room int) []T {
	if len(observed) == 0 {
		return nil
	}
	at := time.Now()
	n := min(len(observed), room, int(limit.TokensAt(at)))
	limit.AllowN(at, n)
	return observed[:n]
}

// saneReport keeps byte counts where no sum over the fleet can overflow, and drops a list that is too long.
func saneReport(r duty.Report) duty.Report {
	for _, bytes := range []*int64{&r.Capacity, &r.Idle, &r.ActiveMissing, &r.PendingMissing} {
		if *bytes < 0 || *bytes > maxStorageGB*1e9 {
			*bytes = maxStorageGB * 1e9
		}
	}
	if len(r.Kept)+len(r.Copies) > duty.MostKept {
		r.Kept, r.Copies = nil, nil
	}
	return r
}
