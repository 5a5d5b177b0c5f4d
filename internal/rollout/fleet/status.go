package fleet

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/rollout"
)

// nodeSilence is how long a node's summaries may stop before the status shows it as down.
const nodeSilence = 3 * time.Second

// status reflects every publish that was acknowledged before the request, so that a caller can
// publish and then wait for it to be settled.
func (t *term) status(r *http.Request) (fleetapi.Status, error) {
	if _, err := t.refreshCatalogue(r.Context()); err != nil {
		return fleetapi.Status{}, err
	}
	return t.describing.refresh(t.describe)
}

func (t *term) describe() (fleetapi.Status, error) {
	unlock, err := t.lockForSurvey(t.ctx)
	if err != nil {
		return fleetapi.Status{}, errNoLeader
	}
	defer unlock()
	doing, snapshot := t.leader.Status(now()), t.leader.Snapshot()
	state := snapshot.State
	s := fleetapi.Status{
		Time: t.node.Clock().UTC(), Titles: len(t.catalogue.titles), Held: t.settings.Held,
		// Operators switch a retired access point off once the status is settled.
		Settled: doing.Settled && len(doing.Retiring) == 0, Planning: doing.Planning, Problem: t.problem(&doing),
		Active: t.placementOf(state.Active, snapshot.Active), Pending: t.placementOf(state.Pending, snapshot.Pending),
		Rollout: t.rolloutOf(doing.Rollout, state.Pending), Earlier: []fleetapi.Placement{},
	}
	s.Catalogue = fmt.Sprintf("%016x", t.catalogue.digest)
	if newest := cmp.Or(state.Pending, state.Active); newest != nil {
		s.DeferredBytes = newest.Deferred
	}
	for i := range state.Earlier {
		s.Earlier = append(s.Earlier, *t.placementOf(&state.Earlier[i], nil))
	}
	if r := doing.Repair; r != nil {
		s.Repair = &fleetapi.Repair{
			Stage: r.Stage, Since: t.offset.timeOf(r.Since), LostAPs: r.LostAPs, LostBytes: r.LostBytes, RefillingAPs: min(max(t.refilling()-len(doing.Frozen), 0), r.LostAPs),
			GraceSecondsLeft: r.GraceSecondsLeft, ShortfallBytes: r.ShortfallBytes,
			ExemptCopies: r.Exempt.Copies, ExemptBytes: r.Exempt.Bytes, Exempt: t.named(r.Exempt.APs),
		}
	}
	for _, title := range t.catalogue.titles {
		if !places(snapshot.Active, title.Tracks[title.Tracks[0].Largest].ID) {
			s.Unplaced++
		}
	}
	s.Release = releaseOf(doing.Release, snapshot, t.catalogue.titles, t.offset)
	var byDesk map[uint64]int
	s.Fleet, byDesk = t.census()
	s.Fleet.Switched = doing.Switched
	s.Fleet.Frozen = t.named(doing.Frozen)
	s.Passengers = t.describePassengers()
	s.Cellular = t.cellular
	for _, peer := range t.node.host.Peers {
		seen := t.desks[peer.Name]
		leader := peer.Name == t.node.host.Self.Name
		s.Origins = append(s.Origins, fleetapi.Origin{
			Name: peer.Name, URL: peer.URL, Leader: leader, Up: leader || time.Since(seen.at) < nodeSilence, APs: byDesk[seen.id],
			Version: seen.version,
		})
	}
	s.State = s.Summarise()
	return s, nil
}

// problem joins all that keeps the origin from its work. It needs t.mu.
func (t *term) problem(doing *rollout.Status) string {
	problems := []string{t.strangers.problem(time.Now(), t.roster.byName), doing.Problem, t.missingProblem(doing.Missing)}
	if doing.Settled && len(doing.Retiring) > 0 {
		retiring := t.named(doing.Retiring)
		problems = append(problems, "keep "+retiring.String()+" running: retired, but the copies there could not all be replaced")
	}
	problems = append(problems, t.laterEraProblem(), t.lostProblem(), t.catalogue.unreadableProblem())
	fault := t.node.host.Fault()
	if fault != nil {
		problems = append(problems, fault.Error())
	}
	return strings.Join(slices.DeleteFunc(problems, func(p string) bool { return p == "" }), "; ")
}

