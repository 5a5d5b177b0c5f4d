package sim

import (
	"math"

	"velmora.example/roadside.git/internal/scenario"
)

// A stop is the contact that a vehicle is in, or has next. It is kept apart from the vehicle so
// that sorting all of them into stations touches little memory.
type stop struct {
	ap, contact int32
	join, leave float64
}

// roster says which vehicles each station has during a step.
type roster struct {
	stops   []stop
	ends    []int32 // of each station's part of members
	members []*vehicle
	alone   []*vehicle
}

func newRoster(stations, vehicles int) roster {
	r := roster{stops: make([]stop, vehicles), ends: make([]int32, stations), members: make([]*vehicle, vehicles)}
	for i := range r.stops {
		r.stops[i].contact = -1
	}
	return r
}

func (r *roster) at(station int) []*vehicle {
	if station == 0 {
		return r.members[:r.ends[0]]
	}
	return r.members[r.ends[station-1]:r.ends[station]]
}

func (r *roster) assign(w *world) {
	clear(r.ends)
	if r.alone = r.alone[:0]; w.now > w.city.ScoreToS {
		return
	}
	for i := range r.stops {
		s := &r.stops[i]
		if s.leave < w.now || s.contact < 0 {
			s.advance(w.live.Vehicles[i].Contacts, w.now, joinSeconds(&w.city.Physics))
		}
		if s.join < w.end {
			r.ends[s.ap]++
		} else {
			r.alone = append(r.alone, &w.vehicles[i])
		}
	}
	start := int32(0)
	for ap, n := range r.ends {
		r.ends[ap], start = start, start+n
	}
	for i := range r.stops {
		if s := &r.stops[i]; s.join < w.end {
			r.members[r.ends[s.ap]] = &w.vehicles[i]
			r.ends[s.ap]++
		}
	}
}

// advance moves to the next contact that is long enough to join.
func (s *stop) advance(contacts []scenario.Contact, now, joinS float64) {
	for s.contact++; int(s.contact) < len(contacts); s.contact++ {
		c := contacts[s.contact]
		// The log's times are rounded to milliseconds, and must stay within the contact.
		s.ap, s.join, s.leave = c.AP, float64(c.Enter)+joinS, float64(c.Leave)-1e-3
		if s.contact > 0 {
			s.join = max(s.join, float64(contacts[s.contact-1].Leave)+missGateway)
		}
		if s.leave > max(now, s.join) {
			return
		}
	}
	s.join, s.leave = math.Inf(1), math.Inf(1)
}
