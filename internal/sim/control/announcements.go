package control

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/scenario"
)

// absencesOf gives a scenario's announcements of maintenance. Its crowds and closures are in the first plan already.
func absencesOf(city *scenario.City) (all []rollout.Announcement) {
	for _, a := range city.Announcements {
		if a.Kind == scenario.Away {
			a.From, a.To = epoch+a.From, epoch+a.To
			all = append(all, rollout.Announcement{Announcement: a})
		}
	}
	return all
}

// mustCover reports whether the leader has work to do before any event.
func (p *Plane) mustCover() bool {
	return slices.ContainsFunc(p.absences, func(a rollout.Announcement) bool { return epoch+p.now >= a.From-rollout.CoverSeconds })
}

func (o *origin) followNotices(now float64) {
	o.notices = rollout.NoticesAt(now, o.absences, cmp.Or(o.GraceSeconds, rollout.DefaultGraceSeconds))
	o.leader.SetNotices(o.notices)
}
