package audience

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"velmora.example/roadside.git/internal/base/draw"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/scenario/traffic"
)

// DefaultResumed is the usual share of views that begin in mid-title.
const DefaultResumed = 0.2

// MostSeats is more than a tram has.
const MostSeats = 100

const (
	sampleShare  = 0.07 // of views: given up within the first sampleChunks
	sampleChunks = 15
	stayShare    = 0.35 // of a title: the mean stay of the other views
	pauseShare   = 0.02 // of a title: the mean pause before a view
)

// Viewing describes one period of viewing.
type Viewing struct {
	Seconds, ChunkS float64
	// Seats is how many passengers watch at once in each vehicle. 0 means 1.
	Seats int
	// Resumed is the share of views that begin in mid-title.
	Resumed float64
	// StayS is the mean time for which a passenger watches, or 0 for a third of the title.
	StayS float64
	// From ShiftAt on, the share Shifted of views follow an unrelated order of popularity.
	Shifted, ShiftAt float64
	// The share Surprise of views go to a few titles of the long tail.
	Surprise float64
	// If Release is set, views from ReleaseAt on are of new titles, and not of retiring ones.
	Release   bool
	ReleaseAt float64
}

// Watch gives a period in which the passenger at each seat watches title after title during each ride.
func (c Catalogue) Watch(vehicles []traffic.Driven, viewing Viewing, seed draw.Seed) (period scenario.Period) {
	reordered := slices.Clone(c.popularity)
	seed.For("shift").Rand().Shuffle(len(reordered), func(i, j int) { reordered[i], reordered[j] = reordered[j], reordered[i] })
	w := watcher{Viewing: viewing, titles: c.Titles, usual: c.choices(c.popularity), shifted: c.choices(reordered)}
	if c.earlier != nil {
		w.usual.before = c.choices(c.earlier).before
	}
	if viewing.Surprise > 0 {
		w.surprises = c.choices(c.surprises())
	}
	for v, vehicle := range vehicles {
		period.Vehicles = append(period.Vehicles, vehicle.Vehicle)
		r := seed.For("views").Item(v).Rand()
		for seat := range max(viewing.Seats, 1) {
			for _, ride := range vehicle.Rides {
				period.Views = w.appendRide(period.Views, r, ride, int32(v), int32(seat))
			}
		}
	}
	scenario.SortViews(period.Views)
	return period
}

type watcher struct {
	Viewing
	titles                    []scenario.Title
	usual, shifted, surprises choices
}

// appendRide draws one seat's views.
func (w watcher) appendRide(views []scenario.View, r *rand.Rand, ride traffic.Ride, vehicle, seat int32) []scenario.View {
	for view := w.next(r, max(ride.From, 0)); view.Start < min(w.Seconds, ride.To-w.ChunkS); {
		view.Name, view.Vehicle, view.Seat = fmt.Sprint("w", len(views)), vehicle, seat
		if ride.To < w.Seconds { // the passenger gets off
			view.Chunks = min(view.Chunks, int32((ride.To-view.Start)/w.ChunkS))
		}
		views = append(views, view)
		view = w.next(r, view.Start+float64(view.Chunks)*w.ChunkS)
	}
	return views
}

// next draws the view of a passenger who is free from the given time.
func (w watcher) next(r *rand.Rand, free float64) scenario.View {
	typical := float64(w.titles[r.IntN(len(w.titles))].Chunks) * w.ChunkS
	view := scenario.View{Start: math.Ceil(10*(free+0.1+r.ExpFloat64()*pauseShare*typical)) / 10}
	from := w.usual
	if r.Float64() < w.Shifted && view.Start >= w.ShiftAt {
		from = w.shifted
	}
	if w.Surprise > 0 && r.Float64() < w.Surprise {
		from = w.surprises
	}
	urn := from.before
	if w.Release && view.Start >= w.ReleaseAt {
		urn = from.after
	}
	view.Title = int32(urn.Draw(r))
	length := w.titles[view.Title].Chunks
	if r.Float64() < w.Resumed && length > 1 {
		view.First = 1 + r.Int32N(length-1)
	}
	stay := r.ExpFloat64() * stayShare * float64(length)
	if w.StayS > 0 {
		stay *= w.StayS / w.ChunkS / (stayShare * float64(length))
	}
	if r.Float64() < sampleShare {
		stay = r.Float64() * sampleChunks
	}
	view.Chunks = min(1+int32(stay), length-view.First)
	return view
}
