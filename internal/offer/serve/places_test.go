package serve_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/offer/serve"
)

// queue is a site at which each request is another tablet's, for a chunk so small that no link is short of time.
type queue struct {
	*serve.Scheduler
	asked int32
}

func (q *queue) ask(within, worth float32, placed, floor bool) bidding.Verdict {
	q.asked++
	r := request(q.asked, within, worth)
	r.Opening = floor
	return q.Ask(0, serve.Ticket(q.asked), bidding.Tablet(q.asked), r, size/100, placed)
}

// fill asks until a request is refused, and gives how many were not.
func (q *queue) fill(within, worth float32, placed bool) (admitted int) {
	for q.ask(within, worth, placed, false) == bidding.Admitted {
		admitted++
	}
	return admitted
}

func TestRelaysThatCanWaitLeavePlacesForCopiesOnTheDisk(t *testing.T) {
	q := queue{Scheduler: serve.New(links)}
	require.Equal(t, 160, q.fill(300, 10, false))
	require.Equal(t, bidding.Admitted, q.ask(8, 10, false, false), "one that is due soon")
	require.Equal(t, 256-161, q.fill(300, 1, true))
	require.Empty(t, q.Step(0).Withdrawn)
}

func TestAFarHigherBidTakesTheCheapestRelaysPlace(t *testing.T) {
	q := queue{Scheduler: serve.New(links)}
	require.Equal(t, bidding.Admitted, q.ask(300, 1, true, false))
	require.Equal(t, bidding.Admitted, q.ask(300, 8, false, false))
	q.fill(300, 10, false)
	require.Equal(t, bidding.Outbid, q.ask(300, 20, false, false))
	require.Equal(t, bidding.Admitted, q.ask(300, 40, false, false))
	require.Equal(t, []serve.Withdrawal{{Ticket: 2, Verdict: bidding.Outbid}}, q.Step(0).Withdrawn)
}

func TestAFullQueueMakesWayOnlyForAFloorThatCanBeServed(t *testing.T) {
	q := queue{Scheduler: serve.New(links)}
	require.Equal(t, bidding.Admitted, q.ask(300, 5, true, false))
	require.Equal(t, 255, q.fill(300, 10, true))
	require.Equal(t, bidding.Outbid, q.ask(8, 128, true, false))
	require.NotEqual(t, bidding.Admitted, q.ask(0.001, 128, false, true))
	require.Empty(t, q.Step(0).Withdrawn)

	require.Equal(t, bidding.Admitted, q.ask(8, 128, true, true))
	require.Equal(t, []serve.Withdrawal{{Ticket: 1, Verdict: bidding.Outbid}}, q.Step(0).Withdrawn)
	require.Zero(t, q.fill(8, 10, true), "the queue is no longer than before")
}
