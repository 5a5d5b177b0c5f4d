package tablet

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManyViewsStayWithinTheCapacity(t *testing.T) {
	const room, views = 5, 24
	w := newWorld(t)
	film := w.film(2*views, 0.2)
	var r *rider
	var most int64
	r = w.rider(withRoom(room), func(c *Config) {
		c.Observer.Transfer = func(Transfer) { most = max(most, r.held.stored) }
	})
	r.goTo(w.ap(&fakeAP{}))

	// First each is left open after one chunk, as a player that moves on leaves it. Then all play at once.
	var open []*View
	for i := range int32(views) {
		open = append(open, r.watch(2*i))
		r.play(open[i], film, 2*i, 2*i+1)
	}
	var players sync.WaitGroup
	for i, v := range open {
		players.Go(func() { r.play(v, film, int32(2*i+1), int32(2*i+2)) })
	}
	players.Wait()
	r.locked(func() { require.LessOrEqual(t, most, int64(room*chunkBytes)) })
}
