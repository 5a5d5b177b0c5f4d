package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/neighbour"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/plan/journey"
	"velmora.example/roadside.git/internal/scenario"
)

// Shares of a disk.
const (
	// DefaultReserve is what the target copies leave over: enough to repair a 6% cut, with KeptFree beside it.
	DefaultReserve = 0.09
	// KeptFree is the smallest useful reserve.
	KeptFree = 0.03
	// SingleSwitchReserve lets a release of a fifth of the catalogue go out as one placement.
	SingleSwitchReserve = 0.25

	// Extra copies fill the reserve until only leastFree of the disk is left, or room for
	// leastFreeChunks if that is more. That part is for rollouts, urgent repair, relay and staging.
	leastFree, leastFreeChunks = 0.02, 32
	// Short titles have more early copies to repair, so more stays free: this times their share of all chunks.
	freeForEarly = 0.7
)

// EarlyChunks is how many of a track's first chunks count as early.
const EarlyChunks = 15

// Input is all that the planner knows. Only APs and Tracks are needed. The planner changes none of it.
type Input struct {
	// APs is indexed by access point.
	APs []AP
	// Tracks lists what is to be placed, in any order. A track that is left out is withdrawn.
	Tracks []Track
	// Successors, if not nil, finds the tracks that republish those which a table has and Tracks lacks.
	Successors func(*placement.Table) []Successor
	// Proceed, if not nil, is called between the pieces of long work, from any goroutine. It may wait. Once it fails for good, a plan ends with its error.
	Proceed func() error

	// Vehicles holds measured contacts. Only the Contacts of each are used, and a vehicle may be
	// split into several.
	Vehicles []scenario.Vehicle
	// Views is a sample of measured views. It says where views start and how long they last.
	Views []View
	// Stock, if not nil, is the list that the tablets' stocks follow.
	Stock *stock.List
	// Nodes and Roads give journeys past the access points that have few measured contacts.
	Nodes []scenario.Node
	Roads []scenario.Road

	// StartupS and JoinS are as in a scenario's city.json.
	StartupS, JoinS float64
	// RadioRate is what an access point sends to all its tablets, in bytes a second, or zero if unknown.
	RadioRate float64
	// RungUse, if not nil, gives the share of viewing on each rung of a ladder, in place of the planner's own
	// estimate. Its last entry also stands for the rungs below. A ladder's tracks must then be in order.
	RungUse []float64
	// SharedLanes puts all rungs in the same lanes, as in the tables that the first releases stored. It is off,
	// since a rung's copies are then not on the roads that play it. Only tests turn it on, to make such a table.
	// See journal/layout.md.
	SharedLanes bool
	// AnyCatalogue lets a change of titles keep the cut-offs however small the catalogue is, and so go out in steps. It is off
	// since thin lanes then cost up to 0.6 points of miss (journal/levels-only.md). Turn it on to put steps through faults in a small town.
	AnyCatalogue bool
	// Reserve is the share of each disk that the target copies leave over. Zero means DefaultReserve.
	// Up to that size, a plan puts extra copies in most of it. A larger one is kept wholly free.
	Reserve float64
}

// AP is what the planner knows of an access point.
type AP struct {
	// Disk is its whole quota in bytes. A retired access point has none.
	Disk int64
	// Backhaul is in bytes a second, or zero if unknown.
	Backhaul float64
	// Link says whether neighbours can have its copies.
	Link neighbour.Link
	// Radio is what its radio has really carried while busy, in bytes a second. Zero means Input.RadioRate.
	Radio float64
	// Crowd is how many tablets a tablet finds in range, on average.
	Crowd float64
	// ExpectsCrowd says that this is an announced one.
	ExpectsCrowd bool
	// Lon and Lat are both zero if unknown.
	Lon, Lat float64
}

// Track is a track to place, with its popularity.
type Track struct {
	chunk.Track
	// Title is the same for all tracks of a title version, and for no others.
	Title uint64
	// Full names the largest track of its ladder, if it is a smaller one. That track's Forecast and
	// Views are then those of the whole ladder, and its own are ignored.
	Full chunk.TrackID
	// Forecast is the expected number of views that play this track, in any unit.
	Forecast float64
	// Views counts the measured views that played it.
	Views float64
	// New says that the track was not on offer while views were measured.
	New bool
	// Recent says that it was among the newest then.
	Recent bool
}

// View is a measured view, in seconds of playing time.
type View struct {
	// From is where in the title it began, Played how long it went on, and Length the title's.
	From, Played, Length float32
	// Stock is how many bytes of the list its tablet had.
	Stock float32 `cbor:",omitempty"`
}

// CityTrack gives the full rendition of a scenario's title.
func CityTrack(city *scenario.City, title int32) chunk.Track { return *CityLadder(city, title)[0] }

// CityLadder gives the renditions of a scenario's title. Tracks are numbered from 1, title by title.
func CityLadder(city *scenario.City, title int32) (ladder []*chunk.Track) {
	for rung := range city.Rungs() {
		id := chunk.TrackID(int(title)*city.Rungs() + rung + 1)
		ladder = append(ladder, &chunk.Track{ID: id, Count: city.Titles[title].Chunks, Bytes: city.RungBytes(rung), Seconds: city.ChunkS, LastResort: city.IsLastResort(rung)})
	}
	return ladder
}

// CityViews gives the views of a scenario's history.
func CityViews(city *scenario.City) (views []View) {
	seconds := float32(city.ChunkS)
	isShared := city.History.HasSeats()
	for i, v := range city.History.Views {
		views = append(views, View{From: float32(v.First) * seconds, Played: float32(v.Chunks) * seconds, Length: float32(city.Titles[v.Title].Chunks) * seconds})
		if city.HistoryStocked {
			views[i].Stock = float32(StockRoom(&city.Physics, i, isShared))
		}
	}
	return views
}

