package gtfs

import "slices"

// DropStops takes the calls at stops whose positions are wild out of every trip. So it does with a
// call that no vehicle could reach in time, when it could well go without it.
func (f *Feed) DropStops(wild []bool, note Noter) {
	f.Trips = slices.DeleteFunc(f.Trips, func(trip *Trip) bool {
		listed := len(trip.Calls)
		trip.Calls = slices.DeleteFunc(trip.Calls, func(call Call) bool { return wild[call.Stop] })
		trimUntimedEnds(trip)
		f.dropCallsOutOfReach(trip, note)
		trimUntimedEnds(trip)
		if len(trip.Calls) < listed && !trip.takesTime() {
			note("trips dropped: too few of their stops are left", trip.ID)
			return true
		}
		return false
	})
}

// Vouch clears the mark of each stray stop that some trip reaches in time from a stop that is not one: the far end of a long line.
func (f *Feed) Vouch(stray []bool) {
	for _, trip := range f.Trips {
		timed := slices.DeleteFunc(slices.Clone(trip.Calls), func(call Call) bool { return call.Arrive == Untimed })
		link := func(from, to Call) {
			if stray[from.Stop] != stray[to.Stop] && f.reaches(trip, from, to) {
				stray[from.Stop], stray[to.Stop] = false, false
			}
		}
		for i := 1; i < len(timed); i++ {
			link(timed[i-1], timed[i])
		}
		for i := len(timed) - 1; i > 0; i-- {
			link(timed[i-1], timed[i])
		}
	}
}

func (f *Feed) reaches(trip *Trip, from, to Call) bool {
	const (
		roundingS        = 60 // Many timetables give whole minutes.
		busKmh, trainKmh = 150, 400
	)
	kmh := float64(trainKmh)
	if trip.OnRoads {
		kmh = busKmh
	}
	return f.Stops[from.Stop].Distance(f.Stops[to.Stop].Position) <= kmh/3.6*(to.Arrive-from.Leave+roundingS)
}

func (f *Feed) dropCallsOutOfReach(trip *Trip, note Noter) {
	calls := slices.Clone(trip.Calls)
	widenUntimed(calls)
	reaches := func(from, to int) bool { return f.reaches(trip, calls[from], calls[to]) }
	const fewestToTell = 3
	if len(calls) < fewestToTell {
		return
	}
	var kept []Call
	for i, call := range trip.Calls {
		var stray bool
		switch last := len(calls) - 1; i {
		case 0:
			stray = !reaches(0, 1) && reaches(1, 2)
		case last:
			stray = !reaches(last-1, last) && reaches(last-2, last-1)
		default:
			stray = !reaches(i-1, i) && !reaches(i, i+1) && reaches(i-1, i+1)
		}
		if stray {
			note("calls dropped: the stop is too far from those before and after it to be reached in time", f.Stops[call.Stop].ID)
		} else {
			kept = append(kept, call)
		}
	}
	trip.Calls = kept
}

// widenUntimed gives each call without times the earliest leaving and the latest arrival that the others allow.
func widenUntimed(calls []Call) {
	for i := range calls {
		if calls[i].Leave == Untimed {
			calls[i].Leave = calls[i-1].Leave
		}
	}
	for i := range slices.Backward(calls) {
		if calls[i].Arrive == Untimed {
			calls[i].Arrive = calls[i+1].Arrive
		}
	}
}
