package fetch

// The policy's fitted constants, with times in seconds and prices as in flow.Prices. journal/one-policy.md
// and journal/picture.md have what each rule gains.

// The road ahead.
const (
	// guessTrust is how far guessed routes count against the density of copies, and copyDoubt the chance that
	// a copy on the route is not got after all. More of the one or less of the other saves needless pulls, and
	// leaves more to be found missing late.
	guessTrust = 0.7
	copyDoubt  = 0.35
	// The doubt is only secondDoubt for a chunk that is met twice, or where a tablet that bids usualTakeBid
	// would lose under easyTaken of the radio to others. A full radio is the usual cause of a copy's being passed by.
	secondDoubt             = 0.08
	usualTakeBid, easyTaken = 0.2, 0.4
	// Where a view goes by the density of copies, it counts freshSites of the access points ahead, since a vehicle comes
	// back past some that it has had all from. More leaves chunks to be found missing late.
	freshSites = 0.6
	// discountSeconds weighs a chunk down with the time until it is played, beyond the chance that the
	// passenger leaves. More has far chunks, which may never be played, outbid near ones. Less leaves more to cellular.
	discountSeconds = 1000.0
	// A view with one rung can't step down when it runs short, so it looks further ahead.
	oneRungDiscountSeconds = 1400.0
	// Traffic crawls where tablets stay crawlFrom times as long as is usual. Less takes chance for a jam.
	crawlFrom = 1.4
	// staysAsHere is the chance that the road goes on as it is here, where the forecast is better. More has views hoard
	// small rungs at each busy corner. In a jam it is jamStays, since routes leave one sooner than its vehicles do.
	staysAsHere, jamStays float32 = 0.1, 0.3
)

// Prices and bids.
const (
	// supplyTrust makes a shortage about as likely as not where supply just meets need, and one in six at twice
	// the need. More has views step down late, and less has them hoard small rungs.
	supplyTrust float32 = 0.35
	// rivalsAnswer is the part of a busy link's supply that is not counted on, since those who lose it will bid more.
	rivalsAnswer float32 = 0.25
	// marginChunks is what a view wants in hand beyond its need. More lowers the picture early in a view.
	marginChunks float32 = 6
	// floorBid is the price above which a ladder of halves plays its lowest rung.
	floorBid = 2.67
	// stallShare is the part of a chunk's time that the player stalls, if it comes to that.
	stallShare = 0.5
	// A rung's bytes count rungMarkup above their price, since a chunk of it that does not come costs two steps besides.
	// More makes more chunks late.
	rungMarkup float32 = 0.1
	// leastRelay is the least bid for a chunk that may be needless. It stands for the source's bytes and the flash.
	leastRelay float32 = 0.02
	// leastLastCopy is the least bid for a copy that will not be met again, since the road may be dearer than it looks.
	leastLastCopy float32 = 0.2
	// A missing chunk's bid is half of what a hole would cost at urgentSeconds before it is due. With one rung
	// no hole is worse than another, and sooner than oneRungSeconds only takes the link from a better bid.
	urgentSeconds  = 35.0
	oneRungSeconds = 3.0
	// lateBid is the part that is bid for a chunk that is late already, so that a view which has stalled gets
	// ahead again. Less has it stall once more.
	lateBid = 0.2
	// openingBid puts a start before a stall, since passengers leave soonest then.
	openingBid = 4.0
	// rescueLead is when a missing chunk is asked for at once, in whichever rung can come.
	rescueLead = 10.0
	// With one rung such a chunk bids rescueMarkup times the view's price, since it is surely missing and surely played.
	rescueMarkup = 1.5
	// With one rung, premiumShare of a district's surcharge is added to the bids of a view that may run short there.
	// More has it buy far ahead, and outbid starts.
	premiumShare float32 = 0.3
	// A choice that bids overtake times an open request is asked for beside it.
	overtake float32 = 2
)

// Staging.
const (
	// A view stages so many of the largest chunks at each of stageHops access points, while the chance that it
	// gets there is stageLikely. More fills quiet backhauls with chunks that nobody comes for.
	stageWants  = 24.0
	stageHops   = 3
	stageLikely = 0.5
	// Nothing is staged where over fullCrowd tablets use over fullBackhaul of the link. It has no idle moment, so a pull
	// for a tablet that may not come would take the place of one for a tablet that is there.
	fullCrowd, fullBackhaul = 8, 0.8
	// A staged chunk bids stageBid of its worth, since its tablet may not come. It is missed with the chance stageDoubt.
	stageBid           = 0.6
	stageDoubt float32 = 0.16
)

