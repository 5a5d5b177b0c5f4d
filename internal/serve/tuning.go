package serve

const (
	// loadMemory is the time over which load is averaged, in seconds.
	loadMemory = 120
	// stayDoubt is the seconds by which a tablet may misjudge its stay.
	stayDoubt = 2
	// stickiness is how much more a pull must be worth to interrupt one that has begun.
	stickiness = 4
	// openings is the number of first chunks that a full backhaul queue still has room for.
	openings = 2

	// Bulk fill's floor falls to LeastFloor as the share of the backhaul that goes to high bids rises
	// from dearFrom by dearSpan, or as cellular gets slower than its best by strainSpan.
	dearFrom   = 0.2
	dearSpan   = 0.2
	strainSpan = 0.1
)
