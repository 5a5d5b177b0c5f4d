package plan

const (
	// A radio serves all who pass while their bitrates sum to no more than easyRadio times its rate.
	// Beyond, it serves fewer in proportion, down to leastServed.
	head1         = 0.1
	head2         = 0.03
	head3         = 0.01
	split         = 0.7
	tail0         = 0.1
	tail1         = 1.0
	tail2         = 0.1
	tail3         = 0.02
	split2        = 2.0
	far0          = 0.0
	far1          = 0.1
	far2          = 1.0
	far3          = 0.1
	easyRadio     = 1.2
	leastServed   = 0.25
	relayedWeight = 0.2
	enoughRelay   = 0.55
)
