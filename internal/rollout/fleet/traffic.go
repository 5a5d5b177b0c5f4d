package fleet

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/plan/journey"
	"velmora.example/roadside.git/internal/scenario"
)

const (
	// The samples grow to these sizes. Beyond, one in sampleOdds of what is measured replaces
	// something older, so that a sample spans days and not only the last hour.
	contactsPerAP = 1000
	sampledViews  = 200_000
	sampleOdds    = 16
	// halfLifeSeconds is the time after which a view counts half.
	halfLifeSeconds = 3 * 24 * 3600
	// leastExposure is the part of the measured period for which a title must have been on offer
	// before its views say more than its forecast.
	leastExposure = 0.2
	// Up to recentExposure, which is two days or so, its views are those of a novelty.
	recentExposure = 0.4
)

// traffic is what has been measured of journeys and views. It names no vehicle or passenger, and
// a journey's times count from its own start. It never changes.
type traffic struct {
	Journeys [][]contact
	Views    []plan.View
	Titles   map[string]popularity
	// Crowds is by access point, and may end before the last.
	Crowds []journey.Crowd
	// Radios is by access point too.
	Radios map[int32]radio `cbor:",omitempty"`
	// Loaded says that all of it is from a scenario's history, and none from access points' reports.
	Loaded bool `cbor:",omitempty"`
}

func (t *traffic) isEmpty() bool { return len(t.Journeys) == 0 && len(t.Views) == 0 }

// savedTraffic can also be read as a traffic.
type savedTraffic struct {
	traffic
	// Sites names the access point of each index.
	Sites []string
}

// by gives the traffic with other indexes, and without the access points that have none.
func (s *savedTraffic) by(indexes map[string]int32) *traffic {
	next := &traffic{Views: s.Views, Titles: s.Titles, Crowds: make([]journey.Crowd, len(indexes)), Radios: map[int32]radio{}, Loaded: s.Loaded}
	moved := map[int32]int32{}
	for from, name := range s.Sites {
		to, registered := indexes[name]
		if registered {
			moved[int32(from)] = to
			next.Crowds[to] = crowdAt(s.Crowds, from)
			next.Radios[to] = s.Radios[int32(from)]
		}
	}
	for _, trip := range s.Journeys {
		var kept []contact
		for _, c := range trip {
			to, registered := moved[c.AP]
			if registered {
				c.AP = to
				kept = append(kept, c)
			}
		}
		next.Journeys = append(next.Journeys, kept)
	}
	next.Journeys = slices.DeleteFunc(next.Journeys, func(trip []contact) bool { return trip == nil })
	return next
}

// contact is a scenario.Contact in its stored form.
type contact struct {
	_            struct{} `cbor:",toarray"`
	AP           int32
	Enter, Leave float32
}

// popularity counts a title's views, under any of its versions.
type popularity struct {
	// Views is from loaded history, which does not tell tracks apart, and Tracks from reports.
	Views  float64
	Tracks []float64
	// Exposure counts the views of all titles while this one was on offer.
	Exposure float64
}

// reported gives the views that tablets have reported under one of the title's tracks.
func (p popularity) reported(position int) float64 {
	if position >= len(p.Tracks) {
		return 0
	}
	return p.Tracks[position]
}

// views estimates the views of a track or a ladder, had it been on offer for the longest exposure.
func (p popularity) views(share, reported, longest float64) (views float64, measured bool) {
	if p.Exposure == 0 || p.Exposure < leastExposure*longest {
		return 0, false
	}
	return (p.Views*share + reported) * longest / p.Exposure, true
}

func (t *traffic) longestExposure() (longest float64) {
	for _, p := range t.Titles {
		longest = max(longest, p.Exposure)
	}
	return longest
}

// vehicles gives the journeys, as far as they pass the first aps access points.
func (t *traffic) vehicles(aps int) []scenario.Vehicle {
	vehicles := make([]scenario.Vehicle, len(t.Journeys))
	for i, trip := range t.Journeys {
		contacts := make([]scenario.Contact, 0, len(trip))
		for _, c := range trip {
			if int(c.AP) < aps {
				contacts = append(contacts, scenario.Contact{AP: c.AP, Enter: c.Enter, Leave: c.Leave})
			}
		}
		vehicles[i].Contacts = contacts
	}
	return vehicles
}

