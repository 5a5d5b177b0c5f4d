package originapi

import (
	"context"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// probeEvery is how long a node that didn't answer is left alone.
	probeEvery = 10 * time.Second
	// firstProbesWait is the most that a client's first uploads wait to hear of all nodes. Otherwise one node would get them all.
	firstProbesWait = 750 * time.Millisecond
)

// Upload returns once the chunks are synced on a majority of nodes. For speed, send about
// title.GoodBatchBytes in a call, and make several calls at once. A full disk is a 507.
//
// The node that takes an upload sends it on to all the others. So uploads are spread over the nodes, where
// other calls keep to one: otherwise its uplink would carry every byte twice, and the others' none.
func (c *Client) Upload(ctx context.Context, chunks []title.Object) error {
	request := Request{Method: http.MethodPost, Path: PathUpload, Body: title.EncodeBatch(chunks)}
	return c.spreadOut(ctx, request, PathTitle, discard)
}

// spreadOut sends a request to the least busy of the nodes that answer a GET of probePath, and failing that to each in turn.
func (c *Client) spreadOut(ctx context.Context, request Request, probePath string, use func(*http.Response) error) error {
	c.uploads.first.Do(func() { c.uploads.started = c.probeFirst(ctx, probePath) })
	select {
	case <-c.uploads.started:
	case <-ctx.Done():
		return ctx.Err()
	}
	c.probeUnheard(ctx, probePath)
	node, found := c.uploads.begin()
	if found {
		err := c.try(ctx, node, request, c.wait(request), use)
		isOver := err == nil || ctx.Err() != nil || wire.Status(err) == http.StatusNotFound
		c.uploads.end(node, isOver)
		if isOver {
			return err
		}
	}
	return c.each(ctx, request, use)
}

func discard(resp *http.Response) error { return resp.Body.Close() }

// probeFirst gives what is closed when all probes have ended, or have had their time.
func (c *Client) probeFirst(ctx context.Context, path string) <-chan struct{} {
	probing, end := context.WithTimeout(context.WithoutCancel(ctx), firstProbesWait)
	go func() {
		defer end()
		c.probeUnheard(ctx, path).Wait()
	}()
	return probing.Done()
}

func (c *Client) probeUnheard(ctx context.Context, path string) *sync.WaitGroup {
	probes := new(sync.WaitGroup)
	for _, node := range c.uploads.unheard(len(c.URLs)) {
		probes.Go(func() { c.probe(context.WithoutCancel(ctx), node, path) })
	}
	return probes
}

// probe asks a node something cheap, since a silent one would hold up an upload for much longer.
func (c *Client) probe(ctx context.Context, node int, path string) {
	err := c.try(ctx, node, Request{Method: http.MethodGet, Path: path}, quickWait, discard)
	c.uploads.mu.Lock()
	defer c.uploads.mu.Unlock()
	c.uploads.nodes[node].answers = err == nil
}

// spread keeps count of a client's transfers with each node.
type spread struct {
	first sync.Once
	// started is closed once the first probes need no longer be waited for.
	started <-chan struct{}

	mu    sync.Mutex
	nodes []uploadNode
	last  int
}

type uploadNode struct {
	answers  bool
	probed   time.Time
	underWay int
}

// unheard gives the nodes that are due a probe, which the caller must then make.
func (s *spread) unheard(nodes int) (due []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.nodes == nil && nodes > 1 {
		s.nodes = make([]uploadNode, nodes)
	}
	for i := range s.nodes {
		if !s.nodes[i].answers && time.Since(s.nodes[i].probed) > probeEvery {
			s.nodes[i].probed = time.Now()
			due = append(due, i)
		}
	}
	return due
}

// begin picks, of the nodes that answer, the next with the fewest uploads under way.
func (s *spread) begin() (node int, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for step := range s.nodes {
		i := (s.last + 1 + step) % len(s.nodes)
		if s.nodes[i].answers && (!found || s.nodes[i].underWay < s.nodes[node].underWay) {
			node, found = i, true
		}
	}
	if found {
		s.last = node
		s.nodes[node].underWay++
	}
	return node, found
}

func (s *spread) end(node int, sound bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nodes[node].underWay--
	if !sound {
		s.nodes[node].answers, s.nodes[node].probed = false, time.Now()
	}
}
