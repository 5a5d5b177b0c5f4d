package fleet

import (
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/scenario"
)

// streets is what an operator has said of the city, beside its access points.
type streets struct {
	Physics scenario.Physics
	Nodes   []scenario.Node
	Roads   []scenario.Road
}

// inputs are the fleet, the catalogue and the announcements as the leader knew them when it gave out a job.
type inputs struct {
	roster    *roster
	catalogue *catalogue
	announced []scenario.Announcement
	// urgent says that the job does not wait for the latest reports to be joined into journeys.
	urgent bool
}

// planInputs tells the planner what the leader knows.
type planInputs struct {
	*tenure
	learning *learning
}

// inputs needs t.mu.
func (t *term) inputs() inputs {
	return inputs{roster: t.roster, catalogue: t.catalogue, announced: t.notices.Traffic}
}

func (p *planInputs) knowledgeFor(of inputs) (*knowledge, error) {
	if !of.urgent {
		return p.learning.knowledge(of.catalogue)
	}
	err := p.learning.loadOnce(of.catalogue)
	return p.learning.loaded(), err
}

// planInput gives the function that a job calls if it has to plan.
func (p *planInputs) planInput(of inputs) func() (*plan.Input, error) {
	return func() (*plan.Input, error) {
		known, err := p.knowledgeFor(of)
		if err != nil {
			return nil, err
		}
		physics := known.streets.Physics
		if physics.ChunkBytes == 0 { // No city has been loaded.
			physics = scenario.Reference()
		}
		in := &plan.Input{
			Views: known.traffic.Views, Nodes: known.streets.Nodes, Roads: known.streets.Roads,
			Vehicles: known.traffic.vehicles(len(of.roster.members)),
			StartupS: physics.StartupS, JoinS: physics.JoinS, RadioRate: scenario.BytesPerSecond(physics.RadioAPMbps), Reserve: p.node.Reserve,
		}
		in.Successors = func(table *placement.Table) []plan.Successor { return p.successors(table, of.catalogue, in.Tracks) }
		for ap, m := range of.roster.members {
			in.APs = append(in.APs, plan.AP{
				Disk: int64(m.StorageGB * 1e9), Lon: m.Lon, Lat: m.Lat, Link: m.Link,
				Backhaul: scenario.BytesPerSecond(m.BackhaulMbps), Crowd: crowdAt(known.traffic.Crowds, ap).Size(),
				Radio: known.traffic.Radios[int32(ap)].rate(),
			})
		}
		in.Announce(of.announced)
		exposure := known.traffic.longestExposure()
		audience := audienceOf(of.catalogue.titles, known.traffic.Titles, p.node.mirror.records().deviceSettings.widestScreen())
		for _, title := range of.catalogue.titles {
			in.Tracks = append(in.Tracks, audience.tracksToPlace(&title, known.forecastOf(title), known.traffic.Titles[title.Name], exposure)...)
		}
		return in, p.node.stock.tell(in, of.catalogue)
	}
}

// tracksToPlace describes a title to the planner. The largest track of a ladder stands for all its
// rungs, since tablets choose among them: the planner works out how much each is played, and where.
func tracksToPlace(tracks []origin.Track, forecast float64, viewed popularity, longestExposure float64) []plan.Track {
	shares, reported := make([]float64, len(tracks)), make([]float64, len(tracks))
	for position, track := range tracks {
		shares[track.Largest] = min(shares[track.Largest]+track.Share, 1)
		reported[track.Largest] += viewed.reported(position)
	}
	placed := make([]plan.Track, len(tracks))
	for position, track := range tracks {
		views, measured := viewed.views(shares[position], reported[position], longestExposure)
		placed[position] = plan.Track{
			Track: *track.Track, Title: uint64(tracks[0].ID), Forecast: forecast * shares[position], Views: views, New: !measured,
			Recent: viewed.Exposure < recentExposure*longestExposure,
		}
		if track.Largest != position {
			placed[position].Full = tracks[track.Largest].ID
		}
	}
	return placed
}