// Cellular.
const (
	// oneRungPrice is what cellular bytes cost a view that they buy no picture. It is a little below a
	// stall, so they go only to chunks that no backhaul will bring.
	oneRungPrice = 3.0
	// With one rung, a chunk within leaveWithin of its deadline is left to cellular by a busy backhaul,
	// since such relays are often raced or cut off.
	leaveWithin = 4.0
	// cushion is how much sooner than it must a fallback starts, if there is a smaller rung to turn to.
	// More pays for chunks that the next access point would have brought, so a full district allows half.
	cushion = 4.0
	// Below cheapPrice, cellular is worth buying for the largest picture of a ladder of halves.
	cheapPrice = 0.67
	// quickStart is the longest that a view's first chunk should take. More makes starts slower for next to no picture.
	quickStart = 0.6
	// Cellular fails a plan unevenCellular times as often as its mean rate on the road would, since it differs from site to site.
	unevenCellular float32 = 2
	// callMargin is how much sooner the last call comes, for a chunk that the radio has promised.
	callMargin = 0.6
	// spreadMargin times the usual spread of the link's rate is allowed for.
	spreadMargin = 1.5
	// mostEarly chunks of one plan come over cellular ahead of time. More fills a district faster than its price can rise.
	mostEarly = 4.0
	// Each factor of e by which a site's cellular is too slow adds slowdownPrice. It is believed by half at slowdownDoubt samples.
	// More of the one or less of the other takes weak signals for a full district.
	slowdownPrice = 6.0
	slowdownDoubt = 15.0
	// mendLead is how long before it is handed over a chunk may be fetched again in a better rung.
	mendLead = 5.0
)

// With no access point. journal/players.md says how these were chosen.
const (
	// A view is alone after this long out of range. Sooner pays for cellular between two access points.
	// With one rung the cushion costs the full picture's bytes, so that waits out the crossing of a power cut.
	aloneAfter        = 30.0
	oneRungAloneAfter = 300.0
	// It then reads aloneLeast ahead, and a second more with each second, up to an unmodified player's minute.
	aloneLeast = 12.0
	aloneMost  = 60.0
	// A rung's load is the share of the link that it needs. The gap between these two keeps the rung steady.
	stepUpLoad = 0.85
	stayLoad   = 0.95
	// While the cushion is thin, a step up may have only thinLoad. A higher thinCushion delays the full picture on a steady link.
	thinCushion, thinLoad = 8.5, 0.375
	// In an outage everyone around is on cellular too, so a view takes only outageShare of that.
	outageShare = 0.3
	// A view that has been in an outage for longestCrossing has more likely left the city.
	longestCrossing = 1200.0
	// aloneKept of the cushion is kept for a tunnel, since a signal often fades before it is lost. Less buys picture in a dip.
	aloneKept = 40.0
	// Each spendOver of the rest allows a load of 1 more, up to mostLoad, at which a chunk still comes within
	// a player's time limit.
	spendOver = 20.0
	mostLoad  = 1.75
)

// On a link that swings. journal/recorded-roads.md says how these were chosen.
const (
	// A change of rate counts as far as its logarithm is beyond swingNoise. Less takes one hiccup for a swing.
	swingNoise = 0.3
	// Each change has the weight swingNews, and a usual one of wideSwing doubles the cushion.
	swingNews, wideSwing = 0.15, 0.075
	// An empty cushion then takes mostSaved of the link. More trades picture for stalls.
	mostSaved = 0.5
)

// With no access point, in a crowd. journal/worst-evening.md has the trials.
const (
	// A district's cellular carries the lowest rung for about 5 tablets a site, and its busiest sites then have strandedCrowd.
	// Less costs picture in a usual power cut.
	strandedCrowd = 16.0
	// A view is alone after strandedAfter out of range there. Sooner pays for cellular in each gap of a jam.
	strandedAfter = 20.0
	// It reads strandedMost ahead while the lowest rung takes under strandedLoad of its link. On a slower link that
	// would only take from views with nothing in hand. Up to strandedKept, it takes no better rung.
	strandedMost, strandedKept = 300.0, 280.0
	strandedLoad               = 0.15
)
