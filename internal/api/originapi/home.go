package originapi

import (
	"cmp"
	"context"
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

// Each client has a number, which gives it a home among all nodes, and an order of its own in which it tries the others.
// So a failed node's callers spread over all the rest, and come back when it does. See journal/homes.md.

// HeaderServers has the addresses of the nodes that only serve, with spaces between, in the answer to a tablet's look-up or request for a chunk.
const HeaderServers = "Roadside-Servers"

// absence is the most time between a client's looks at a home that it has left, and twice the least. It is doubled while the
// home says that it is ready, and then fails again.
const absence = 20 * time.Second

// roster is what a client knows of the nodes, beyond its URLs.
type roster struct {
	// all has the client's own URLs and then those of the nodes that only serve, or is nil.
	all    atomic.Pointer[[]string]
	number atomic.Uint64
	// home is an index of all.
	home atomic.Int32

	mu   sync.Mutex
	told []string
	// lookAt is when the client next asks whether its home is ready, and returned when it last went back.
	lookAt, returned time.Time
}

// All gives URLs, and then those of the nodes that it has learned of. Do not change it.
func (c *Client) All() []string {
	all := c.roster.all.Load()
	if all == nil {
		return c.URLs
	}
	return *all
}

// Home gives the node that the client calls while all are sound.
func (c *Client) Home() string { return c.homeOf(c.roster.number.Load()) }

// Number replaces the client's random number, and sends it to that one's home. Numbers in a row share the voting nodes exactly.
func (c *Client) Number(number uint64) {
	c.roster.mu.Lock()
	defer c.roster.mu.Unlock()
	c.roster.number.Store(number)
	c.settle(c.Home())
}

// settle finds the home in All, and has calls go to the given node.
func (c *Client) settle(at string) {
	c.roster.home.Store(int32(max(slices.Index(c.All(), c.Home()), 0)))
	c.preferred.Store(int32(max(slices.Index(c.All(), at), 0)))
}

func draw(url string, number uint64) uint64 {
	return xxhash.Sum64String(url + " " + strconv.FormatUint(number, 10))
}

// homeOf deals numbers out evenly to All. When a node comes or goes, only those that it gains or loses move.
func (c *Client) homeOf(number uint64) string {
	home, best := "", uint64(0)
	for _, url := range c.All() {
		if drawn := draw(url, number); drawn >= best {
			home, best = url, drawn
		}
	}
	if slices.Contains(c.URLs, home) {
		return c.URLs[number%uint64(len(c.URLs))]
	}
	return home
}

// from gives the indexes of All in the client's own order, which is a ring, beginning with one of them.
func (c *Client) from(first int) []int {
	all, number := c.All(), c.roster.number.Load()
	order, behind := make([]int, len(all)), make([]uint64, len(all))
	for i := range all {
		order[i] = (first + i) % len(all)
		behind[order[i]] = draw(all[order[i]], number) - draw(all[order[0]], number) // It wraps round.
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(behind[a], behind[b]) })
	return order
}

// passOver moves the client on from a node that has failed it, unless another call has done that.
func (c *Client) passOver(node int) {
	order := c.from(node)
	r := &c.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	moved := c.preferred.CompareAndSwap(int32(node), int32(order[1%len(order)]))
	if moved && int32(node) == r.home.Load() {
		r.putOffLook()
	}
}

func (r *roster) putOffLook() {
	longest := absence
	if time.Since(r.returned) < absence {
		longest *= 2
	}
	r.lookAt = time.Now().Add(longest/2 + rand.N(longest/2))
}

// lookHomeward asks a home that the client has left whether it is ready, if that is due. No call waits for the answer,
// and a client that makes no calls asks nothing.
func (c *Client) lookHomeward() {
	r := &c.roster
	if c.preferred.Load() == r.home.Load() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Now().Before(r.lookAt) {
		return
	}
	r.putOffLook()
	home := c.Home()
	go func() {
		if !c.isReady(home) {
			return
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if home == c.Home() {
			r.returned = time.Now()
			c.settle(home)
		}
	}()
}

func (c *Client) isReady(url string) bool {
	// A caller's context may have a trace, which would take this request for its own.
	ctx, cancel := context.WithTimeout(context.Background(), c.lag.quickWait())
	defer cancel()
	resp, err := c.send(ctx, url, Request{Method: http.MethodGet, Path: wire.PathReady}, func() {}) //nolint:bodyclose // Decode closes it.
	return err == nil && wire.JSON.Decode(resp, lateBytes, nil) == nil
}

// Learn takes the addresses of all the nodes that only serve. Calls go to a new one if it is the client's home.
func (c *Client) Learn(addresses []string) {
	r := &c.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Equal(addresses, r.told) {
		return
	}
	before, lastHome := c.All(), c.Home()
	next := before[int(c.preferred.Load())%len(before)]
	all := slices.Clone(c.URLs)
	for _, address := range addresses {
		url := wire.URLOf(HostPort(address))
		if !slices.Contains(all, url) {
			all = append(all, url)
		}
	}
	r.told = addresses
	r.all.Store(&all)
	if c.Home() != lastHome || !slices.Contains(all, next) {
		next = c.Home()
	}
	c.settle(next)
}

func (c *Client) learnFrom(header http.Header) {
	for _, list := range header[HeaderServers] {
		c.Learn(strings.Fields(list))
	}
}
