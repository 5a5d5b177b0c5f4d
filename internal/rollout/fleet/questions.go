package fleet

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/guide"
)

// mostReplies is as many questions as an access point has under way. It has given up any beyond them.
const mostReplies = 32

// questions takes one stream's questions from its reader to the answerers, and their replies to its writer.
// So no beat waits for a guide.
type questions struct {
	guides  *guides
	ap      int32
	replies chan *fleetapi.Reply
	// decoding bounds the questions that are looked into. The rest are refused unread.
	decoding *rate.Limiter

	// toldShare is the writer's memory.
	toldShare float32

	mu sync.Mutex
	// echoID is that of the reply whose echo has been awaited since echoAsked, unless that is zero.
	echoID    uint32
	echoAsked time.Time
}

func newQuestions(g *guides, ap int32) *questions {
	return &questions{
		guides: g, ap: ap, replies: make(chan *fleetapi.Reply, mostReplies),
		decoding: rate.NewLimiter(2*guide.WorkPerSecond, 2*guide.WorkBurst),
	}
}

// take takes a question or an echo. It never waits, since the beats behind it would too.
func (q *questions) take(asked *fleetapi.Question) {
	if len(asked.Ask) == 0 {
		q.takeEcho(asked.ID)
	} else if q.submit(asked) != nil {
		q.send(&fleetapi.Reply{ID: asked.ID})
	}
}

func (q *questions) submit(asked *fleetapi.Question) error {
	if !q.decoding.Allow() {
		q.guides.node.metrics.guidesRefused.Inc()
		return wire.ErrOverloaded
	}
	if len(asked.Ask) > guide.MaxAskBytes {
		return wire.ErrTooLarge
	}
	next := &question{done: func(answer []byte) { q.reply(asked, answer) }}
	err := wire.CBOR.Unmarshal(asked.Ask, &next.ask)
	if err != nil {
		return err
	}
	return q.guides.submit(q.ap, next)
}

func (q *questions) reply(asked *fleetapi.Question, answer []byte) {
	echo := q.guides.answerers.count(asked.Share, answer != nil)
	if echo {
		q.mu.Lock()
		q.echoID, q.echoAsked = asked.ID, time.Now()
		q.mu.Unlock()
	}
	q.send(&fleetapi.Reply{ID: asked.ID, Answer: answer, Echo: echo})
}

func (q *questions) send(reply *fleetapi.Reply) {
	select {
	case q.replies <- reply:
	default:
	}
}

func (q *questions) takeEcho(id uint32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if id == q.echoID && !q.echoAsked.IsZero() {
		q.guides.answerers.echoed(time.Since(q.echoAsked))
		q.echoAsked = time.Time{}
	}
}

// shareNews gives the share to tell the agent, or 0 if it knows.
func (q *questions) shareNews() float32 {
	share := q.guides.answerers.share()
	if share == q.toldShare {
		return 0
	}
	q.toldShare = share
	return share
}
