package fetch

// The Full policy's constants. They were fitted on generated cities; journal/tablet-worth.md says how.
const (
	// A known route is followed this many access points ahead. An unknown one is guessed several
	// times, over a shorter way.
	knownHops   = 96
	guessedHops = 24
	guesses     = 6
	// A copy counts as within reach if it is met this long before its deadline: seconds, plus a
	// share of the time until then.
	reachMargin = 1.5
	reachDoubt  = 0.02
	// The chance that a copy on the route is not got after all.
	copyDoubt = 0.03
	// How far the guessed routes are trusted over the density of copies.
	guessTrust = 0.8

	// Passengers leave a view at a steady rate, and many more in its first minutes.
	meanView    = 1100
	samplers    = 0.25
	meanSampled = 120

	// A tablet can count on this much of an idle backhaul, and on less for each other tablet there.
	backhaulShare = 0.8
	crowdWeight   = 0.1
	radioShare    = 0.8
	// The doubt about a balance of needed and available chunks: a constant, and a multiple of its root.
	doubtFloor = 1.0
	doubtRoot  = 2.0
	// A relay that turns out to be needless costs this much, in late chunks. So does a needless take.
	relayCost = 0.02
	// A copy that is passed by must be relayed later, which is worth at least this much to avoid.
	takeFloor = 0.1

	// Staging asks this many access points ahead, within this many seconds, for so many chunks each.
	stageHops   = 3
	stageWithin = 60
	stageWants  = 8
	// Staging leaves alone the chunks that can be relayed first, this share of what might be.
	stageSkip = 1.0
	// The chance that the tablet will come, below which nothing is staged.
	stageLikely = 0.5
	// A staged chunk's bid, as a share of its worth.
	stageBid = 0.7
	// The chance that a staged chunk will not be there.
	stageDoubt = 0.2

	takenWeight    = 1.0
	soonSeconds    = 2
	lateWorth      = 0.2
	hedgeMargin    = 1
	hedgeLate      = 0
	calmLateCost   = 0.7
	stallSeconds   = 8
	reliefCost     = 0.15
	earlyLead      = 20
	earlyMost      = 4
	strainSpan     = 0.5
	hearWeight     = 0.5
	startSafety    = 1
	leaveWithin    = 4
	leaveBusy      = 0.5
	lookaheadRelay = 12
	missCost       = 0.15
	leaveLevel     = 2
	scarceStrain   = 0.5
	lagDiscount    = 0
	replanEvery    = 15
	openRelays     = 3
)