// FromCity gives the input for a scenario, with its catalogue before or after the release.
// Each track's Title is the title's index.
func FromCity(city *scenario.City, released bool) *Input {
	in := &Input{
		Vehicles: city.History.Vehicles, Views: CityViews(city), Nodes: city.Nodes, Roads: city.Roads,
		StartupS: city.StartupS, JoinS: city.JoinS, RadioRate: scenario.BytesPerSecond(city.RadioAPMbps),
	}
	crowds, radios := journey.CrowdsOf(city), RadiosOf(city)
	for i, ap := range city.APs {
		in.APs = append(in.APs, AP{
			Disk:     int64(ap.StorageGB * 1e9),
			Backhaul: scenario.BytesPerSecond(ap.BackhaulMbps),
			Link:     CityLink(&city.APs[i]),
			Radio:    radios[i],
			Crowd:    crowds[i].Size(),
			Lon:      ap.Lon, Lat: ap.Lat,
		})
	}
	in.Announce(city.Announcements)
	views := make([]float64, len(city.Titles))
	for _, v := range city.History.Views {
		views[v.Title]++
	}
	absent := scenario.StatusNew
	if released {
		absent = scenario.StatusRetiring
	}
	for i, t := range city.Titles {
		if t.Status == absent {
			continue
		}
		var full chunk.TrackID
		for _, track := range CityLadder(city, int32(i)) {
			in.Tracks = append(in.Tracks, Track{
				Track: *track, Title: uint64(i), Full: full, Forecast: t.Forecast, Views: views[i], New: t.Status == scenario.StatusNew,
				Recent: t.Recent,
			})
			full = cmp.Or(full, track.ID)
		}
	}
	return in
}

// CityLink gives what a scenario's access point would measure of its link.
func CityLink(ap *scenario.AP) neighbour.Link {
	link := neighbour.Link{Uplink: float32(scenario.Payload * min(ap.Uplink(), scenario.BytesPerSecond(ap.BackhaulMbps))), Reach: neighbour.Dialled}
	if ap.Unreachable {
		link.Reach = neighbour.CallsBack
	}
	return link
}

// RadiosOf gives what each radio carried in a city's history, or zero where nothing was measured.
func RadiosOf(city *scenario.City) []float64 {
	signals, seconds := make([]float64, len(city.APs)), make([]float64, len(city.APs))
	for _, v := range city.History.Vehicles {
		for _, c := range v.Contacts {
			signals[c.AP] += c.Signal() * float64(c.Leave-c.Enter)
			seconds[c.AP] += float64(c.Leave - c.Enter)
		}
	}
	full := scenario.BytesPerSecond(city.RadioAPMbps) * city.MeanProfile()
	for ap := range signals {
		signals[ap] *= full / max(seconds[ap], 1e-9)
	}
	return signals
}

func (in *Input) proceed() error {
	if in.Proceed == nil {
		return nil
	}
	return in.Proceed()
}

// rest is proceed for work that can wait, but not end.
func (in *Input) rest() { _ = in.proceed() }

func (in *Input) reserve() float64 { return cmp.Or(in.Reserve, DefaultReserve) }

// Capacities gives the bytes that a plan may place on each access point, extra copies included.
func (in *Input) Capacities() []int64 {
	var largest, early, chunks int64
	for i := range in.Tracks {
		t := &in.Tracks[i]
		largest, early, chunks = max(largest, t.Bytes), early+int64(min(t.Count, EarlyChunks)), chunks+int64(t.Count)
	}
	least := max(leastFree, freeForEarly*float64(early)/float64(max(chunks, 1)))
	capacities := make([]int64, len(in.APs))
	for i, ap := range in.APs {
		free := in.reserve() * float64(ap.Disk)
		if in.reserve() <= DefaultReserve {
			free = min(free, max(least*float64(ap.Disk), float64(leastFreeChunks*largest)))
		}
		capacities[i] = ap.Disk - int64(math.Ceil(free))
	}
	return capacities
}

func usable(x float64) bool { return x >= 0 && !math.IsInf(x, 1) }

// Check reports the first thing that makes the input unfit to plan from.
func (in *Input) Check() error {
	if !usable(in.Reserve) || in.Reserve >= 1 {
		return fmt.Errorf("the reserve must be a share of the disk below 1, not %v", in.Reserve)
	}
	for i, ap := range in.APs {
		if ap.Disk < 0 || !usable(ap.Backhaul) || !usable(ap.Radio) || !usable(ap.Crowd) {
			return fmt.Errorf("access point %d has a negative disk, rate or crowd", i)
		}
	}
	seen := make(map[chunk.TrackID]bool, len(in.Tracks))
	for i := range in.Tracks {
		t := &in.Tracks[i]
		if seen[t.ID] {
			return fmt.Errorf("track %d is listed twice", t.ID)
		}
		if err := t.check(); err != nil {
			return fmt.Errorf("track %d: %w", t.ID, err)
		}
		seen[t.ID] = true
	}
	for _, r := range in.Roads {
		if min(r.From, r.To) < 0 || int(max(r.From, r.To)) >= len(in.Nodes) {
			return errors.New("a road ends at an unknown junction")
		}
	}
	return nil
}

func (t *Track) check() error {
	switch n := int(t.Count); {
	case n < 0 || t.Bytes < 0 || !usable(t.Seconds):
		return errors.New("has a negative length or size")
	case len(t.Sizes) != 0 && len(t.Sizes) != n || len(t.Starts) != 0 && len(t.Starts) != n:
		return errors.New("lists sizes or starts for only some of its chunks")
	case !usable(t.Forecast) || !usable(t.Views):
		return errors.New("has a popularity that is negative or no number")
	}
	return nil
}
