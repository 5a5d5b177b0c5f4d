// Package importer makes a scenario from an operator's own files: a map, a list of access points,
// timetables, GPS traces and Wi-Fi association logs. What they don't say, it makes up, and it
// keeps notes of that and of everything that it dropped.
package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/base/geo"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/audience"
	"velmora.example/roadside.git/internal/scenario/gtfs"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

const (
	mostProposedSites = 12_000
	mostAboard        = 100
	vehiclesPerAP     = 5
	surveyVehicles    = 5000
	madeUpKnownRoutes = 0.5
)

// Config names the files to import. Start from Default.
type Config struct {
	// Map is an OpenStreetMap file, or a folder with nodes.csv and roads.csv.
	Map string
	// APs is a CSV or GeoJSON list. Without one, Sites are proposed: 0 for as many as cover the traffic.
	APs   string
	Sites int

	GTFS, GPS, Associations []string
	// Vehicles are made up and added to the map's roads. With no other traffic, 0 means five for each access point.
	Vehicles int
	// Tablets is how many each vehicle has, and Seats how many passengers share each of those.
	Tablets, Seats int
	// Lines, if there are any, are all that is taken of the timetables. Each is a line's name or a route_id.
	Lines []string

	// Titles and Physics are laid out like a scenario's titles.csv and city.json.
	Titles, Physics string
	// MadeUpTitles is the size of the catalogue if there is no list of Titles.
	MadeUpTitles int
	// IdealLinks gives every contact the reference rates throughout, and every title one picture size. It is off since
	// it makes a city look several times better than it is: journal/likely-city.md. Turn it on to see what poor signals cost.
	IdealLinks bool

	// Date (2006-01-02) and Start (15:04) say when the run begins. The busiest is chosen for one that is empty.
	Date, Start string
	// DateOrder is "dmy" or "mdy", for files with dates such as 01/02/2027.
	DateOrder string
	// DecimalPoints says that 1.200 is 1.2, in a log that doesn't show it.
	DecimalPoints bool
	// UTCOffset, such as +01:00, is that of local time, for files whose times name their own.
	UTCOffset string
	// Places are names in a log's events that the list of access points lacks.
	Places []string

	HistoryS, WarmupS, ScoredS float64
	RangeM                     float64
	Seed                       uint64
}

// Default gives the likely city, however few its sites: the whole catalogue, and a street's links. It has an hour
// of history, and then a run of an hour whose second half is scored.
func Default() Config {
	return Config{MadeUpTitles: audience.ReferenceTitles, Tablets: 1, Seats: 1, HistoryS: 3600, WarmupS: 1800, ScoredS: 1800, RangeM: traffic.DefaultRangeM, Seed: 1}
}

func (c Config) validate() error {
	const mostSeconds = 31 * daySeconds
	recorded := len(c.GTFS)+len(c.GPS)+len(c.Associations) > 0
	switch {
	case c.Map == "" && !recorded:
		return errors.New("nothing to import: give a map, a timetable, GPS traces or an association log")
	case c.Map == "" && c.Vehicles > 0:
		return errors.New("made-up vehicles need a map to drive on")
	case c.APs == "" && len(c.Associations) > 0:
		return errors.New("an association log needs the list of access points that it names")
	case c.APs != "" && c.Sites != 0:
		return errors.New("sites are proposed only when there is no list of access points")
	case c.DateOrder != "" && c.DateOrder != dayFirst && c.DateOrder != monthFirst:
		return fmt.Errorf("the date order %q is neither dmy nor mdy", c.DateOrder)
	case c.Sites < 0 || c.Vehicles < 0 || c.Vehicles > 1_000_000:
		return errors.New("the numbers of sites and of vehicles must be from 0 to 1000000")
	case c.MadeUpTitles < 1 || c.MadeUpTitles > 1_000_000:
		return fmt.Errorf("a made-up catalogue has from 1 to 1000000 titles, not %d", c.MadeUpTitles)
	case c.Tablets < 1 || c.Tablets > mostAboard:
		return fmt.Errorf("a vehicle has from 1 to %d tablets, not %d", mostAboard, c.Tablets)
	case c.Seats < 1 || c.Seats > audience.MostSeats:
		return fmt.Errorf("a tablet serves from 1 to %d seats, not %d", audience.MostSeats, c.Seats)
	case len(c.Lines) > 0 && len(c.GTFS) == 0:
		return errors.New("lines are chosen from a timetable, and none is given")
	case !(c.RangeM >= 20 && c.RangeM <= 1000):
		return fmt.Errorf("a radio range of %v m is not between 20 and 1000", c.RangeM)
	case !(c.HistoryS > 0 && c.WarmupS >= 0 && c.ScoredS > 0 && c.HistoryS+c.WarmupS+c.ScoredS <= mostSeconds):
		return errors.New("history and scored time must be above 0 s, and with the warm-up come to at most 31 days")
	}
	return nil
}

