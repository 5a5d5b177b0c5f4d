// Package plan decides which chunks go where, by lanes and prices.
//
// First plans a city from nothing. Replan and Repair each give the best complete placement that
// fits beside the active one. All are pure: the same input gives the same placement, on any number
// of cores. They leave the placement's Number and Base to the caller.
package plan

import (
	"errors"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// ErrNoRoom says that a change which was asked for as a single switch does not fit beside the
// active placement.
var ErrNoRoom = errors.New("the disks have no room for a single switch")

// Fleet is the state that a new placement starts from.
type Fleet struct {
	// Active is the active placement, or nil before the first. Its shares, confirmed or not, are
	// taken to be in place: for an access point that lost copies, pass a Clone with its share
	// restricted or empty.
	Active *placement.Placement
	// Down marks the unreachable access points, and may be short or nil. They keep their shares,
	// unconfirmed. Every other access point is confirmed.
	Down []bool
	// Away marks those of them that are announced to come back, and may be short or nil. A new plan has shares for them.
	Away []bool
	// Awaited lists those of Down that have been announced to return. A repair replaces only their early chunks.
	Awaited []int32
	// Budget limits the bytes that each access point is asked to fetch: pass what its idle
	// backhaul moves in the time that you allow. Nil sets no limit. Free disk always limits it too.
	Budget []int64
	// Stuck marks the access points that have lately filled nothing that they were asked for, and
	// Behind those that are still filling their planned shares ahead. Each may be short or nil.
	Stuck, Behind []bool
	// Slow lists, in rising order, the access points that are to set the pace for nobody.
	Slow []int32
	// Idle gives the bytes a second that viewers leave of each backhaul. With it, a link of a chain
	// asks a slow access point only for what it can fetch while the others fetch theirs.
	Idle []int64
	// StepRates, if not nil, takes the place of Idle for steps.
	StepRates []int64
	// Lacking gives the bytes that access points say they have yet to fill for the end of the active chain or steps.
	// That is less than the shares show, by what they have filled ahead.
	Lacking map[int]int64
	// Missing has the chunks that the origin can't give. A repair asks for no further copy of them.
	Missing map[chunk.ID]bool
	// Former has the last shares of access points that are back with new disks. One that the plan has
	// left out is to fill the same lanes.
	Former map[int]*placement.Share
	// Progress is that of the last repair's Result.
	Progress Progress
	// limits, if not nil, bounds the bytes that a plan puts on each disk.
	limits []int64
	// forCrowds is Change.Announced.
	forCrowds bool
}

// Result is a proposed placement.
type Result struct {
	// Placement is nil when there is nothing worth doing.
	Placement *placement.Placement
	// Incoming gives the bytes that each access point must fetch. It is never too low, but can be
	// too high for one that has gaps or surplus copies, or comes back with a share on an older table.
	Incoming []int64
	// More says that the same call has more to do once Placement is active.
	More bool
	// Exempt lists the access points that a repair does not wait for.
	Exempt []int32
	// Progress is for the next repair's Fleet.
	Progress Progress

	// Links estimates how many placements the change needs, this one
	// included, and Bytes how much they fetch together.
	Links int
	Bytes int64
	// Deferred estimates the further bytes that this call left out for want of time.
	Deferred int64
	// Remaining splits Bytes by access point. It is nil for a repair, and for a plan from nothing.
	Remaining []int64
	// MissBefore and MissAfter are the expected placement miss shares, now and after the last link.
	// They are zero for a repair, for the later links of a chain, and for a change of levels unless Change.Judged is set.
	MissBefore, MissAfter float64
	// KeptCutOffs says that only levels have moved, so the plan is still for the traffic that the active one was made for.
	KeptCutOffs bool
	// Stepped says that the placement is a step, made to be filled in Change.StepSeconds. Links then counts only itself.
	Stepped bool
}

// Change says how Replan is to reach a new plan.
type Change struct {
	// SingleSwitch forbids a chain: the change is one placement, or ErrNoRoom.
	SingleSwitch bool
	// Back is an earlier placement to go back to, in place of planning anew.
	Back *placement.Placement
	// Seconds is the time that is left for the whole change, at the rates of Fleet.Idle. Zero sets no
	// limit, and none applies to going back.
	Seconds float64
	// StepSeconds is the time for the next placement, if the change goes out in steps. Zero sets no limit.
	StepSeconds float64
	// Continues asks for the next step of the active plan, without the titles that have come since.
	Continues bool
	// TitlesOnly says that the plan need not follow changes in traffic. In a large catalogue, on the disks that
	// the active plan was made for, it then keeps the cut-offs and moves only levels, which is far quicker.
	TitlesOnly bool
	// Judged asks for the miss shares even of a change of levels, where they take most of the time.
	Judged bool
	// Rest asks only for what an earlier change has deferred.
	Rest bool
	// Resized says that a disk is larger than the active plan was made for, or of another size than Back was.
	// The shares are then fitted to it, however little that gains.
	Resized bool
	// Announced says that the input has a crowd or a closure that the active plan was not made for. Such a plan goes out
	// whatever it gains, since the miss share takes airtime to be plenty.
	Announced bool
}

// Stage limits a repair to its more urgent parts. Each stage includes those before it.
type Stage int

// The stages of a repair.
const (
	// Settle replaces nothing. It marks unreachable access points, takes back those that have
	// returned, and drops the surplus copies that stood in for them.
	Settle Stage = iota
	// Approaches replaces a sixth of the lost early copies, the most valuable of them on the roads
	// that lead into the dark area.
	Approaches
	// Early brings all early chunks back to their targets.
	Early
	// Bulk brings all chunks back to their targets.
	Bulk
)
