package rollout

import (
	"iter"
	"slices"
)

// sweepSeconds is the time between two looks at every member. Whatever comes about by waiting alone, such as the
// end of a doubt, shows that much late at most. Those waits are all of half a minute or more.
const sweepSeconds = 1

// news says which members the next Step must look at, so that its work follows what has changed.
type news struct {
	// changed lists those of which a desk has said something since the last Step. One may be there twice.
	changed []int32
	// all says that any of them may have changed.
	all     bool
	sweptAt float64
}

// begin starts a Step's look at the members.
func (n *news) begin(now float64) {
	sweepIsDue := now-n.sweptAt >= sweepSeconds || now < n.sweptAt
	if n.all || sweepIsDue {
		n.all, n.sweptAt = true, now
	}
	slices.Sort(n.changed)
	n.changed = slices.Compact(n.changed)
}

// among gives those that are to be looked at, of the first so many members.
func (n *news) among(members int) iter.Seq[int32] {
	return func(yield func(int32) bool) {
		if n.all {
			for ap := int32(0); int(ap) < members && yield(ap); ap++ {
			}
			return
		}
		for _, ap := range n.changed {
			if int(ap) >= members || !yield(ap) {
				return
			}
		}
	}
}

func (n *news) end() { n.changed, n.all = n.changed[:0], false }
