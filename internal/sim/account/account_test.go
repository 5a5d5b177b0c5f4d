package account_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/account"
	"velmora.example/roadside.git/internal/sim/score"
)

const (
	busy = 7
	// The window has 1,000 s, in which a backhaul carries 1,000,000 bytes. So a full chunk, or a second of airtime, is a thousandth.
	full, thousandth = 1000, 1e-3
)

// A ride is one view of four chunks, from 100 s on, at the busiest of ten sites.
type ride struct {
	book   *account.Book
	site   *account.Site
	view   *account.View
	player *score.Player
	met    chunk.Set
}

func newRide() *ride {
	city := &scenario.City{
		Physics: scenario.Physics{ChunkBytes: full, ChunkS: 4, Ladder: []float64{1, 0.5}, ScoreFromS: 100, ScoreToS: 1100},
		APs:     make([]scenario.AP, 10), Districts: []string{"all"},
		Titles: []scenario.Title{{Chunks: 20, Forecast: 1}},
	}
	for i := range city.APs {
		city.APs[i].BackhaulMbps = 8e-3 / scenario.Payload
	}
	live := &scenario.Live{Period: scenario.Period{
		Vehicles: []scenario.Vehicle{{Contacts: []scenario.Contact{{AP: 2, Leave: 99}, {AP: busy, Enter: 99, Leave: 150}}}},
		Views:    []scenario.View{{Start: 100, Chunks: 4}},
	}}
	r := &ride{book: account.New(city, live), player: score.New(city, live, nil).Player(0), met: chunk.NewSet(20)}
	r.site, r.view = r.book.Site(busy), r.book.View(&live.Views[0], r.player)
	return r
}

func id(index int32, rendition uint8) chunk.ID {
	return chunk.ID{Track: chunk.TrackID(rendition + 1), Index: index}
}

func (r *ride) pull(at float64, index int32, rendition uint8, bytes float64) {
	r.site.Pulled(at, 0, id(index, rendition), bytes)
	r.site.PullEnded(id(index, rendition), bytes == float64(int(full)>>rendition))
}

// send takes a second of airtime, of which a quarter is for a weak signal.
func (r *ride) send(index int32, rendition uint8, placed bool) {
	request := account.Request{Chunk: id(index, rendition), Rendition: rendition, Placed: placed}
	r.site.Send(r.view, request).Moved(100, float64(int(full)>>rendition), 1, 0.75)
	r.view.Whole(index, rendition)
}

func (r *ride) relay(index int32, rendition uint8) {
	r.pull(100, index, rendition, float64(int(full)>>rendition))
	r.send(index, rendition, false)
}

func (r *ride) play(ready float64, rendition uint8) {
	_, needed, _ := r.player.Need()
	r.player.Play(ready, int(rendition))
	r.view.Played(needed, ready, rendition, r.site)
}

func (r *ride) close() account.Account {
	r.view.Close(r.met, r.site)
	return r.book.Account()
}

func requireThousandths(t *testing.T, want []float64, shares ...float64) {
	t.Helper()
	for i := range shares {
		shares[i] /= thousandth
	}
	require.InDeltaSlice(t, want, shares, 1e-6)
}

func TestEachByteGoesToWhatBecameOfIt(t *testing.T) {
	r := newRide()
	r.send(0, 0, true)
	r.relay(1, 0)
	r.met.Add(1)
	r.relay(2, 1)
	r.relay(3, 1) // A placed full copy replaces it.
	r.send(3, 0, true)
	r.relay(4, 0) // beyond the view
	r.pull(100, 5, 0, full)
	r.pull(100, 6, 0, 300) // given up
	r.pull(1050, 7, 0, full)
	r.pull(99, 8, 0, full) // before the window
	r.site.Told(100, 2)
	r.site.Heard(100, 3000)
	r.site.Filled(100, 7000)
	for _, rendition := range []uint8{0, 0, 1, 0} {
		r.play(100, rendition)
	}
	a := r.close()

	require.Equal(t, []int{1, 2, 7}, []int{a[0].Sites, a[1].Sites, a[2].Sites})
	radio, back := a[0].Radio, a[0].Backhaul
	requireThousandths(t, []float64{3, 1, 1, 1, 2, 992}, radio.PlayedFull, radio.PlayedSmaller, radio.ViewerLeft, radio.Repeats, radio.Control, radio.Idle)
	requireThousandths(t, []float64{1, 1.5}, radio.WeakMoment, radio.WeakMomentOfAll)
	requireThousandths(t, []float64{1, 0.5, 1, 1, 0.8}, back.PlayedFull, back.PlayedSmaller, back.CopyAlsoMet, back.ViewerLeft, back.Repeats)
	requireThousandths(t, []float64{1, 1, 3, 7, 984.7}, back.Uncollected, back.Pending, back.Control, back.Filling, back.Idle)
	requireThousandths(t, []float64{1000, 1000}, a[1].Radio.Idle, a[2].Backhaul.Idle)

	var table strings.Builder
	require.NoError(t, a.WriteTable(&table))
	require.Regexp(t, `filling +0\.7 +0\.0 +0\.0\n`, table.String())
	require.NotContains(t, table.String(), "surprise")
}

func TestAPullThatIsSentTwiceCountsOnceForItsBestUse(t *testing.T) {
	r := newRide()
	r.relay(0, 0)
	r.site.Send(nil, account.Request{Chunk: id(0, 0)}).Moved(100, full, 1, 1)
	r.play(100, 0)
	g := r.close()[0]
	requireThousandths(t, []float64{1, 1, 1, 0}, g.Radio.PlayedFull, g.Radio.TabletStock, g.Backhaul.PlayedFull, g.Backhaul.TabletStock)
}

func TestWhatTheRunsEndKeptFromThePlayerCountsInItsBestRendition(t *testing.T) {
	r := newRide()
	r.relay(2, 1)
	r.relay(2, 0)
	r.relay(3, 1)
	radio := r.close()[0].Radio
	requireThousandths(t, []float64{1, 1, 1, 0}, radio.PlayedFull, radio.PlayedSmaller, radio.Repeats, radio.ViewerLeft)
}

func TestTheLossIsSplitByCause(t *testing.T) {
	r := newRide()
	r.met.Add(2)
	r.play(101, 0) // 1 s late
	r.play(101, 1) // loses its picture and a step
	r.play(112, 0) // a step, after a stall of 3 s
	r.play(112, 0)
	const watched = 1 + 3 + 4*4
	loss := r.close()[0].Loss
	require.InDeltaSlice(t,
		[]float64{8.0 / watched, 4.0 / watched, 12.0 / watched, 4.0 / watched, 8.0 / watched},
		[]float64{loss.NoCopy, loss.CopyMet, loss.Stall, loss.StartWait, loss.Steps}, 1e-9)
}
