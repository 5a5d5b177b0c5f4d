package fleet

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/experience"
)

const (
	// reviewEvery is short beside the time between a tablet's reports. A review looks at every vehicle and site.
	reviewEvery = 2 * time.Second
	// mostListed is more lines, vehicles or radios than anyone reads through. A search finds the others.
	mostListed = 100
	// maxReportBytes is several times a full report.
	maxReportBytes = 8 << 10
)

// passengers is the leader's view of what tablets report. Take its lock after term.mu.
type passengers struct {
	mu       sync.Mutex
	board    *experience.Board
	recorder *recorder
	turns    turns
	// transits is by desk.
	transits map[uint64]*transit
	// capped counts vehicles, as of the last review.
	capped int
	// taught is the traffic whose journeys the board has had. Only reviews use it.
	taught     *traffic
	overclaims overclaims
}

func newPassengers(n *node) *passengers {
	board := experience.NewBoard()
	return &passengers{board: board, recorder: newRecorder(n.book, board, n.Clock), transits: map[uint64]*transit{}}
}

func (p *passengers) close(sites *roster) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.turns.tell(p.board, nil)
	p.recorder.close(sites)
}

// hear takes a summary's reports and counters, and gives the IDs of the reports that are not confirmed yet.
func (p *passengers) hear(s *summary, sites *roster) (unsaved []uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.transits[s.Desk.Desk] == nil {
		p.transits[s.Desk.Desk] = new(transit)
	}
	p.board.Radios.SetFleet(len(sites.members))
	r, at := p.recorder, p.turns.tell(p.board, nil)
	heldUp := p.transits[s.Desk.Desk].of(s.Clock, at)
	r.noteRunning(at, sites)
	r.addServed(at, heldUp, s.Tidings.Counters, sites)
	if s.Clock == 0 {
		r.missServed(at, s.Tidings.Loads, sites)
	}
	for i := range s.Tidings.Reports {
		report := &s.Tidings.Reports[i]
		report.Age += float32(heldUp)
		if !r.hear(at, report, sites) {
			unsaved = append(unsaved, report.ID)
		}
	}
	return unsaved
}

// reviewPassengers is a chore.
func (t *term) reviewPassengers() error {
	t.mu.Lock()
	v := t.view()
	looks := v.looks()
	t.passengers.turns.note(now(), &v) // An announcement, or a retirement, needs no step.
	t.mu.Unlock()
	t.passengers.review(looks, v.roster)

	known := t.learning.loaded()
	if known != nil {
		t.passengers.teach(known.traffic)
	}
	return nil
}

func (p *passengers) review(looks []siteLook, sites *roster) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.board.Radios.SetFleet(len(looks))
	at := p.turns.tell(p.board, findingsOf(looks))
	p.recorder.look(at, looks, sites)
	p.recorder.tick(at, sites)
	p.board.Review(at)
	for _, source := range p.board.Excessive {
		device := cmp.Or(source.From, "vehicle/"+source.Vehicle)
		p.overclaims.note(at, fleetapi.Overclaim{Device: device, Of: fleetapi.OfFigures})
	}
	p.capped = 0
	for _, vehicle := range p.board.Vehicles() {
		p.capped += int(flag(vehicle.IsCapped(at)))
	}
}

// teach tells the board the ways that vehicles have taken before this term, and so before a radio died.
func (p *passengers) teach(known *traffic) {
	if known == p.taught {
		return
	}
	p.taught = known
	for _, trip := range known.Journeys {
		p.mu.Lock()
		for i := 1; i < len(trip); i++ {
			p.board.Radios.Travelled(trip[i-1].AP, trip[i].AP)
		}
		p.mu.Unlock()
	}
}

// radioFault gives none for an access point that is not up. It needs p.mu.
func (p *passengers) radioFault(v *fleetView, ap int32) experience.Fault {
	fault := p.board.Radios.Fault(ap)
	if fault == "" || v.health(ap, v.leader.Member(ap)) != fleetapi.HealthUp {
		return ""
	}
	return fault
}

func (p *passengers) describe(v *fleetView) fleetapi.Passengers {
	p.mu.Lock()
	defer p.mu.Unlock()
	figures := p.board.Fleet(now())
	out := fleetapi.Passengers{Experience: fleetapi.ExperienceOf(&figures), Radios: []fleetapi.Suspect{}, CappedVehicles: p.capped}
	for ap := range v.roster.members {
		fault := p.radioFault(v, int32(ap))
		out.QuietRadios += int(flag(fault == experience.Quiet))
		out.SlowRadios += int(flag(fault == experience.Slow))
		if fault != "" && len(out.Radios) < mostListed {
			out.Radios = append(out.Radios, fleetapi.Suspect{Name: v.roster.members[ap].Name, Fault: string(fault)})
		}
	}
	return out
}

