package holder_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/offer/holder"
)

// spendAll takes from the origin all that a ration allows.
func spendAll(r *holder.Ration) (bytes int64) {
	for ; r.InCredit(); bytes++ {
		r.Spend(1)
	}
	return bytes
}

func TestTheAdvanceIsLentOnceHoweverOftenALinkIsPlannedAgain(t *testing.T) {
	const link = 100_000
	var r holder.Ration
	r.Renew(link, false, false)
	advance := spendAll(&r)
	require.Positive(t, advance)
	for range 50 {
		r.Renew(link/100, true, true)
		require.Equal(t, advance/100, spendAll(&r), "an urgent repair has its own")
		r.Renew(link, true, false)
		require.Zero(t, spendAll(&r))
	}
	r.Renew(2*link, true, false)
	require.Equal(t, advance, spendAll(&r), "a larger link is lent the difference")
	r.Renew(link, false, false)
	require.Equal(t, advance, spendAll(&r), "the next release is lent it anew")
}
