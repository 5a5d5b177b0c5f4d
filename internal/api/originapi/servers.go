package originapi

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"velmora.example/roadside.git/internal/api/wire"
)

// HeaderServers has the addresses of the nodes that only serve, with spaces between, in the answer to a tablet's look-up.
const HeaderServers = "Roadside-Servers"

// servers is what a client has learned of the nodes that only serve.
type servers struct {
	// all has the client's own URLs and then theirs, or is nil.
	all atomic.Pointer[[]string]

	mu   sync.Mutex
	told []string
	// number is the client's own for Home, and is drawn when it is first needed.
	number int
}

// All gives URLs, and then those of the nodes that it has learned of. Do not change it.
func (c *Client) All() []string {
	all := c.servers.all.Load()
	if all == nil {
		return c.URLs
	}
	return *all
}

// Home deals numbers out evenly to All. When a node comes or goes, only those that it gains or loses move.
func (c *Client) Home(number int) string {
	home, best := "", uint64(0)
	for _, url := range c.All() {
		draw := xxhash.Sum64String(url + " " + strconv.Itoa(number))
		if draw >= best {
			home, best = url, draw
		}
	}
	if slices.Contains(c.URLs, home) {
		return c.URLs[number%len(c.URLs)]
	}
	return home
}

// Learn takes the addresses of all the nodes that only serve. Calls go to a new one if it is the client's home.
func (c *Client) Learn(addresses []string) {
	s := &c.servers
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Equal(addresses, s.told) {
		return
	}
	if s.number == 0 {
		s.number = rand.Int()
	}
	before, lastHome := c.All(), c.Home(s.number)
	next := before[int(c.preferred.Load())%len(before)]
	all := slices.Clone(c.URLs)
	for _, i := range rand.Perm(len(addresses)) { // A failed node's callers then go on to different ones.
		url := wire.URLOf(HostPort(addresses[i]))
		if !slices.Contains(all, url) {
			all = append(all, url)
		}
	}
	s.told = addresses
	s.all.Store(&all)
	home := c.Home(s.number)
	if home != lastHome || !slices.Contains(all, next) {
		next = home
	}
	c.preferred.Store(int32(slices.Index(all, next)))
}

func (c *Client) learnFrom(header http.Header) {
	for _, list := range header[HeaderServers] {
		c.Learn(strings.Fields(list))
	}
}
