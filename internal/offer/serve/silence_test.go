package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
)

func TestOneSilentMomentGetsNobodyRefusedForLong(t *testing.T) {
	r := newRig(links)
	const quiet, other = 1, 2
	warm, _ := r.ask(other, request(0, 100, 1), true)
	r.Carried(0, warm, 2*links.LinkRate, 2)
	r.Finish(warm)
	waiting, _ := r.ask(quiet, request(1, 100, 1), true)
	r.Carried(0, waiting, 0, 0.5)

	r.now = 10
	for _, tablet := range []bidding.Tablet{other, quiet} {
		_, verdict := r.ask(tablet, request(2, 120, 1), true)
		require.Equal(t, bidding.Admitted, verdict, "tablet %d", tablet)
	}
}
