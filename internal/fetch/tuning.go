package fetch

// The Full policy's constants, with times in seconds. journal/tablet-worth.md says how they were fitted.

// The road ahead.
const (
	// A plan waits up to guideWait for its guide, which takes two round trips, unless a chunk is
	// missing that is due within guideLead.
	guideWait = 0.2
	guideLead = 8
	// guessTrust is how far the guessed routes count, against the density of copies.
	guessTrust = 0.7
	// A copy is within reach if it is met this long before its deadline, plus a share of the time until then.
	reachMargin = 1.5
	reachDoubt  = 0.02
	// copyDoubt is the chance that a copy on the route is not got after all.
	copyDoubt = 0.1
	// A contact that lasts longer than this is planned again.
	replanEvery = 15.0
)

// Passengers leave a view at a steady rate, but for the share who only sample a title.
const (
	meanView    = 750.0
	samplers    = 0.25
	meanSampled = 120.0
)

// Supply and bids.
const (
	// A tablet counts on this much of an open link, and on less for each other tablet there.
	linkShare   = 0.6
	crowdWeight = 0.08
	// The doubt about a balance of needed and available chunks: a constant, and a multiple of its root.
	doubtFloor = 1.0
	doubtRoot  = 4.2
	// A relay must outweigh its chance of being needless, and of displacing a placed copy, at these costs.
	relayCost = 0.01
	missCost  = 0.04
	// A copy that is passed by must be relayed later, which is worth at least this much to avoid.
	takeFloor = 0.14
	// A chunk's urgency halves this long before its deadline, or before it would stall the player.
	soonSeconds  = 2.8
	stallSeconds = 8.0
	// lateWorth is the most that is bid for a chunk that is late already, if there is cellular.
	lateWorth = 0.06
	// That rises to 1 for a view that has stalled longer than is bearable, over this many seconds more.
	bearableStall = 60
	hardshipSpan  = 60
	// calmLateCost is the highest bid where cellular is not strained. Where it is, that rises to 1.
	calmLateCost = 0.7
	// Where cellular is this many times slower than its best, bids begin to fall with the time until
	// a chunk is played: by up to nearFirst, and by half of that at nearSeconds.
	nearFrom    = 5.0
	nearFirst   = 0.8
	nearSeconds = 60.0
	// openRelays are kept queued, so that the backhaul always has a choice.
	openRelays = 3.0
)

// Staging.
const (
	// It asks this many access points ahead, if reached within this time, for so many chunks each.
	stageHops   = 3.0
	stageWithin = 90.0
	stageWants  = 8.0
	// stageLikely is the least chance that the tablet will come.
	stageLikely = 0.3
	// A staged chunk bids this share of its worth, and has this chance of not being there.
	stageBid   = 0.6
	stageDoubt = 0.16
	// A view's first chunk is staged too if the contact has no more than this left.
	openingStay = 3
)

// Cellular.
const (
	// A chunk this near its deadline is left to cellular, if this much of the backhaul goes to high bids.
	leaveWithin = 4.0
	leaveBusy   = 0.5
	// Strain rises from 0 to 1 as slowness rises from strainFrom by strainSpan.
	strainFrom = 1.1
	strainSpan = 0.5
	// Above scarceStrain, cellular leaves a chunk to the radio until its last call. Above reserveStrain,
	// no backhaul fetches what cellular is on.
	scarceStrain  = 0.5
	reserveStrain = 0.5
	// longestCall is the most that a last call comes before its deadline, in chunks' playing times.
	longestCall = 0.55
	// cellularRoundTrip is taken off each sample, and one of less than shortestSample says too little.
	cellularRoundTrip = 0.06
	shortestSample    = 0.1
	// On joining, the tablet's own last rate has this weight beside what others have had there.
	ownRateWeight = 0.3
	// The fallback allows for a rate that is spreadMargin times the usual spread below the estimate. A
	// rate that the tablet has just measured itself needs only the part ownPad of that.
	spreadMargin = 1.5
	ownPad       = 0.3
	// A chunk is fetched early if that relieves this much, and it is due no sooner than earlyLead.
	reliefCost = 0.45
	earlyLead  = 20.0
	earlyMost  = 4.0
)

// Ladders.
const (
	leastTake      = 0.001
	fullBid        = 2.0
	beyondBid      = 1.0
	rungSupply     = 1.3
	rungRadio      = 1.0
	farSupply      = 0.4
	cellularShare  = 0.4
	stepWeight     = 1.3
	rungDoubt      = 0.25
	hedgeUp        = 0.02
	hedgeDown      = 0.02
	rescueLead     = 10.0
	stepDownLead   = 4.3
	rescueBid      = 0.42
	rungSoon       = 14.0
	cellularBid    = 0.27
	leastEarlyRate = 0.5
	fitPad         = 1.1
	callCushion    = 0.6
	longestLead    = 9.0
	cushion        = 2.0
	watchEvery     = 0.4
	bolaCushion    = 7.5
	bolaLow        = 1.0
	bolaFull       = 20.0
)
