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
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout"
)

// nodeSilence is how long a node's summaries may stop before the status shows it as down.
const nodeSilence = 3 * time.Second

// status reflects every publish that was acknowledged before the request, so that a caller can
// publish and then wait for it to be settled.
func (s *surveyor) status(r *http.Request) (fleetapi.Status, error) {
	if _, err := s.term.titles.refresh(r.Context()); err != nil {
		return fleetapi.Status{}, err
	}
	return s.describe(!origin.IsForMonitor(r))
}

func (s *surveyor) describe(namesEmbargoed bool) (fleetapi.Status, error) {
	v, err := s.survey(s.ctx)
	if err != nil {
		return fleetapi.Status{}, errNoLeader
	}
	status := v.described
	status.Time = s.node.Clock().UTC()
	awaited := s.node.host.Withheld().Awaited()
	status.Settled, status.Awaited = status.Settled && !v.countsOnRevoked() && awaited.Needed == 0, awaited.Sites
	var secret map[string]bool
	if !namesEmbargoed {
		secret = v.catalogue.embargoedAt(s.node.earliestNow())
		status.Release = releaseWithout(status.Release, secret)
	}
	status.Problem = v.problem(awaitedProblem(awaited), s.archive.lostProblem(), secret)
	status.Trial = s.node.host.Authority.Bundle.IsTrial()
	status.HistoryProblem = s.node.book.Problem()
	status.NoLastResort = v.catalogue.lacks.describe(secret)
	status.HeldTitles = heldTitles(s.node.host.Withheld().Held(), func(t originapi.Title) bool { return !namesEmbargoed && t.IsUnderEmbargoAt(s.node.earliestNow()) })
	status.Events = v.calendar.from(status.Time).summary(v)
	status.Cellular.Month = s.term.billing.describe()
	status.Passengers.Overclaims = s.term.passengers.overclaims.list(now())
	status.State = status.Summarise()
	return status, nil
}

// status leaves out what describe adds. The last survey may be nil.
func (v *survey) status(last *survey) fleetapi.Status {
	doing, snapshot := &v.doing, v.leader.Snapshot()
	state := snapshot.State
	s := fleetapi.Status{
		Titles: len(v.catalogue.titles), Held: v.held,
		// Operators switch a retired access point off once the status is settled.
		Settled: doing.Settled && len(doing.Retiring) == 0, Planning: doing.Planning,
		Active: v.placementOf(state.Active, snapshot.Active), Pending: v.placementOf(state.Pending, snapshot.Pending),
		Rollout: v.rolloutOf(doing.Rollout, state.Pending), Earlier: []fleetapi.Placement{},
	}
	s.Catalogue = fmt.Sprintf("%016x", v.catalogue.digest)
	if newest := cmp.Or(state.Pending, state.Active); newest != nil {
		s.DeferredBytes = newest.Deferred
	}
	for i := range state.Earlier {
		s.Earlier = append(s.Earlier, *v.placementOf(&state.Earlier[i], nil))
	}
	if r := doing.Repair; r != nil {
		damage := v.leader.Damage()
		s.Repair = &fleetapi.Repair{
			Stage: r.Stage, Since: v.offset.timeOf(r.Since), LostAPs: r.LostAPs, RefillingAPs: min(max(v.refilling()-len(doing.Frozen), 0), r.LostAPs),
			LostBytes: damage.LostBytes, AtTargets: damage.AtTargets, GraceSecondsLeft: r.GraceSecondsLeft, ShortfallBytes: r.ShortfallBytes,
			ExemptCopies: r.Exempt.Copies, ExemptBytes: r.Exempt.Bytes, Exempt: v.named(r.Exempt.APs),
		}
	}
	s.Unplaced = v.unplaced(last)
	s.Release = releaseOf(doing.Release, snapshot, v.catalogue.titles, v.offset)
	var byDesk map[uint64]int
	s.Fleet, byDesk = v.census()
	s.Fleet.Switched = doing.Switched
	s.Fleet.Frozen = v.named(doing.Frozen)
	s.Fleet.Flapping = v.named(doing.Flapping)
	s.Fleet.DiskFails = v.named(doing.DiskFails)
	if doing.Settled && snapshot.Active != nil {
		s.Fleet.Uncovered = v.named(v.uncovered(v.lacksEarlyCopies))
	}
	s.Passengers = v.passengers.describe(&v.fleetView)
	s.Cellular = v.cellular
	nodes := slices.Clone(v.node.host.Peers)
	for _, address := range v.node.hub.servers.addresses() {
		nodes = append(nodes, origin.Peer{Name: address, URL: "https://" + address})
	}
	for _, peer := range nodes {
		seen := v.desks[peer.Name]
		leader := peer.Name == v.node.host.Self.Name
		s.Origins = append(s.Origins, fleetapi.Origin{
			Name: peer.Name, URL: peer.URL, Leader: leader, Up: leader || time.Since(seen.at) < nodeSilence, APs: byDesk[seen.id],
			Version: seen.version, ServesOnly: !slices.Contains(v.node.host.Peers, peer),
		})
	}
	return s
}