// missingProblem names the live titles of the tracks that can't be filled. It needs t.mu.
func (t *term) missingProblem(tracks []chunk.TrackID) string {
	var titles, closed fleetapi.Named
	seen := map[*origin.Listing]bool{nil: true}
	for _, id := range tracks {
		title := t.catalogue.tracks[id].title
		if seen[title] {
			continue
		}
		seen[title] = true
		titles.Add(title.Name)
		if title.StateAt(time.Now()) != originapi.Live {
			closed.Add(title.Name)
		}
	}
	if titles.Count == 0 {
		return ""
	}
	problem := "the origin could not give chunks of " + titles.String() + ", so those lack copies"
	if closed.Count > 0 {
		problem += ". Until its first day, " + closed.String() + " goes only to access points that keep embargoes: upgrade any of an earlier release"
	}
	return problem
}

// named needs t.mu.
func (t *term) named(aps []int32) (names fleetapi.Named) {
	for _, ap := range aps {
		names.Add(t.roster.members[ap].Name)
	}
	return names
}

// refilling counts the access points that are up and lack their share. It needs t.mu.
func (t *term) refilling() (n int) {
	for ap := range int32(len(t.roster.members)) {
		if t.health(ap, t.leader.Member(ap)) == fleetapi.HealthUp && !t.leader.Holds(ap) {
			n++
		}
	}
	return n
}

func places(layout *rollout.Layout, track chunk.TrackID) bool {
	if layout == nil {
		return false
	}
	entry := layout.Table.Entry(track)
	return entry != nil && entry.Count() > 0
}

func (t *term) placementOf(e *rollout.Entry, layout *rollout.Layout) *fleetapi.Placement {
	if e == nil {
		return nil
	}
	p := &fleetapi.Placement{
		Number: e.Record.Number.String(), Reason: string(e.Reason), Digest: title.Hash(e.Record.Placement).String(),
		Bytes: e.ShareBytes * int64(e.Basis.APs), Since: t.offset.timeOf(e.Since), GivenUp: givenUp(e),
	}
	if layout != nil {
		p.Tracks = len(layout.Table.Entries())
	}
	return p
}

func givenUp(e *rollout.Entry) fleetapi.GivenUp {
	return fleetapi.GivenUp{APs: e.GivenUp.APs, Bytes: e.GivenUp.Bytes}
}

func (t *term) rolloutOf(r *rollout.Rollout, pending *rollout.Entry) *fleetapi.Rollout {
	if r == nil {
		return nil
	}
	out := &fleetapi.Rollout{
		Link: 1, Links: 1, Ready: r.Ready, Required: r.Required, Bytes: max(pending.Bytes, r.BytesLeft), BytesLeft: r.BytesLeft,
		SecondsLeft: r.SecondsLeft, Deadline: t.offset.timeOf(r.Deadline), WaitingFor: []fleetapi.Straggler{}, GivenUp: givenUp(pending),
	}
	if !pending.Reason.Repair() {
		out.Link, out.Links = max(pending.Link, 1), max(pending.Links, 1)
	}
	for _, s := range r.WaitingFor {
		out.WaitingFor = append(out.WaitingFor, fleetapi.Straggler{
			Name: t.roster.members[s.AP].Name, Reason: s.Reason, BytesLeft: s.BytesLeft, SecondsLeft: s.SecondsLeft,
		})
	}
	return out
}

// health needs t.mu.
func (t *term) health(ap int32, m rollout.Member) fleetapi.Health {
	// One that has just been heard of has an address before the leader's next step sees its report.
	_, heard := t.loads[ap]
	switch registered := &t.roster.members[ap]; {
	case registered.Retired:
		return fleetapi.HealthRetired
	case m.Health == rollout.Up:
		return fleetapi.HealthUp
	// One that has just been registered is unheard too, until the leader's next step.
	case m.Health == rollout.Unheard && (m.Report != nil || registered.Address != ""):
		return fleetapi.HealthReconnecting
	case m.Report == nil && (registered.Address == "" || heard):
		return fleetapi.HealthNew
	}
	return fleetapi.HealthDown
}

func (t *term) loadOf(ap int32) fleetapi.Load {
	service, fill := t.services[ap], t.fills[ap]
	return fleetapi.Load{
		Radio: rounded(service.Radio), Backhaul: rounded(service.Backhaul + fill), Fill: rounded(fill),
		Tablets: int(service.Tablets + 0.5), Requests: int(service.Asked), LateShare: rounded(service.LateShare()),
	}
}

// rounded keeps four decimals, so that a list of loads is short in JSON.
func rounded(share float32) float64 { return float64(int(share*1e4+0.5)) / 1e4 }