// looks gives what the origin sees of each access point that is up, by index.
func (v *fleetView) looks() []siteLook {
	looks := make([]siteLook, len(v.roster.members))
	for i := range looks {
		ap, l := int32(i), &looks[i]
		if v.health(ap, v.leader.Member(ap)) == fleetapi.HealthUp {
			l.isUp, l.beat = true, v.beats.of(ap)
			l.Full = fullLink(&l.beat.service)
			if v.loadOf(ap).IsLate() {
				l.Fault = experience.Late
			}
		}
	}
	return looks
}

// fullLink names the link of which viewers want more than there is, if any.
func fullLink(s *fleetapi.Service) experience.Fault {
	const fullShare, refusedShare = 0.9, 0.25
	switch {
	case s.Backhaul >= fullShare && s.Backhaul >= s.Radio, s.LateByBackhaul > max(refusedShare*s.Asked, 1):
		return experience.BackhaulFull
	case s.Radio >= fullShare:
		return experience.RadioFull
	}
	return ""
}

func findingsOf(looks []siteLook) []experience.Finding {
	findings := make([]experience.Finding, len(looks))
	for i := range looks {
		findings[i] = looks[i].Finding
	}
	return findings
}

// suspects gives the function that names a group's. Both need p.mu.
func (p *passengers) suspects(v *fleetView) func(*experience.Group) []fleetapi.Suspect {
	at := p.turns.tell(p.board, findingsOf(v.looks())) // So they agree with the status, between two reviews too.
	return func(g *experience.Group) []fleetapi.Suspect {
		named := []fleetapi.Suspect{}
		for _, suspect := range p.board.Suspects(at, g) {
			if int(suspect.AP) < len(v.roster.members) { // A review may know of a site that the view does not.
				named = append(named, fleetapi.Suspect{Name: v.roster.members[suspect.AP].Name, Fault: string(suspect.Fault), Over: suspect.Over})
			}
		}
		return named
	}
}

func (s *surveyor) listPassengers(r *http.Request) (fleetapi.Groups, error) {
	search := fleetapi.Folded(r.URL.Query().Get("search"))
	v, err := s.survey(r.Context())
	if err != nil {
		return fleetapi.Groups{}, err
	}
	p := s.term.passengers
	p.mu.Lock()
	defer p.mu.Unlock()
	suspects := p.suspects(&v.fleetView)
	byName := func(name string, _ *experience.Group) bool {
		return search == "" || strings.Contains(fleetapi.Folded(name), search)
	}
	groups := fleetapi.Groups{Lines: worstGroups(p.board.Lines(), byName, suspects)}
	wanted := byName
	if slices.ContainsFunc(groups.Lines, func(line fleetapi.Group) bool { return fleetapi.Folded(line.Name) == search }) {
		wanted = func(name string, vehicle *experience.Group) bool {
			return fleetapi.Folded(vehicle.Line) == search || fleetapi.Folded(name) == search
		}
	}
	groups.Vehicles = worstGroups(p.board.Vehicles(), wanted, suspects)
	return groups, nil
}

// worstGroups ranks by the seconds stalled and then by failures, so that one passenger's short stall doesn't
// outrank a crowded line's.
func worstGroups(groups map[string]*experience.Group, wanted func(string, *experience.Group) bool, suspects func(*experience.Group) []fleetapi.Suspect) []fleetapi.Group {
	type ranked struct {
		name                       string
		stalled, failures, unheard float64
	}
	var found []ranked
	at := now()
	for name, g := range groups {
		if wanted(name, g) {
			f := g.Figures(at)
			found = append(found, ranked{name, f[experience.StalledSeconds], f[experience.Failures], g.Unheard(at)})
		}
	}
	slices.SortFunc(found, func(a, b ranked) int {
		byHarm := cmp.Or(cmp.Compare(b.stalled, a.stalled), cmp.Compare(b.failures, a.failures), cmp.Compare(b.unheard, a.unheard))
		return cmp.Or(byHarm, cmp.Compare(len(a.name), len(b.name)), strings.Compare(a.name, b.name))
	})
	listed := []fleetapi.Group{}
	for _, r := range found[:min(len(found), mostListed)] {
		listed = append(listed, describeGroup(r.name, groups[r.name], suspects(groups[r.name])))
	}
	return listed
}

func describeGroup(name string, g *experience.Group, suspects []fleetapi.Suspect) fleetapi.Group {
	figures := g.Figures(now())
	return fleetapi.Group{
		Name: name, Line: g.Line, Version: g.Version, Capped: g.IsCapped(now()), UnheardSeconds: g.Unheard(now()),
		Experience: fleetapi.ExperienceOf(&figures), Suspects: suspects,
	}
}
