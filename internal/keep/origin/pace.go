package origin

import (
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/model/pacing"
)

// cellularPacer paces the tablets that fetch chunks from this node. It needs no other node, and logs nothing.
type cellularPacer struct {
	mu      sync.Mutex
	pacer   pacing.Pacer
	told    pacing.Rates
	settled time.Time
	// heard are the connections whose rate has been taken since round began. Each has one say in a round. Tablets may share a name.
	heard map[string]bool
	round time.Time
}

func newCellularPacer() *cellularPacer {
	return &cellularPacer{told: pacing.Rates{}, heard: map[string]bool{}, settled: time.Now()}
}

// answer gives a request with news its horizon. Only a tablet that shows its credential is believed.
func (c *cellularPacer) answer(w http.ResponseWriter, r *http.Request) {
	news, ok := originapi.ReadNews(r)
	if !ok {
		return
	}
	caller, _ := trust.Peer(r.TLS)
	if caller.Role != trust.RoleTablet {
		news.Rate = 0
	}
	originapi.WriteHorizon(w, c.hear(time.Now(), r.RemoteAddr, news))
}

func (c *cellularPacer) hear(now time.Time, connection string, news pacing.News) (horizon float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if since := now.Sub(c.settled); since >= time.Second {
		c.pacer.Settle(0, c.told) // They are of the second after the last time, however long ago that is.
		c.pacer.Settle(since.Seconds(), nil)
		c.settled = now
	}
	if now.Sub(c.round).Seconds() >= pacing.TellEvery {
		c.round = now
		clear(c.heard)
	}
	if news.Rate > 0 && !c.heard[connection] {
		c.heard[connection] = true
		c.told.Add(news)
	}
	return c.pacer.Horizon(news.Group)
}
