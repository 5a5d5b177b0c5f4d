package fleet

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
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
	mu    sync.Mutex
	board *experience.Board
	// capped counts vehicles, as of the last review.
	capped int
	// taught is the traffic whose journeys the board has had. Only reviews use it.
	taught *traffic
}

func newPassengers() *passengers { return &passengers{board: experience.NewBoard()} }

// takeReport takes one that has come over cellular.
func (o *office) takeReport(_ *http.Request, report experience.Report) (done, error) {
	report.Tidy()
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.outbox.Reports) >= maxOutbox {
		return done{}, wire.Errorf(http.StatusServiceUnavailable, "too many reports wait for the leader")
	}
	o.outbox.Reports = append(o.outbox.Reports, report)
	return done{}, nil
}

func (p *passengers) hear(reports []experience.Report, aps int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.board.Radios.SetFleet(aps)
	for i := range reports {
		p.board.Hear(now(), &reports[i])
	}
}

// reviewPassengers is a chore.
func (t *term) reviewPassengers() error {
	t.mu.Lock()
	aps, v := len(t.roster.members), t.view()
	var down []int32
	for ap := range int32(aps) {
		if v.health(ap, v.leader.Member(ap)).IsDark() {
			down = append(down, ap)
		}
	}
	t.mu.Unlock()
	t.passengers.review(aps, down)

	known := t.learning.loaded()
	if known != nil {
		t.passengers.teach(known.traffic)
	}
	return nil
}

func (p *passengers) review(aps int, down []int32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.board.Radios.SetFleet(aps)
	for _, ap := range down {
		p.board.Radios.Excuse(ap)
	}
	at := now()
	p.board.Review(at)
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

func experienceOf(f *experience.Figures) fleetapi.Experience {
	e := fleetapi.Experience{
		PlayedSeconds: f[experience.PlayedSeconds], StallShare: f.StallShare(), Stalls: int(f[experience.Stalls]),
		Starts: int(f[experience.Starts]), SlowStarts: int(f[experience.SlowStarts]), StartWaitSeconds: f.Ratio(experience.StartSeconds, f[experience.Starts]),
		Failures: int(f[experience.Failures]), Joins: int(f[experience.Joins]), Misses: int(f[experience.Misses]),
	}
	for _, cellular := range []experience.Figure{experience.CellularBytes, experience.UnclaimedBytes} {
		e.CellularBytes += int64(f[cellular])
		e.CellularLoad += f.Ratio(cellular, f[experience.WatchedBytes])
	}
	for rung := range e.RungShares {
		e.RungShares[rung] = f.Ratio(experience.InRung(rung), e.PlayedSeconds)
	}
	return e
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
	out := fleetapi.Passengers{Experience: experienceOf(&figures), Radios: []fleetapi.Suspect{}, CappedVehicles: p.capped}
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

// suspects gives each access point's fault, by index. It is empty for a sound one.
func (s *surveyor) suspects(ctx context.Context) ([]fleetapi.Suspect, error) {
	v, err := s.survey(ctx)
	if err != nil {
		return nil, err
	}
	s.term.passengers.mu.Lock()
	defer s.term.passengers.mu.Unlock()
	all := make([]fleetapi.Suspect, len(v.roster.members))
	for i := range all {
		ap := int32(i)
		health := v.health(ap, v.leader.Member(ap))
		all[i] = fleetapi.Suspect{Name: v.roster.members[i].Name, Fault: string(s.term.passengers.radioFault(&v.fleetView, ap))}
		switch {
		case health.IsDark():
			all[i].Fault = string(health)
		case health == fleetapi.HealthUp && all[i].Fault == "" && v.loadOf(ap).IsLate():
			all[i].Fault = "late"
		}
	}
	return all, nil
}

func (s *surveyor) listPassengers(r *http.Request) (fleetapi.Groups, error) {
	search := folded(r.URL.Query().Get("search"))
	suspects, err := s.suspects(r.Context())
	if err != nil {
		return fleetapi.Groups{}, err
	}
	p := s.term.passengers
	p.mu.Lock()
	defer p.mu.Unlock()
	byName := func(name string, _ *experience.Group) bool {
		return search == "" || strings.Contains(folded(name), search)
	}
	groups := fleetapi.Groups{Lines: worstGroups(p.board.Lines(), byName, suspects)}
	wanted := byName
	if slices.ContainsFunc(groups.Lines, func(line fleetapi.Group) bool { return folded(line.Name) == search }) {
		wanted = func(name string, vehicle *experience.Group) bool {
			return folded(vehicle.Line) == search || folded(name) == search
		}
	}
	groups.Vehicles = worstGroups(p.board.Vehicles(), wanted, suspects)
	return groups, nil
}

// worstGroups ranks by the seconds stalled and then by failures, so that one passenger's short stall doesn't
// outrank a crowded line's.
func worstGroups(groups map[string]*experience.Group, wanted func(string, *experience.Group) bool, suspects []fleetapi.Suspect) []fleetapi.Group {
	type ranked struct {
		name              string
		stalled, failures float64
	}
	var found []ranked
	at := now()
	for name, g := range groups {
		if wanted(name, g) {
			f := g.Figures(at)
			found = append(found, ranked{name, f[experience.StalledSeconds], f[experience.Failures]})
		}
	}
	slices.SortFunc(found, func(a, b ranked) int {
		byHarm := cmp.Or(cmp.Compare(b.stalled, a.stalled), cmp.Compare(b.failures, a.failures))
		return cmp.Or(byHarm, cmp.Compare(len(a.name), len(b.name)), strings.Compare(a.name, b.name))
	})
	listed := []fleetapi.Group{}
	for _, r := range found[:min(len(found), mostListed)] {
		listed = append(listed, describeGroup(r.name, groups[r.name], suspects))
	}
	return listed
}

func describeGroup(name string, g *experience.Group, suspects []fleetapi.Suspect) fleetapi.Group {
	figures := g.Figures(now())
	group := fleetapi.Group{Name: name, Line: g.Line, Version: g.Version, Capped: g.IsCapped(now()), Experience: experienceOf(&figures), Suspects: []fleetapi.Suspect{}}
	for _, ap := range slices.Sorted(slices.Values(g.Sites(now()))) {
		if ap >= 0 && int(ap) < len(suspects) && suspects[ap].Fault != "" {
			group.Suspects = append(group.Suspects, suspects[ap])
		}
	}
	return group
}