// job is an import under way.
type job struct {
	Config
	notes
	city scenario.City
	// date and timeOfDay are nil where the busiest is to be chosen.
	date      *time.Time
	timeOfDay *float64
	// localOffset is UTCOffset in seconds, or nil.
	localOffset *int
	// localZones has what the files so far take for local time without it, in each quarter of an hour by UTC.
	localZones map[float64]fileZone

	plane   *geo.Plane // centred on the first file that has positions
	extent  scenario.Extent
	graph   *traffic.Graph // nil without a map
	mapArea geo.Area
	sites   []geo.Point
	aps     directory

	// firstTraffic is the first file of traffic with positions, and trafficArea is where they lie.
	firstTraffic string
	trafficArea  geo.Area

	// lines are all that the timetables have, chosen or not.
	lines map[gtfs.Heading]bool

	recordings   []*recording
	history, run period
}

// Import reads the files. The notes are worth showing even when it fails.
func Import(c Config) (*scenario.City, *scenario.Live, []Note, error) {
	j := &job{Config: c, lines: map[gtfs.Heading]bool{}}
	for _, step := range []func() error{
		c.validate, j.readStart, j.readPhysics, j.readMap, j.readAPs, j.readRecordings,
		j.cutPeriods, j.traceMissingMap, j.addTrafficAndSites,
	} {
		if err := step(); err != nil {
			return nil, nil, j.list, err
		}
	}
	live, err := j.addViewing()
	return &j.city, live, j.list, err
}

// ReadAPs reads a list of access points by itself, as Import does, into a city that has nothing else. Those
// that the list gives no disk or backhaul get the physics', and those in the registry their names there.
func ReadAPs(path string, physics scenario.Physics, registry Registry) (*scenario.City, []Note, error) {
	j := &job{Config: Default()}
	j.APs, j.city.Physics = path, physics
	err := j.readRegisteredAPs(registry, true)
	return &j.city, j.list, err
}

func (j *job) readPhysics() (err error) {
	j.city.Physics = scenario.Reference()
	if !j.IdealLinks {
		j.city.Physics = j.city.OnStreet().WithLadder()
	}
	if j.Physics != "" {
		j.city.Physics, err = j.city.Overlaid(j.Physics)
	}
	return err
}

func (j *job) point(p geo.Position) geo.Point {
	if j.plane == nil {
		j.plane = new(geo.PlaneAt(p.Lon, p.Lat))
	}
	return j.plane.Point(p.Lon, p.Lat)
}

func (j *job) readRecordings() error {
	for _, kind := range []struct {
		paths []string
		read  func(path string) ([]*recording, error)
	}{{j.GTFS, j.readTimetables}, {j.GPS, j.readTraces}, {j.Associations, j.readAssociations}} {
		for _, path := range kind.paths {
			recordings, err := kind.read(path)
			if err != nil {
				return err
			}
			for _, r := range recordings {
				if len(r.vehicles) == 0 {
					return fmt.Errorf("%s: no vehicle is left to import", r.file)
				}
			}
			j.recordings = append(j.recordings, recordings...)
		}
	}
	return j.checkLinesFound()
}

func (j *job) traceMissingMap() error {
	if j.Map != "" || j.run.moving.Count == 0 {
		return nil
	}
	j.city.Nodes, j.city.Roads = j.history.moving.With(j.run.moving).TraceRoads(*j.plane)
	j.tell("", "no map was given: %d roads are traced from the vehicles' paths", len(j.city.Roads))
	if err := scenario.CheckAxes(j.city.Nodes, j.city.APs); err != nil {
		return fmt.Errorf("%s, against the vehicles' paths: %w", j.APs, err)
	}
	return nil
}

func (j *job) addTrafficAndSites() error {
	if j.Vehicles == 0 && len(j.recordings) > 0 {
		return j.proposeSites(j.history.moving)
	}
	model, err := traffic.NewModel(j.graph, traffic.UsualPlaces, 1, draw.Seed(j.Seed))
	if err != nil {
		return fmt.Errorf("%s: %w", j.Map, err)
	}
	day := func(name string, vehicles int, p period) traffic.Fleet {
		return p.moving.With(model.Fleet(traffic.Day{Name: name, Vehicles: vehicles, Seconds: p.moving.Seconds, KnownRoutes: madeUpKnownRoutes}))
	}
	if err := j.proposeSites(day("history", cmp.Or(j.Vehicles, surveyVehicles), j.history)); err != nil {
		return err
	}
	count := cmp.Or(j.Vehicles, vehiclesPerAP*len(j.sites))
	j.history.moving, j.run.moving = day("history", count, j.history), day("live", count, j.run)
	j.tell("", "%d vehicles are made up on the map's roads", count)
	return nil
}

