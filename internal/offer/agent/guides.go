package agent

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/guide"
)

// postAfter outlasts a whole fleet's return to its streams, which a connection for each one's guides made take
// over a minute. Meanwhile tablets keep the ways that they were told, which reach several minutes ahead.
const postAfter = time.Minute

// Guide asks the origin about the road ahead, and gives the encoded guide.Answer. The question goes up the
// stream, so it needs no connection of its own. The error is wire.Overloaded if the origin has no time for it.
func (a *Agent) Guide(ctx context.Context, ask *guide.Ask) ([]byte, error) {
	share, lostAt := a.guides.state()
	switch {
	case share == 0 && time.Since(lostAt) >= postAfter:
		// A node without a majority keeps no streams, but still guides.
		return a.config.Origin.Guide(ctx, ask)
	case rand.Float32() >= share:
		// That is all of them just after a stream is lost, when the nodes need their time for new streams.
		return nil, wire.ErrOverloaded
	case !a.guides.allowed.AllowN(time.Now(), ask.Work()):
		// The node would refuse it, after it had taken the uplink ahead of a heartbeat.
		return nil, wire.ErrOverloaded
	}
	encoded, err := wire.CBOR.Marshal(ask)
	if err != nil {
		return nil, err
	}
	return a.guides.ask(ctx, encoded, share)
}

// guideLine carries questions on whichever stream is open, and pairs them with their replies.
type guideLine struct {
	outbox  chan fleetapi.Question
	allowed *rate.Limiter

	mu sync.Mutex
	// share is the last that the open stream's node has told, or 0.
	share  float32
	lostAt time.Time
	lastID uint32
	// awaited has a channel for each question whose caller still waits.
	awaited map[uint32]chan []byte
}

func newGuideLine() *guideLine {
	// The one place is for an echo, which never waits.
	return &guideLine{
		outbox: make(chan fleetapi.Question, 1), allowed: rate.NewLimiter(guide.WorkPerSecond, guide.WorkBurst), awaited: map[uint32]chan []byte{},
	}
}

func (l *guideLine) state() (share float32, lostAt time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.share, l.lostAt
}

func (l *guideLine) ask(ctx context.Context, encoded []byte, share float32) ([]byte, error) {
	id, replied := l.await()
	defer l.forget(id)
	select {
	case l.outbox <- fleetapi.Question{ID: id, Ask: encoded, Share: share}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case answer := <-replied:
		if len(answer) == 0 {
			return nil, wire.ErrOverloaded
		}
		return answer, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *guideLine) await() (id uint32, replied <-chan []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastID++
	l.awaited[l.lastID] = make(chan []byte, 1)
	return l.lastID, l.awaited[l.lastID]
}

func (l *guideLine) forget(id uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.awaited, id)
}

// send puts questions on a stream until that fails.
func (l *guideLine) send(ctx context.Context, stream *fleetapi.Stream) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case question := <-l.outbox:
			share, _ := l.state()
			if share == 0 { // It is left from the last stream, and this node may not take questions.
				continue
			}
			err := stream.Send(fleetapi.Asking{Question: question})
			if err != nil {
				return err
			}
		}
	}
}

// hear takes what some news says of guides.
func (l *guideLine) hear(news *fleetapi.News) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if news.GuideShare > 0 {
		l.share = news.GuideShare
	}
	reply := news.Reply
	if reply == nil {
		return
	}
	if replied, waits := l.awaited[reply.ID]; waits {
		replied <- reply.Answer
		delete(l.awaited, reply.ID)
	}
	if reply.Echo {
		select {
		case l.outbox <- fleetapi.Question{ID: reply.ID}:
		default:
		}
	}
}

// lose notes the end of a stream.
func (l *guideLine) lose() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.share > 0 {
		l.share, l.lostAt = 0, time.Now()
	}
}
