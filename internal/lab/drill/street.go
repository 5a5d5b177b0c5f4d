package drill

import (
	"context"
	"errors"
	"strconv"
	"sync"

	"velmora.example/roadside.git/internal/sim/score"
	"velmora.example/roadside.git/internal/sim/tablets"
	"velmora.example/roadside.git/tablet"
)

// A Street runs a drill's vehicles outside its process, as package field does.
type Street interface {
	// SetUp is called before time 0, in every part of the drill. In the first, the first placement is active by then.
	SetUp(context.Context, *Drill) error
	// Drive calls Ride for each of this part's vehicles, and returns at the end of the scored window.
	Drive(context.Context) error
	// Close is called when all processes have ended. It completes the records.
	Close() error
}

// A Playback is a view as its passenger has it.
type Playback interface {
	Play(ctx context.Context, index int32) ([]byte, tablet.Handover, error)
	Close()
}

// An Opener begins a view on one vehicle's tablet.
type Opener func(context.Context, tablet.Start) (Playback, error)

// Ride plays a vehicle's views, those of its seats at once, and returns at the end of the scored window.
func (d *Drill) Ride(ctx context.Context, vehicle int32, open Opener) {
	bySeat := map[int32][]int32{}
	for _, view := range d.views[vehicle] {
		seat := d.options.Live.Views[view].Seat
		bySeat[seat] = append(bySeat[seat], view)
	}
	var seats sync.WaitGroup
	for _, views := range bySeat {
		seats.Go(func() {
			for _, view := range views {
				d.watch(ctx, open, view, d.players.Player(view))
			}
		})
	}
	seats.Wait()
	d.SleepUntil(ctx, d.options.City.ScoreToS)
}

// StreetRecord names the trace that a Street writes for a part of the drill.
func StreetRecord(part int) string { return "street" + strconv.Itoa(part) }

// Part gives which of the drill's machines this is.
func (d *Drill) Part() int { return d.options.Machines.This }

// KindOf gives the kind of row that a tablet's transfer makes.
func KindOf(source tablet.Source) score.Kind { return kinds[source] }

// checkStreet refuses what only a drill's own processes can do.
func (o *Options) checkStreet() error {
	if o.Street != nil && (o.Faults || o.Seekers > 0 || o.Policy != "" && o.Policy != tablets.Full) {
		return errors.New("an unscaled drill has only the shipped tablet, and no random faults or seekers")
	}
	if o.Live.HasSeats() && (o.Street != nil || o.Browsers > 0) {
		return errors.New("an unscaled drill, or one with browsers, has one seat in each vehicle: use a plain drill, or roadside sim")
	}
	return nil
}
