package originapi

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/guide"
)

const (
	// GuideWait is how long a guide may take, there and back. A later one is of little use in a short contact.
	GuideWait = time.Second
	// Refusing a guide costs a node a good part of answering it. So for each that it sheds, the client
	// drops the next droppedForEach itself, if they come within dropWithin. More would multiply the
	// loss from a moment's overload.
	droppedForEach = 3
	dropWithin     = 10 * time.Second
	// One shed guide in moveOdds has the client move to the next node. That is enough to even out the nodes'
	// loads. If all moved, each would soon keep a connection to every node.
	moveOdds = 8
	// mostOverdue answers show that the origin is behind, and more guides would only open more connections.
	mostOverdue = 2
)

// Guide asks any node about the road ahead, and gives the encoded guide.Answer. A tablet can do without,
// so nothing is repeated for an overloaded origin, and the error is then wire.Overloaded.
func (c *Client) Guide(ctx context.Context, ask *guide.Ask) ([]byte, error) {
	if c.restraint.drops() || c.late.count() >= mostOverdue {
		return nil, wire.ErrOverloaded
	}
	body, err := wire.CBOR.Marshal(ask)
	if err != nil {
		return nil, err
	}
	node := int(c.preferred.Load())
	request := Request{Method: http.MethodPost, Path: PathGuide, Body: net.Buffers{body}, optional: true}
	answer, err := c.read(ctx, request, ask.MaxAnswerBytes(), nil)
	// An origin that fails on every node is struggling too, or will be as it comes back.
	if err != nil && !final(err) && ctx.Err() == nil {
		c.restraint.shed()
	}
	if wire.Overloaded(err) && rand.IntN(moveOdds) == 0 {
		c.passOver(node)
	}
	return answer, err
}

// restraint counts the guides that a client has yet to drop for an overloaded origin's sake.
type restraint struct {
	mu    sync.Mutex
	owed  int
	until time.Time
}

func (r *restraint) shed() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.owed, r.until = droppedForEach, time.Now().Add(dropWithin)
}

// drops reports whether the next guide is one of them.
func (r *restraint) drops() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.owed == 0 || time.Now().After(r.until) {
		return false
	}
	r.owed--
	return true
}