// census counts the access points by health, and those that are up by desk.
func (t *term) census() (fleetapi.Fleet, map[uint64]int) {
	f, byDesk := fleetapi.Fleet{Total: len(t.roster.members), Versions: map[string]int{}}, map[uint64]int{}
	var service fleetapi.Service
	for ap := range int32(f.Total) {
		m := t.leader.Member(ap)
		if t.leader.DiskDisagrees(ap) {
			f.DiskDisagrees.Add(t.roster.members[ap].Name)
		}
		switch t.health(ap, m) {
		case fleetapi.HealthUp:
			f.Up++
			f.Versions[cmp.Or(t.versions[ap], "unknown")]++
			byDesk[m.Desk]++
			f.Load.Radio += float64(t.services[ap].Radio)
			f.Load.Backhaul += float64(t.services[ap].Backhaul) + float64(t.fills[ap])
			f.Load.Fill += float64(t.fills[ap])
			service.Tablets += t.services[ap].Tablets
			service.Asked += t.services[ap].Asked
			service.Late += t.services[ap].Late
		case fleetapi.HealthReconnecting:
			f.Reconnecting++
		case fleetapi.HealthDown:
			f.Down++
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

func (t *term) listAPs(r *http.Request) ([]fleetapi.AP, error) {
	unlock, err := t.lockForSurvey(r.Context())
	if err != nil {
		return nil, err
	}
	defer unlock()
	t.passengers.mu.Lock()
	defer t.passengers.mu.Unlock()
	nodes := map[uint64]string{}
	for name, seen := range t.desks {
		nodes[seen.id] = name
	}
	aps := make([]fleetapi.AP, len(t.roster.members))
	for i, registered := range t.roster.members {
		ap := int32(i)
		m := t.leader.Member(ap)
		aps[i] = fleetapi.AP{Index: ap, Site: registered.Site, Health: t.health(ap, m), Version: t.versions[ap]}
		aps[i].RadioFault = string(t.radioFault(ap))
		aps[i].RadioMbps = rounded(float32(t.passengers.board.Radios.Rate(ap) * 8e-6))
		if m.Health == rollout.Up {
			aps[i].Origin, aps[i].Load = nodes[m.Desk], t.loadOf(ap)
		}
		aps[i].DiskGB, aps[i].DiskDisagrees = float64(t.leader.Disk(ap))/1e9, t.leader.DiskDisagrees(ap)
		if r := m.Report; r != nil {
			aps[i].OwnStorageGB = float64(r.Capacity) / 1e9
			if aps[i].MissingBytes = max(r.ActiveMissing, r.PendingMissing); !r.Serving.IsZero() {
				aps[i].Placement = r.Serving.String()
			}
		}
	}
	return aps, nil
}

func (t *term) copies(r *http.Request) (fleetapi.Copies, error) {
	name := r.URL.Query().Get("title")
	c, err := t.refreshCatalogue(r.Context())
	if err != nil {
		return fleetapi.Copies{}, err
	}
	i := slices.IndexFunc(c.titles, func(l origin.Listing) bool { return l.Name == name })
	if i < 0 {
		return fleetapi.Copies{}, wire.Errorf(http.StatusNotFound, "no live title is named %.140q", name)
	}
	unlock, err := t.lockForSurvey(r.Context())
	if err != nil {
		return fleetapi.Copies{}, err
	}
	active, down := t.leader.Snapshot().Active, make([]bool, len(t.roster.members))
	for ap := range down {
		down[ap] = !t.leader.Holds(int32(ap))
	}
	unlock()
	copies := fleetapi.Copies{Title: name}
	if active != nil {
		copies.Placement = active.Number.String()
	}
	for _, track := range c.titles[i].Tracks {
		copies.Tracks = append(copies.Tracks, countCopies(active, track, down))
	}
	return copies, nil
}

func countCopies(active *rollout.Layout, track origin.Track, down []bool) fleetapi.TrackCopies {
	c := fleetapi.TrackCopies{
		Track: strconv.FormatUint(uint64(track.ID), 10), Playlist: track.Playlist,
		ByPosition: make([]int32, track.Count), ByAP: make([]int32, len(down)),
	}
	if active == nil {
		return c
	}
	var holders []int32
	for index := range track.Count {
		holders = active.Index().Holders(chunk.ID{Track: track.ID, Index: index}, holders[:0])
		for _, ap := range holders {
			if !down[ap] {
				c.ByAP[ap]++
				c.ByPosition[index]++
			}
		}
	}
	return c
}