// problem joins all that keeps the origin from its work. It names no title that is secret.
func (v *survey) problem(awaited, lost string, secret map[string]bool) string {
	doing := &v.doing
	problems := []string{awaited, v.strangers, v.foreigners, doing.Problem, v.missingProblem(doing.Missing, secret)}
	if doing.Settled && len(doing.Retiring) > 0 {
		retiring := v.named(doing.Retiring)
		problems = append(problems, "keep "+retiring.String()+" running: retired, but the copies there could not all be replaced")
	}
	if v.node.host.Withheld().AwaitsVouching() {
		problems = slices.Insert(problems, 0, unvouchedProblem)
	}
	problems = append(problems, v.laterEraProblem(v.node.host.Era), lost, v.catalogue.unreadableProblem(secret))
	fault := v.node.host.Fault()
	if fault != nil {
		problems = append(problems, fault.Error())
	}
	return strings.Join(slices.DeleteFunc(problems, func(p string) bool { return p == "" }), "; ")
}

// missingProblem names the live titles of the tracks that can't be filled.
func (v *survey) missingProblem(tracks []chunk.TrackID, secret map[string]bool) string {
	var titles fleetapi.Named
	seen := map[*origin.Listing]bool{nil: true}
	for _, id := range tracks {
		title := v.catalogue.tracks[id].title
		if seen[title] {
			continue
		}
		seen[title] = true
		titles.Add(title.Name)
	}
	if titles.Count == 0 {
		return ""
	}
	titles = titles.Without(secret)
	return "the origin could not give chunks of " + titles.String() + ", so those lack copies"
}

// unplaced counts the titles that wait for their first copies, unless the last survey has.
func (v *survey) unplaced(last *survey) (count int) {
	active := v.leader.Snapshot().Active
	if last != nil && last.catalogue == v.catalogue && last.leader.Snapshot().Active == active {
		return last.described.Unplaced
	}
	for i := range v.catalogue.titles {
		if awaitsCopies(active, &v.catalogue.titles[i]) {
			count++
		}
	}
	return count
}

// awaitsCopies reports whether a title has no copy, and a later placement is to decide on some. That is
// not so for one which a whole plan has left to the origin, since the disks are better spent on others.
func awaitsCopies(layout *rollout.Layout, title *origin.Listing) bool {
	if !listsTitle(layout, title) {
		return true
	}
	rises := func(track origin.Track) bool {
		return layout.Rises() && lists(layout, track.ID) && layout.Table.Entry(track.ID).Batch > 0
	}
	nobodyIsConfirmed := !slices.Contains(layout.Unconfirmed, false)
	return (nobodyIsConfirmed || slices.ContainsFunc(title.Tracks, rises)) && !places(layout, title)
}

// places reports whether a placement has a title, with a copy of an early chunk in any rendition.
func places(layout *rollout.Layout, title *origin.Listing) bool {
	hasCopy := func(track origin.Track) bool { return layout.HasEarlyCopy(track.ID) }
	return listsTitle(layout, title) && slices.ContainsFunc(title.Tracks, hasCopy)
}

// firstIn gives the track that stands for a title in a table, which may leave out pictures that nobody is given.
func firstIn(table *placement.Table, title *origin.Listing) chunk.TrackID {
	first := title.Tracks[title.Tracks[0].Largest]
	at := slices.IndexFunc(title.Tracks, func(t origin.Track) bool { return t.Picture.Area() > 0 && table.Entry(t.ID) != nil })
	if table.Entry(first.ID) != nil || at < 0 {
		return first.ID
	}
	return title.Tracks[at].ID
}

func listsTitle(layout *rollout.Layout, title *origin.Listing) bool {
	return layout != nil && lists(layout, firstIn(layout.Table, title))
}

func lists(layout *rollout.Layout, track chunk.TrackID) bool {
	if layout == nil {
		return false
	}
	entry := layout.Table.Entry(track)
	return entry != nil && entry.Count() > 0
}

