package fetch_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
)

// firstAdmitted gives the time at which a view without cellular has a request for its first chunk admitted.
func firstAdmitted(t *testing.T, verdict func(now float64, r bidding.Request) bidding.Verdict) (now float64) {
	cfg, f := config, road(nil)
	cfg.CellularRate = 0
	v, _ := joined(t, cfg, f, 0, nil)
	for now < 30 {
		orders := step(v, now, f)
		gets, wake := slices.Clone(orders.Gets), orders.Wake
		for _, g := range gets {
			answer := verdict(now, g.Request)
			if answer == bidding.Admitted && g.Request.Chunk.Index == 0 {
				return now
			}
			v.Answered(now, g.ID, answer)
			wake = now + 0.01
		}
		now = wake
	}
	return now
}

func TestABackhaulThatIsBackIsAskedAgainSoon(t *testing.T) {
	require.Less(t, firstAdmitted(t, func(now float64, _ bidding.Request) bidding.Verdict {
		if now < 1.5 {
			return bidding.NoBackhaul
		}
		return bidding.Admitted
	}), 4.0)
}

func TestAChunkWithNoOtherWayIsGivenTheTimeThatAWeakLinkNeeds(t *testing.T) {
	require.Less(t, firstAdmitted(t, func(_ float64, r bidding.Request) bidding.Verdict {
		if r.Within < 12 {
			return bidding.RadioBusy
		}
		return bidding.Admitted
	}), 1.0)
}

func TestAChunkWithNoOtherWayIsAskedForAgainSoonAfterAnyRefusal(t *testing.T) {
	for _, refusal := range []bidding.Verdict{bidding.BackhaulBusy, bidding.RadioBusy, bidding.NotHeld} {
		asked := 0
		admitted := firstAdmitted(t, func(now float64, r bidding.Request) bidding.Verdict {
			if now >= 3 {
				return bidding.Admitted
			}
			if r.Chunk.Index == 0 {
				asked++
			}
			return refusal
		})
		require.Less(t, admitted, 5.5, refusal)
		require.Less(t, asked, 25, refusal)
	}
}