func (j *job) proposeSites(fleet traffic.Fleet) (err error) {
	if j.APs != "" {
		return nil
	}
	if j.Sites > 0 {
		j.sites, err = fleet.ExactSites(j.Sites, j.RangeM)
	} else if j.sites = fleet.Sites(mostProposedSites, j.RangeM); len(j.sites) == 0 {
		err = errors.New("no vehicle moves, so no site can be proposed")
	}
	if err != nil {
		return err
	}
	traffic.Install(&j.city, *j.plane, j.sites)
	j.tell("", "no list of access points was given: %d sites are proposed, busiest roads first", len(j.sites))
	return nil
}

func (j *job) addViewing() (*scenario.Live, error) {
	catalogue, err := j.catalogue()
	if err != nil {
		return nil, err
	}
	j.city.Titles = catalogue.Titles
	j.city.ScoreFromS, j.city.ScoreToS = j.WarmupS, j.WarmupS+j.ScoredS
	if j.RangeM != traffic.DefaultRangeM || j.city.RangeM != 0 {
		j.city.RangeM = j.RangeM
	}
	seed := draw.Seed(j.Seed)
	signals := traffic.NewSignals(len(j.city.APs), seed.For("sites"))
	watch := func(name string, p period) scenario.Period {
		driven := p.moving.Drive(j.sites, j.RangeM)
		p.moving.KeepPaths(driven, *j.plane)
		vehicles := slices.Concat(driven, p.logged)
		viewing := audience.Viewing{Seconds: p.moving.Seconds, ChunkS: j.city.ChunkS, Seats: j.Seats, Resumed: audience.StreetResumed}
		if !j.IdealLinks {
			for i, v := range vehicles {
				signals.Fade(v.Contacts, seed.For(name).For("signals").Item(i).Rand())
			}
		}
		return catalogue.Watch(withTablets(vehicles, j.Tablets), viewing, seed.For(name))
	}
	j.city.History = watch("history", j.history)
	live := &scenario.Live{Period: watch("live", j.run)}
	var unserved int
	for _, vehicle := range live.Vehicles {
		if len(vehicle.Contacts) == 0 {
			unserved++
		}
		if len(vehicle.Contacts) == 0 && vehicle.Aboard == "" {
			j.count("", "vehicles come within range of no access point in the run", vehicle.Name)
		}
	}
	if unserved == len(live.Vehicles) {
		return nil, fmt.Errorf("in the run, no vehicle comes within %v m of an access point", j.RangeM)
	}
	j.tell("", "viewing is made up: with %d to a vehicle, each passenger plays title after title until the drive ends", j.Tablets*j.Seats)
	assumed := scenario.Assumed(&j.city, live)
	for _, text := range assumed.Made {
		j.tell("", "assumed: %s", text)
	}
	for _, text := range assumed.Hopeful {
		j.tell("", "warning: %s", text)
	}
	return live, nil
}

// withTablets adds each vehicle's further tablets, which a scenario counts as vehicles of their own.
func withTablets(vehicles []traffic.Driven, each int) []traffic.Driven {
	mark := "#"
	for slices.ContainsFunc(vehicles, func(v traffic.Driven) bool { return strings.Contains(v.Name, mark) }) {
		mark += "#"
	}
	all := vehicles
	for _, v := range vehicles {
		v.Aboard = v.Name
		for n := 2; n <= each; n++ {
			v.Name = fmt.Sprint(v.Aboard, " ", mark, n)
			all = append(all, v)
		}
	}
	return all
}

func (j *job) catalogue() (audience.Catalogue, error) {
	if j.Titles == "" {
		taste := audience.DefaultTaste(len(j.sites))
		taste.Titles, taste.ForecastError = j.MadeUpTitles, audience.StreetForecastError
		j.tell("", "no list of titles was given: %d are made up", taste.Titles)
		return audience.NewCatalogue(taste, draw.Seed(j.Seed)), nil
	}
	titles, err := scenario.LoadTitles(j.Titles)
	if err != nil {
		return audience.Catalogue{}, err
	}
	catalogue, err := audience.CatalogueOf(titles)
	if err != nil {
		return catalogue, fmt.Errorf("%s: %w", j.Titles, err)
	}
	return catalogue, nil
}
