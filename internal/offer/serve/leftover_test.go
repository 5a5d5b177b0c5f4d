package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/stock"
	"velmora.example/roadside.git/internal/offer/serve"
)

func (r *rig) askIdly(t *testing.T, index int32, placed bool) serve.Ticket {
	ticket, verdict := r.ask(9, stock.Request(id(index)), placed)
	require.Equal(t, bidding.Admitted, verdict)
	return ticket
}

func TestIdleRequestsUseIdleLinksAndAreNoLoad(t *testing.T) {
	r, unused := newRig(links), newRig(links)
	placed, relayed := r.askIdly(t, 0, true), r.askIdly(t, 1, false)
	r.run(2)
	unused.run(2)
	require.InDelta(t, 0.4, r.served[placed], 0.03)
	require.InDelta(t, 1.6, r.served[relayed], 0.03)
	require.Equal(t, unused.Load(2), r.Load(2))
}

func TestIdleRequestsDelayNoViewer(t *testing.T) {
	oneChannel := links
	oneChannel.RadioRate = links.LinkRate
	for _, placed := range []bool{true, false} {
		r, alone := newRig(oneChannel), newRig(oneChannel)
		paused := r.askIdly(t, 0, true)
		r.askIdly(t, 1, false)
		var served []float64
		for _, r := range []*rig{r, alone} {
			r.run(0.3)
			ticket, _ := r.ask(1, request(5, 1000, 0.001), placed)
			r.run(3)
			served = append(served, r.served[ticket])
		}
		require.Positive(t, served[0])
		require.InDelta(t, served[1], served[0], 1e-9)
		require.Contains(t, r.served, paused)
	}
}

func TestFillingEndsAnIdlePullAtOnce(t *testing.T) {
	r := newRig(links)
	ticket := r.askIdly(t, 0, false)
	r.run(0.5)
	r.SetFill(serve.BulkFill)
	r.run(1)
	require.Equal(t, bidding.BackhaulBusy, r.withdrawn[ticket])
	require.InDelta(t, links.BackhaulRate, r.filled, 1)
	_, verdict := r.ask(9, stock.Request(id(1)), false)
	require.Equal(t, bidding.BackhaulBusy, verdict)
}

func TestAViewerTakesOverAnIdlePull(t *testing.T) {
	r := newRig(links)
	r.askIdly(t, 0, false)
	r.run(1)
	ticket, _ := r.ask(1, request(0, 5, 1), false)
	r.run(1)
	require.InDelta(t, 1.6, r.served[ticket], 0.03)
	require.Equal(t, []chunk.ID{id(0)}, r.pulled)
}

func TestADepotsLinksTakeALongerLineOfIdleRequests(t *testing.T) {
	admitted := func(cfg serve.Config, placed bool) (count int32) {
		r := newRig(cfg)
		for ; count < 100; count++ {
			if _, verdict := r.ask(9, stock.Request(id(count)), placed); verdict != bidding.Admitted {
				break
			}
		}
		return count
	}
	depot := links
	depot.RadioRate, depot.LinkRate, depot.BackhaulRate = 125e6, 125e6, 125e6
	require.Equal(t, []int32{8, 2}, []int32{admitted(links, true), admitted(links, false)})
	require.Equal(t, []int32{41, 20}, []int32{admitted(depot, true), admitted(depot, false)})
}
