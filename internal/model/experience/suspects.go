package experience

import (
	"cmp"
	"slices"
)

// A stall is put down to the faults that the sites on the way had at the time, whatever they have when somebody asks.

// A visit is a group's last pass of a site.
type visit struct {
	// at is when it was reported.
	at float64
	ap int32
	// kind is the gravest that the site had at a pass, and blamed the minute of the last such report. It leaves the window with that report's figures.
	blamed int32
	kind   uint8
}

func inWindow(minute int32, now float64) bool { return minute > minuteOf(now)-slots }

// blame adds what the site had between a time and the visit's report.
func (v *visit) blame(f faults, since, now float64) {
	if !inWindow(v.blamed, now) {
		v.kind = noKind
	}
	if kind := f.during(v.ap, since, v.at); kind < noKind && kind <= v.kind && inWindow(minuteOf(v.at), now) {
		v.kind, v.blamed = kind, minuteOf(v.at)
	}
}

// pass notes a site of a report that tells of the time from since until now.
func (g *Group) pass(f faults, ap int32, since, now float64, mostSites int) {
	v := visit{ap: ap, kind: noKind}
	at := slices.IndexFunc(g.sites, func(v visit) bool { return v.ap == ap })
	if at >= 0 {
		v = g.sites[at]
		v.blame(f, v.at, now) // It may have been found since.
	} else if len(g.sites) == mostSites {
		at = max(slices.IndexFunc(g.sites, func(v visit) bool { return v.kind == noKind || !inWindow(v.blamed, now) }), 0)
	}
	if at >= 0 {
		g.sites = slices.Delete(g.sites, at, at+1)
	}
	v.at = now
	v.blame(f, since, now)
	g.sites = append(g.sites, v)
}

// tellsSince gives about the time from which a report tells. A tablet without cellular reports a stall only at the next site that works.
// The vehicle's last report may be another tablet's, so it can only make that time earlier.
func (b *Board) tellsSince(now float64, vehicle string, f *Figures) float64 {
	since := now - f[StalledSeconds] - f[StartSeconds] - f[PlayedSeconds]
	if g := b.vehicles[vehicle]; g != nil {
		return min(since, g.heard)
	}
	return since
}

// A Suspect is a site that had a fault when a group passed it.
type Suspect struct {
	AP    int32
	Fault Fault
	// Over says that it has that fault no longer.
	Over bool
}

// Suspects gives those of a group's reports within the window, in order of index.
func (b *Board) Suspects(now float64, g *Group) (suspects []Suspect) {
	for _, v := range g.sites {
		v.blame(b.faults, v.at, now)
		if v.kind != noKind {
			suspects = append(suspects, Suspect{v.ap, kinds[v.kind].fault, b.faults.lasting(v.ap, v.kind) == nil})
		}
	}
	slices.SortFunc(suspects, func(a, b Suspect) int { return cmp.Compare(a.AP, b.AP) })
	return suspects
}
