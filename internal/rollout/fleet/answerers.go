package fleet

import (
	"context"
	"log/slog"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/guide"
)

const (
	// guideTurnWait is short, since a tablet plans without its guide after a fifth of a second.
	guideTurnWait = 250 * time.Millisecond
	// queuedPerWorker is more than one answers in guideTurnWait.
	queuedPerWorker = 4096
	// easyGuidesPerCore a second take about a twentieth of a node, so holding them back would cure no delay.
	easyGuidesPerCore = 250
)

// A question is a checked Ask on its way to a worker.
type question struct {
	ask guide.Ask
	at  time.Time
	// done gets the encoded answer, or nil if there was no time for it. It must not block.
	done func(answer []byte)
}

// answerers are the workers that answer questions in turn. They leave half of the cores to heartbeats and
// chunks. A gate would do that too, but each of its turns waits behind all else that is ready to run.
type answerers struct {
	metrics *metrics
	log     *slog.Logger
	city    func() guide.City
	workers int
	queue   chan *question

	mu       sync.Mutex
	throttle *guide.Throttle
}

func newAnswerers(m *metrics, log *slog.Logger, city func() guide.City) *answerers {
	cores := runtime.GOMAXPROCS(0)
	workers := max(cores/2, 1)
	return &answerers{
		metrics: m, log: log, city: city, workers: workers, queue: make(chan *question, workers*queuedPerWorker),
		throttle: guide.NewThrottle(now(), float64(easyGuidesPerCore*cores)),
	}
}

// submit never blocks.
func (a *answerers) submit(q *question) {
	q.at = time.Now()
	select {
	case a.queue <- q:
	default:
		a.refuse(q)
	}
}

func (a *answerers) refuse(q *question) {
	a.metrics.guidesRefused.Inc()
	q.done(nil)
}

// run answers until ctx ends.
func (a *answerers) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range a.workers {
		workers.Go(func() { a.work(ctx) })
	}
	workers.Wait()
}

func (a *answerers) work(ctx context.Context) {
	var answer guide.Answer // Growing its memory anew each time was most of a node's garbage.
	for {
		select {
		case <-ctx.Done():
			return
		case q := <-a.queue:
			// A late answer still serves the next plan, so it is only worth refusing for the sake of others.
			if time.Since(q.at) > guideTurnWait && len(a.queue) > 0 {
				a.refuse(q)
				continue
			}
			encoded := a.answer(&q.ask, &answer)
			if encoded == nil {
				a.refuse(q)
				continue
			}
			a.metrics.guides.Inc()
			q.done(encoded)
		}
	}
}

// answer gives nil for a question that panics. Answering changes nothing that is shared, so it is safe to go on, and
// a question that ended its node would be put to the next.
func (a *answerers) answer(ask *guide.Ask, scratch *guide.Answer) (encoded []byte) {
	defer func() {
		if cause := recover(); cause != nil {
			a.log.Error("a guide failed", "panic", cause, "stack", string(debug.Stack()))
			*scratch = guide.Answer{}
		}
	}()
	city := a.city()
	city.Answer(ask, scratch)
	encoded, _ = wire.CBOR.Marshal(scratch) // Numbers always encode.
	return encoded
}

// count tells the throttle how a stream's question ended, and reports whether to ask for an echo.
func (a *answerers) count(share float32, answered bool) (echo bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if answered {
		return a.throttle.Answered(share)
	}
	a.throttle.Refused(share)
	return false
}

func (a *answerers) echoed(after time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.throttle.Echoed(after.Seconds())
}

func (a *answerers) share() float32 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.throttle.Share(now())
}
