package ap

import (
	"bytes"
	"cmp"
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
	// The clearance's lock guards the rest.
	isSent bool
	// hasPass says that it showed a good one, so that its yes leaves a permit.
	hasPass bool
}

// inquire gives a question about a track. It is fresh if it has yet to be sent, and otherwise it has shown a good pass.
// The question outlives its request, so that a slow answer still settles a doubted pass.
func (e *embargo) inquire(c *clearance, id chunk.TrackID) (q *inquiry, isFresh bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	earlier := slices.Clone(c.asking[id])
	if len(earlier) > 0 {
		last := earlier[len(earlier)-1]
		if !last.isSent || last.hasPass {
			return last, !last.isSent
		}
	}
	q = &inquiry{done: make(chan struct{})}
	c.asking[id] = append(c.asking[id], q)
	go func() {
		defer close(q.done)
		awaitTurn(earlier)
		shown := c.sendInquiry(id, q)
		q.err = e.askOrigin(c, id, shown)
		c.endInquiry(id, q, shown.pass)
	}()
	return q, true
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
func (c *clearance) sendInquiry(id chunk.TrackID, q *inquiry) doubtedPass {
	c.mu.Lock()
	defer c.mu.Unlock()
	shown := *cmp.Or(c.doubted[id], &doubtedPass{pass: c.trackless})
	q.isSent, q.hasPass = true, shown.isGood
	return shown
}

// endInquiry takes the outcome of a question that showed a pass, which may be nil.
func (c *clearance) endInquiry(id chunk.TrackID, q *inquiry, pass originapi.Pass) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asking[id] = slices.DeleteFunc(c.asking[id], func(other *inquiry) bool { return other == q })
	if len(c.asking[id]) == 0 {
		delete(c.asking, id)
	}
	if q.err != nil {
		delete(c.foundOpen, id)
	}
	shown := c.doubted[id]
	wasRefused := wire.Status(q.err) == http.StatusNotFound && shown != nil && bytes.Equal(pass, shown.pass)
	if wasRefused {
		shown.permit = permit{}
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
