package plan

const (
	// A radio serves all who pass while their bitrates sum to no more than easyRadio times its rate.
	// Beyond, it serves fewer in proportion, down to leastServed.
	easyRadio     = 1.2
	leastServed   = 0.25
	relayedWeight = 0.2
	enoughRelay   = 0.55
)