// trafficOf takes a city's history. index gives each of its access points' registered index.
func trafficOf(city *scenario.City, index []int32) *traffic {
	t := &traffic{Views: plan.CityViews(city), Titles: map[string]popularity{}, Radios: map[int32]radio{}, Loaded: true}
	for _, vehicle := range city.History.Vehicles {
		trip := make([]contact, len(vehicle.Contacts))
		for i, c := range vehicle.Contacts {
			start := vehicle.Contacts[0].Enter
			trip[i] = contact{AP: index[c.AP], Enter: c.Enter - start, Leave: c.Leave - start}
		}
		t.Journeys = append(t.Journeys, trip)
	}
	for i, crowd := range journey.CrowdsOf(city) {
		t.Crowds = append(t.Crowds, make([]journey.Crowd, max(int(index[i])+1-len(t.Crowds), 0))...)
		t.Crowds[index[i]] = crowd
	}
	for i, rate := range plan.RadiosOf(city) {
		t.Radios[index[i]] = radioOf(rate, historySeconds)
	}
	views := make([]float64, len(city.Titles))
	for _, view := range city.History.Views {
		views[view.Title]++
	}
	for i, title := range city.Titles {
		if title.Status != scenario.StatusNew {
			t.Titles[title.Name] = popularity{Views: views[i], Exposure: float64(len(city.History.Views))}
		}
	}
	return t
}

// with gives the traffic after a further period's measurements.
func (t *traffic) with(m *measurements, seconds float64, onOffer *catalogue, aps int) *traffic {
	next := &traffic{Journeys: slices.Clone(t.Journeys), Views: slices.Clone(t.Views), Titles: maps.Clone(t.Titles)}
	room := contactsPerAP * aps
	for _, trip := range next.Journeys {
		room -= len(trip)
	}
	for _, trip := range m.journeys {
		next.Journeys = sample(next.Journeys, trip, room > 0)
		room -= len(trip)
	}
	for _, view := range m.views {
		next.Views = sample(next.Views, view, len(next.Views) < sampledViews)
	}
	kept := math.Exp2(-seconds / halfLifeSeconds)
	next.Radios = make(map[int32]radio, aps)
	for ap := range aps {
		next.Radios[int32(ap)] = m.radios[int32(ap)].after(t.Radios[int32(ap)], kept)
		next.Crowds = append(next.Crowds, crowdAt(m.crowds, ap).After(crowdAt(t.Crowds, ap), kept))
	}
	if m.total == 0 {
		return next
	}
	next.Titles = make(map[string]popularity, len(onOffer.titles))
	for name, p := range t.Titles {
		// A title that has left the catalogue is forgotten once it counts as new again.
		if p.Exposure*kept >= 1 {
			next.Titles[name] = p.scaled(kept)
		}
	}
	for _, title := range onOffer.titles {
		p := next.Titles[title.Name]
		own := 0.0
		p.Tracks = append(p.Tracks, make([]float64, max(len(title.Tracks)-len(p.Tracks), 0))...)
		for position, track := range title.Tracks {
			p.Tracks[position] += m.byTrack[track.ID]
			own += m.byTrack[track.ID]
		}
		p.Exposure += max(m.exposure(title.Title), own) // The nodes' clocks may differ.
		next.Titles[title.Name] = p
	}
	return next
}

func crowdAt(crowds []journey.Crowd, ap int) journey.Crowd {
	if ap >= len(crowds) {
		return journey.Crowd{}
	}
	return crowds[ap]
}

func (p popularity) scaled(by float64) popularity {
	p.Views, p.Exposure, p.Tracks = p.Views*by, p.Exposure*by, slices.Clone(p.Tracks)
	for i := range p.Tracks {
		p.Tracks[i] *= by
	}
	return p
}

func sample[T any](all []T, one T, room bool) []T {
	if room || len(all) == 0 {
		return append(all, one)
	}
	if rand.IntN(sampleOdds) == 0 {
		all[rand.IntN(len(all))] = one
	}
	return all
}
