package holder_test

import (
	"testing"

	"velmora.example/roadside.git/internal/base/known"
)

// Both clusters count their orders in one era, and an order names no lineage.
func TestKnownIssueAHolderTakesNoOrdersFromANewCluster(t *testing.T) {
	r, next := newRig(t, 1e6), lanes(2)
	r.take(order(50, 3, lanes(0), nil, nil))
	r.fill()
	r.take(order(2, 0, nil, next, nil))
	r.fill()
	known.Bug(t, r.ready(next), "the first order of a cluster that was founded anew is taken for a late one")
}
