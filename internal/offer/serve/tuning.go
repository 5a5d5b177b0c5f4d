package serve

const (
	// loadMemory is the time over which load is averaged, in seconds.
	loadMemory = 120
	// stayDoubt is the seconds by which a tablet may misjudge its stay. A pull should end leaveEarly
	// before that, since the last of a contact has a weak signal and a wait for the radio.
	stayDoubt  = 4.0
	leaveEarly = 1.5
	// spareLasts is the part of the spare space that may be pulled while a staged chunk waits for its tablet.
	spareLasts = 0.7
	// stickiness is how much more a pull must be worth to interrupt one that has begun.
	stickiness = 4.0
	// openings is the number of first chunks that a full backhaul queue still has room for.
	openings = 2.0

	// Bulk fill's floor falls to LeastFloor as the share of the backhaul that goes to bids of dearPrice rises
	// from dearFrom by dearSpan, or as the strain on cellular rises to strainSpan.
	dearPrice  = 1.9
	dearFrom   = 0.2
	dearSpan   = 0.2
	strainSpan = 0.1
	// cellularMemory is how many tablets' word on cellular is averaged. Each is off by a factor of
	// about two, but a district can fill up within a minute.
	cellularMemory = 6
)

// Measuring the radio, with times in seconds. journal/airtime.md says how they were fitted.
const (
	// sampleSeconds of airtime make a sample. Less would be mostly the noise of round trips.
	sampleSeconds = 0.04
	// A sample counts half after sampleLife, in which a vehicle passes a tenth of a site's range.
	sampleLife = 2.5
	// A tablet's level is the mean of its last levelMemory samples of up to levelSeconds each, and
	// of levelDoubt more at the site's usual level.
	levelSeconds = 0.15
	levelMemory  = 8.0
	levelDoubt   = 1.0
	// patternMemory is the airtime that a site's pattern remembers: tens of contacts, and yet a radio
	// that has been knocked askew shows within minutes.
	patternMemory = 30.0
	// phaseDoubt is the airtime after which a phase's own samples count as much as the site's mean.
	phaseDoubt = 0.5
	// errorMargin times the mean shortfall of samples is not promised, up to mostRadioDoubt.
	errorMargin    = 3.0
	mostRadioDoubt = 0.6
	// slowestLink, as a share of the configured rate, keeps a dead link's times finite.
	slowestLink = 1e-3
	// mostTaught is the airtime that one tablet adds to each phase of the pattern. All together they
	// are a fifth of its memory.
	mostTaught = 0.5
	// A rate that is off the site's usual one by wildFactor is not the radio's doing. A poor signal at
	// the edge of range, taken for the middle, is off by about 13.
	wildFactor = 16
	// A site whose mean is below the configured rate by wildFactor refuses most requests. One tablet can't show that
	// the radio is so poor. Each further one that does is believed for witnessSeconds, up to manyWitnesses.
	witnessSeconds, manyWitnesses = 10, 5
	// A site that has refused manyRefusals in a row on an idle radio is doubted in the same way. With fewer, one
	// vehicle at the edge of range would have it forget all that it has learned.
	manyRefusals = 50
	// A tablet is promised no more than it last carried, down to its estimate over mostShortfall. Without
	// that floor one silent moment would get it refused, and so never measured again, and its jobs' long
	// times would get the others refused too.
	mostShortfall = 4
	// estimateEvery spares working the same estimates out again for each request of a burst.
	estimateEvery = 0.1

	// Where others wait, a tablet whose rate is only a guess is looked at again after probeSeconds, and
	// any other after recheckSeconds. A radio whose doubt is below steadyDoubt needs neither.
	probeSeconds   = 0.06
	recheckSeconds = 0.4
	steadyDoubt    = 0.01
	// passedBonus puts a relayed chunk ahead of a placed one of its worth, since backhaul has been spent on it.
	// A hot track's prefetched chunk gets none: it loses nothing by waiting for the next tablet.
	passedBonus = 3.0
	// patience is how strongly a tablet is put off while its rate is below its peak to come.
	patience = 5.5

	// shortestStay is assumed of a tablet that names less.
	shortestStay = 2
	// A tablet that asks for nothing is remembered for guestMemory, which is over the time between its looks.
	guestMemory = 40
)
