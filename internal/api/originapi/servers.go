package originapi

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"velmora.example/roadside.git/internal/api/wire"
)

// HeaderServers has the addresses of the nodes that only serve, with spaces between, in the answer to a tablet's look-up or request for a chunk.
const HeaderServers = "Roadside-Servers"

// A client stays away from a home that has failed it for firstAbsence. That doubles up to longestAbsence while it is repeated.
const firstAbsence, longestAbsence = 20 * time.Second, 5 * time.Minute

// servers is what a client has learned of the nodes that only serve.
type servers struct {
	// all has the client's own URLs and then theirs, or is nil.
	all atomic.Pointer[[]string]

	mu   sync.Mutex
	told []string
	// number is the client's own for Home, and is drawn when it is first needed.
	number int
	// left is when it was first found to be away from home, and returned when it last went back after absence.
	left, returned time.Time
	absence        time.Duration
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
		c.goHome()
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

// Confirm says that what was last learned still holds, so those nodes are up.
func (c *Client) Confirm() {
	c.servers.mu.Lock()
	defer c.servers.mu.Unlock()
	c.goHome()
}

// goHome takes calls back to a home that only serves. A cold cache turns callers away, and they would otherwise all end up at the voting nodes.
func (c *Client) goHome() {
	s := &c.servers
	if len(s.told) == 0 {
		return
	}
	home, now := slices.Index(c.All(), c.Home(s.number)), time.Now()
	if home < len(c.URLs) || home == int(c.preferred.Load()) {
		s.left = time.Time{}
		return
	}
	if s.left.IsZero() {
		if now.Sub(s.returned) > s.absence {
			s.absence = 0
		}
		s.left, s.absence = now, min(max(2*s.absence, firstAbsence), longestAbsence)
	}
	if now.Sub(s.left) >= s.absence {
		s.left, s.returned = time.Time{}, now
		c.preferred.Store(int32(home))
	}
}

func (c *Client) learnFrom(header http.Header) {
	for _, list := range header[HeaderServers] {
		c.Learn(strings.Fields(list))
	}
}
