package report

import (
	"slices"

	"velmora.example/roadside.git/internal/base/ranking"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// Upgrade is the score of a scenario with more equipment.
type Upgrade struct {
	Name string `json:"name"`
	score.Shares
	OriginLoad float64 `json:"origin_load"`
	Cellular   Bill    `json:"cellular"`
}

const twiceTheDisk = "twice the disk"

// An upgrade changes a copy of a scenario, and nothing that the copy shares with the original.
// It may use each access point's score in the original.
type upgrade func(scenario.City, scenario.Live, []score.Shares) (scenario.City, scenario.Live)

var upgrades = []struct {
	name  string
	apply upgrade
}{
	{twiceTheDisk, forEachAP(func(ap *scenario.AP) { ap.StorageGB *= 2 })},
	{"twice the backhaul", doubleBackhaul},
	{"a quarter more access points", addAPs},
}

func forEachAP(change func(*scenario.AP)) upgrade {
	return func(city scenario.City, live scenario.Live, _ []score.Shares) (scenario.City, scenario.Live) {
		city.APs = slices.Clone(city.APs)
		for i := range city.APs {
			change(&city.APs[i])
		}
		return city, live
	}
}

// doubleBackhaul also doubles the rates that events set, which would otherwise undo it.
func doubleBackhaul(city scenario.City, live scenario.Live, scores []score.Shares) (scenario.City, scenario.Live) {
	live.Events = slices.Clone(live.Events)
	for i, event := range live.Events {
		if event.Kind == scenario.Backhaul {
			live.Events[i].Value *= 2
		}
	}
	return forEachAP(func(ap *scenario.AP) { ap.BackhaulMbps *= 2 })(city, live, scores)
}

// addAPs puts a twin beside each of the quarter of access points with the most late chunks. A twin
// adds disk, backhaul and radio, but no coverage.
func addAPs(city scenario.City, live scenario.Live, scores []score.Shares) (scenario.City, scenario.Live) {
	weakest := ranking.By(len(scores), func(ap int) float64 { return scores[ap].LateShare * float64(scores[ap].ScoredChunks) })
	t := twins{city: &city, of: map[int32]int32{}}
	city.APs = slices.Clone(city.APs)
	for _, ap := range weakest[:(len(weakest)+3)/4] {
		twin := city.APs[ap]
		twin.Name += " twin"
		t.of[int32(ap)], city.APs = int32(len(city.APs)), append(city.APs, twin)
	}
	city.History.Vehicles, live.Vehicles = t.share(city.History.Vehicles), t.share(live.Vehicles)
	live.Events = t.suffer(live.Events)
	return city, live
}

type twins struct {
	city *scenario.City
	of   map[int32]int32
}

// suffer gives a twin what befalls its site's power and backhaul. A damaged disk is the original's alone.
func (t twins) suffer(events []scenario.Event) (all []scenario.Event) {
	for _, event := range events {
		all = append(all, event)
		twin, has := t.of[event.Target]
		if !has || !slices.Contains([]scenario.EventKind{scenario.APDown, scenario.APUp, scenario.APWiped, scenario.Backhaul}, event.Kind) {
			continue
		}
		event.Target = twin
		if event.Kind == scenario.APWiped {
			event.Kind = scenario.APUp
		}
		all = append(all, event)
	}
	return all
}

// share gives a twin half of each contact with its access point. It stands to the north-east, so
// vehicles that go the other way meet it first. A contact too short to join twice stays whole.
func (t twins) share(vehicles []scenario.Vehicle) []scenario.Vehicle {
	shortest := float32(max(4*t.city.JoinS, 2))
	vehicles = slices.Clone(vehicles)
	for v, vehicle := range vehicles {
		old := vehicle.Contacts
		contacts := make([]scenario.Contact, 0, len(old)*3/2)
		for i, c := range old {
			twin, has := t.of[c.AP]
			if !has || c.Leave-c.Enter < shortest {
				contacts = append(contacts, c)
				continue
			}
			first, second := c, c
			second.AP = twin
			if from, to := t.city.APs[old[max(i-1, 0)].AP], t.city.APs[old[min(i+1, len(old)-1)].AP]; to.Lon+to.Lat < from.Lon+from.Lat {
				first, second = second, first
			}
			half := (c.Enter + c.Leave) / 2
			first.Leave, second.Enter = half, half
			contacts = append(contacts, first, second)
		}
		vehicles[v].Contacts = contacts
	}
	return vehicles
}
