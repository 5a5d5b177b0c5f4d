package ap

import (
	"context"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
)

const (
	// mostQuestions about one track are under way for a connection. Each takes a place at one of the upstream's gates.
	mostQuestions = 2
	// gatherTime is how long one that follows another waits for further requests.
	gatherTime = 20 * time.Millisecond
)

// An inquiry asks the origin about one track, for all the requests that came before it was sent.
type inquiry struct {
	// err is set before done is closed.
	done chan struct{}
	err  error
	// isSent needs the clearance's lock.
	isSent bool
}

// inquire gives a question about a track that has yet to be sent.
func (e *embargo) inquire(c *clearance, id chunk.TrackID) *inquiry {
	c.mu.Lock()
	defer c.mu.Unlock()
	earlier := slices.Clone(c.asking[id])
	if n := len(earlier); n > 0 && !earlier[n-1].isSent {
		return earlier[n-1]
	}
	q := &inquiry{done: make(chan struct{})}
	c.asking[id] = append(c.asking[id], q)
	go func() {
		defer close(q.done)
		awaitTurn(earlier)
		q.err = e.askOrigin(c, id, c.sendInquiry(q))
		c.endInquiry(id, q)
	}()
	return q
}

func awaitTurn(earlier []*inquiry) {
	if len(earlier) >= mostQuestions {
		<-earlier[len(earlier)-mostQuestions].done
	}
	if len(earlier) > 0 {
		time.Sleep(gatherTime)
	}
}

// sendInquiry closes a question to further requests, and gives the pass that it shows.
func (c *clearance) sendInquiry(q *inquiry) originapi.Pass {
	c.mu.Lock()
	defer c.mu.Unlock()
	q.isSent = true
	return c.trackless
}

func (c *clearance) endInquiry(id chunk.TrackID, q *inquiry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asking[id] = slices.DeleteFunc(c.asking[id], func(other *inquiry) bool { return other == q })
	if len(c.asking[id]) == 0 {
		delete(c.asking, id)
	}
	if q.err != nil {
		c.foundOpen.take(id)
	}
}

func (c *clearance) isAsking() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.asking) > 0
}

func (q *inquiry) await(ctx context.Context) error {
	select {
	case <-q.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	switch {
	case wire.Status(q.err) == http.StatusNotFound:
		return errNotInCatalogue
	case wire.Overloaded(q.err):
		return errTooManyFetches
	}
	return q.err
}