func (v *survey) placementOf(e *rollout.Entry, layout *rollout.Layout) *fleetapi.Placement {
	if e == nil {
		return nil
	}
	p := &fleetapi.Placement{
		Number: e.Record.Number.String(), Reason: string(e.Reason), Digest: title.Hash(e.Record.Placement).String(),
		Bytes: e.ShareBytes * int64(e.Basis.APs), Since: v.offset.timeOf(e.Since), GivenUp: givenUp(e),
	}
	if layout != nil {
		p.Tracks = len(layout.Table.Entries())
	}
	return p
}

func givenUp(e *rollout.Entry) fleetapi.GivenUp {
	return fleetapi.GivenUp{APs: e.GivenUp.APs, Bytes: e.GivenUp.Bytes}
}

func (v *survey) rolloutOf(r *rollout.Rollout, pending *rollout.Entry) *fleetapi.Rollout {
	if r == nil {
		return nil
	}
	out := &fleetapi.Rollout{
		Link: 1, Links: 1, Ready: r.Ready, Required: r.Required, Bytes: max(pending.Bytes, r.BytesLeft), BytesLeft: r.BytesLeft,
		SecondsLeft: r.SecondsLeft, Deadline: v.offset.timeOf(r.Deadline), WaitingFor: []fleetapi.Straggler{}, GivenUp: givenUp(pending),
	}
	if !pending.Reason.Repair() {
		out.Link, out.Links = max(pending.Link, 1), max(pending.Links, 1)
	}
	for _, s := range r.WaitingFor {
		out.WaitingFor = append(out.WaitingFor, fleetapi.Straggler{
			Name: v.roster.members[s.AP].Name, Reason: s.Reason, BytesLeft: s.BytesLeft, SecondsLeft: s.SecondsLeft,
		})
	}
	return out
}

// rounded keeps four decimals, so that a list of loads is short in JSON.
func rounded(share float32) float64 { return float64(int(share*1e4+0.5)) / 1e4 }

func (s *surveyor) listAPs(r *http.Request) ([]fleetapi.AP, error) {
	v, err := s.survey(r.Context())
	if err != nil {
		return nil, err
	}
	v.passengers.mu.Lock()
	defer v.passengers.mu.Unlock()
	nodes := map[uint64]string{}
	for name, seen := range v.desks {
		nodes[seen.id] = name
	}
	aps, needed := make([]fleetapi.AP, len(v.roster.members)), v.roster.neededUplink()
	for i, registered := range v.roster.members {
		ap := int32(i)
		m := v.leader.Member(ap)
		aps[i] = fleetapi.AP{Index: ap, Site: registered.Site, Health: v.health(ap, m), Version: v.beats.of(ap).version}
		aps[i].Revoked = v.isRevoked(ap)
		aps[i].BackhaulFault = v.beats.of(ap).service.Packets.Fault()
		aps[i].UplinkMbps, aps[i].NeighbourFault = rounded(registered.Link.Uplink*8e-6), fleetapi.NeighbourFaultOf(registered.Link, needed)
		aps[i].RadioFault = string(v.passengers.radioFault(&v.fleetView, ap))
		aps[i].RadioMbps = rounded(float32(v.passengers.board.Radios.Rate(ap) * 8e-6))
		if m.Health == rollout.Up {
			aps[i].Origin, aps[i].Load = nodes[m.Desk], v.loadOf(ap)
		}
		aps[i].DiskGB, aps[i].DiskDisagrees = float64(v.leader.Disk(ap))/1e9, v.leader.DiskDisagrees(ap)
		if r := m.Report; r != nil {
			aps[i].OwnStorageGB = float64(r.Capacity) / 1e9
			if aps[i].MissingBytes = max(r.ActiveMissing, r.PendingMissing); !r.Serving.IsZero() {
				aps[i].Placement = r.Serving.String()
			}
		}
	}
	return aps, nil
}

func (s *surveyor) copies(r *http.Request) (fleetapi.Copies, error) {
	name := r.URL.Query().Get("title")
	c, err := s.term.titles.refresh(r.Context())
	if err != nil {
		return fleetapi.Copies{}, err
	}
	i := slices.IndexFunc(c.titles, func(l origin.Listing) bool { return l.Name == name })
	if i < 0 || origin.IsForMonitor(r) && c.titles[i].IsUnderEmbargoAt(s.node.earliestNow()) {
		return fleetapi.Copies{}, wire.Errorf(http.StatusNotFound, "no live title is named %.140q", name)
	}
	v, err := s.survey(r.Context())
	if err != nil {
		return fleetapi.Copies{}, err
	}
	active, down := v.leader.Snapshot().Active, make([]bool, len(v.roster.members))
	for ap := range down {
		down[ap] = !v.leader.Holds(int32(ap))
	}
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
