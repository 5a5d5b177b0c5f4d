package plan

// A radio serves all who pass while their bitrates sum to no more than easyRadio times its rate. Beyond, it serves fewer
// in proportion. Less spends disk on second copies, and more leaves a chunk's only copy where there is no airtime for it.
const easyRadio = 0.7

// A view that bids too little for one full radio mostly does so for the next, and a second copy there adds no airtime.
// radiosAlike is how far that holds. More costs a rush picture, and less spends crowded disks on second copies. See journal/full-radios-alike.md.
const radiosAlike = 0.5

// missCosts say what a miss costs. journal/planner.md, journal/ladder.md and journal/picture.md say how they were fitted.
type missCosts struct {
	// leastServed is the share that the fullest radio is taken to serve.
	leastServed float64
	// A miss that idle backhaul will make up for weighs relayedWeight of one that it won't. The two are
	// equally likely where a tablet's share of the backhauls is enoughRelay of its bitrate.
	relayedWeight, enoughRelay float64
}

// With ladders nearly all that passengers lose is on busy roads, so the idle ones count for less.
var (
	oneRungCosts = missCosts{leastServed: 0.4, relayedWeight: 0.2, enoughRelay: 0.7}
	ladderCosts  = missCosts{leastServed: 0.12, relayedWeight: 0.1, enoughRelay: 1.1}
)

// Which rungs are played where. journal/jam-placement.md says how these were fitted.
const (
	// A tablet keeps up radioReach times its share of a radio, since it loads up before a crowd. It keeps
	// up relayReach times its share of a backhaul, since most chunks are placed. Less of either puts small
	// rungs on roads that are only busy, in the place of full ones that would be played.
	radioReach = 2.2
	relayReach = 8.0
	// Each halving of the supply beyond that takes rungSlope rungs, and viewers stray rungSpread rungs from there.
	rungSlope  = 1.7
	rungSpread = 0.75
	// floorUse is how much the lowest rung counts on such roads besides, as the floor under every view.
	floorUse = 0.2
	// A miss of the lowest rung weighs busyFloor on any busy road, since a jam may come where none has been seen.
	// More takes room from full copies.
	busyFloor = 0.2
	// Below jamRelay of its bitrate, a tablet's share of the backhauls makes a miss of a small rung dearer in
	// proportion, up to mostJamWeight times.
	jamRelay      = 0.2
	mostJamWeight = 4.0
	// A city whose traffic is not yet measured is planned for unmeasuredCrowd, at which the full rung just fits. If it is
	// quiet after all, its backhauls make up for the room that the floor takes. More has it play rung 1.
	unmeasuredCrowd = 25.0
)
