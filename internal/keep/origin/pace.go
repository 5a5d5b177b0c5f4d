package origin

import (
	"cmp"
	"net"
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
	// heard have had their say since round began.
	heard map[voice]bool
	round time.Time
	// first is the first caller to have told a rate, and isMixed is set once another has.
	first   voice
	isMixed bool
}

// A voice has one say in a round: a credential's name at one address, since tablets may share either. Only while the node has heard
// no other, as from a fleet with one credential behind one proxy, is each of its connections a voice.
type voice struct {
	name       string
	host, port string
	group      pacing.Group
}

func newCellularPacer() *cellularPacer {
	return &cellularPacer{told: pacing.Rates{}, heard: map[voice]bool{}, settled: time.Now()}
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
	originapi.WriteHorizon(w, c.hear(time.Now(), caller.Name, r.RemoteAddr, news))
}

func (c *cellularPacer) hear(now time.Time, name, address string, news pacing.News) (horizon float64) {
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
	if news.Rate > 0 {
		if v := c.voiceOf(name, address, news.Group); !c.heard[v] {
			c.heard[v] = true
			c.told.Add(news)
		}
	}
	return c.pacer.Horizon(news.Group)
}

// voiceOf forgets all that the first caller has said once there is a second, since that may have been one faulty tablet.
func (c *cellularPacer) voiceOf(name, address string, group pacing.Group) voice {
	host, port, _ := net.SplitHostPort(address) // A server's always has both.
	v := voice{name: name, host: host}
	c.first = cmp.Or(c.first, v)
	if !c.isMixed && v != c.first {
		c.isMixed, c.pacer, c.told = true, pacing.Pacer{}, pacing.Rates{}
	}
	if v.group = group; !c.isMixed {
		v.port = port
	}
	return v
}
