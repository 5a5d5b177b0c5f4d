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
	// A copy that is worth less than leastTake is left, since it is unlikely to be both needed and watched.
	leastTake = 0.001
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
	// A staged chunk must be due stageMargin after the tablet should be there, plus stageSlack of the time
	// until then, so that it can still be relayed if the staging fails.
	stageMargin = 30.0
	stageSlack  = 0.5
	// stageLikely is the least chance that the tablet will come.
	stageLikely = 0.5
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
	// areaWeight is each access point's part in the rate around here: less is steadier, and later.
	areaWeight = 0.15
	// The fallback allows for a rate that is spreadMargin times the usual spread below the estimate. A
	// rate that the tablet has just measured itself needs only the part ownPad of that.
	spreadMargin = 1.5
	ownPad       = 0.3
	// A chunk is fetched early if that relieves this much, and it is due no sooner than earlyLead.
	reliefCost = 0.45
	earlyLead  = 20.0
	earlyMost  = 4.0
)

// Choosing rungs. journal/ladder.md says how these were fitted.
const (
	// fullBid is the picture that a chunk of the largest rung costs at a bid of 1. Less keeps more
	// viewers on high rungs, and leans harder on cellular.
	fullBid = 2.4
	// beyondBid is what a shortage that no bid can cure costs on top, in bids. Without it a view would
	// never take the last step down.
	beyondBid = 2.0
	// A plan counts on rungSupply times the supply that its bids count on, since those err on the safe
	// side, and on rungRadio times that of the radios. That grows by up to farSupply for a block that
	// may never be watched.
	rungSupply = 1.15
	rungRadio  = 1.0
	farSupply  = 0.4
	// It counts on cellularShare of what cellular could bring. More saves picture until a district is full.
	cellularShare = 0.5
	// poorSpreads is how many of its usual spreads a poor pass is below a place's mean rate.
	poorSpreads = 4.0
	// ladderView stands for meanView. It is shorter, since a chunk far ahead may also be planned anew in another rung.
	ladderView = 520.0
	// rungDoubt is the part of a bid's doubt that a choice of rung has.
	rungDoubt = 0.25
	// stepWeight is over 1, since most steps are taken back later.
	stepWeight = 2.4
	// A copy in a rung above or below the plan's is worth this much: enough for idle airtime only.
	hedgeUp   = 0.02
	hedgeDown = 0.02
)

// Keeping a view with a ladder from stalling.
const (
	// A chunk that is missing rescueLead before it is due is asked for at once. From stepDownLead on it
	// may come in a lower rung. Sooner gives picture away that the next access point would have brought.
	rescueLead   = 10.0
	stepDownLead = 4.3
	// rescueBid is what such a chunk of the largest rung is worth. Its urgency halves rungSoon ahead.
	rescueBid = 0.42
	rungSoon  = 22.0
	// Cellular starts cushion sooner than it must, but no more than longestLead and that before a chunk
	// is due. Its last call comes callCushion sooner. Both leave time to find the link slow.
	cushion     = 2.0
	longestLead = 9.0
	callCushion = 0.6
	// A rung fits on cellular if it would be in time at fitPad times its likely time. A view's first
	// chunk must fit at startPad times its padded time.
	fitPad   = 1.1
	startPad = 2.0
	// A chunk that is whole only below its plan comes over cellular from mendLead before it is handed over.
	// Sooner pays for what the next access point would have brought.
	mendLead = 5.0
	// watchEvery is how often a cellular get is checked. Less would measure mostly its round trip.
	watchEvery = 0.4
	// A chunk comes over cellular ahead of time if relaying it is worth more than cellularBid, and the
	// link has leastEarlyRate of the full bitrate here, and leastAreaRate around here. That falls as a
	// district fills, and so this stops while starts and fallbacks still have room.
	leastAreaRate  = 0.9
	cellularBid    = 0.5
	leastEarlyRate = 0.3
)

// With no access point. journal/players.md says how these were chosen.
const (
	// A view is alone after this long out of range. Sooner pays for cellular between two access points.
	// With one rung the cushion costs the full picture's bytes, so that waits out the crossing of a power cut.
	aloneAfter        = 30.0
	aloneAfterOneRung = 300.0
	// It then reads aloneLeast ahead, and a second more with each second, up to a stock player's minute.
	aloneLeast = 12.0
	aloneMost  = 60.0
	// A rung's load is the share of the link that it needs. The gap between these two keeps the rung steady.
	stepUpLoad = 0.85
	stayLoad   = 0.95
	// Each spendOver of cushion beyond keptCushion allows a load of 1 more, up to mostLoad, at which a
	// chunk still comes within a player's time limit.
	keptCushion = 12.0
	spendOver   = 20.0
	mostLoad    = 1.75
	// A get that is too slow is given up only rideOutLead before it is due: time for the lowest rung on a poor link.
	rideOutLead = 6.0
)

// The peers' BOLA, fitted like ours. It takes the lowest rung up to a buffer of bolaLow and the highest
// from bolaFull, and starts cellular bolaCushion sooner than it must. Near either end of a view, bolaFull
// falls to bolaEdge of the time to that end, but not below the part bolaLeast.
const (
	bolaLow     = 60.0
	bolaFull    = 260.0
	bolaEdge    = 0.7
	bolaLeast   = 0.1
	bolaCushion = 2.0
)
