package plan

// What a miss costs. journal/planner.md and journal/ladder.md say how these were fitted.
const (
	// A radio serves all who pass while their bitrates sum to no more than easyRadio times its rate.
	// Beyond, it serves fewer in proportion, down to leastServed. Less of either spends disk on second
	// copies, and more leaves a chunk's only copy where there is no airtime for it.
	easyRadio   = 0.7
	leastServed = 0.4
	// A miss that idle backhaul will make up for weighs relayedWeight of one that it won't. The two are
	// equally likely where a tablet's share of the backhauls is enoughRelay of its bitrate.
	relayedWeight = 0.2
	enoughRelay   = 0.7
)

// Which rungs are played where.
const (
	// A tablet keeps up radioReach times its share of a radio, since it loads up before a crowd. It keeps
	// up relayReach times its share of a backhaul, since most chunks are placed, and cellularReach of
	// the full bitrate more.
	radioReach    = 2.2
	relayReach    = 3.1
	cellularReach = 0.35
	// rungSpread is how many rungs viewers stray from the one that fits.
	rungSpread = 0.75
	// Titles after the first tailFrom of all plays are the long tail. The others' smaller renditions
	// lose headCut of their worth.
	tailFrom = 0.85
	headCut  = 0.85
	// rungValue is what a play is worth beside one a rung higher: about the backhaul that its copy saves.
	rungValue = 0.45
)
