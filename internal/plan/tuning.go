package plan

const (
	// A radio serves all who pass while their bitrates sum to no more than easyRadio times its rate.
	// Beyond, it serves fewer in proportion, down to leastServed.
	relayStops    = 24.0
	radioReach    = 1.6
	relayReach    = 4.7
	spareReach    = 0.2
	rungSpread    = 0.9
	lowerSpread   = 0.4
	ladderEase    = 1.2
	tailCut       = 1.0
	headCut       = 0.7
	split         = 0.7
	rungValue     = 0.6
	easyRadio     = 0.7
	leastServed   = 0.4
	relayedWeight = 0.2
	enoughRelay   = 0.7
)
