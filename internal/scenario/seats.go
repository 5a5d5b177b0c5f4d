package scenario

import (
	"math"
	"slices"
)

// Seats gives the number of each vehicle's seats. One without a view has none.
func (p *Period) Seats() []int32 {
	seats := make([]int32, len(p.Vehicles))
	for _, v := range p.Views {
		seats[v.Vehicle] = max(seats[v.Vehicle], v.Seat+1)
	}
	return seats
}

// HasSeats reports whether any vehicle has several.
func (p *Period) HasSeats() bool {
	return slices.ContainsFunc(p.Views, func(v View) bool { return v.Seat > 0 })
}

// A place is one seat of one vehicle.
type place struct{ vehicle, seat int32 }

// Cuts gives, for each view, the start of the next at its seat, which ends it. It is +Inf for a seat's last.
func (p *Period) Cuts() []float64 {
	cuts, latest := make([]float64, len(p.Views)), map[place]int{}
	for i, v := range p.Views {
		at := place{v.Vehicle, v.Seat}
		if before, ok := latest[at]; ok {
			cuts[before] = v.Start
		}
		cuts[i], latest[at] = math.Inf(1), i
	}
	return cuts
}

// numberSeats numbers each vehicle's seats in the order of their first views, so that the order of a file's rows doesn't count.
func (p *Period) numberSeats() {
	numbers, taken := map[place]int32{}, make([]int32, len(p.Vehicles))
	for i := range p.Views {
		v := &p.Views[i]
		at := place{v.Vehicle, v.Seat}
		if _, ok := numbers[at]; !ok {
			numbers[at] = taken[v.Vehicle]
			taken[v.Vehicle]++
		}
		v.Seat = numbers[at]
	}
}
