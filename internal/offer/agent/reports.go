package agent

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/experience"
)

// Times are in seconds.
const (
	// mostReports is an hour's of 34 tablets that play, and a few megabytes.
	mostReports = 8192
	// repeatAfter is the wait for the leader's word on a report.
	repeatAfter = 10
	// A process that has not run for longestStandstill has been paused. The hellos that waited for it are read within staleFor.
	longestStandstill, staleFor = 3, 1
)

// A reportQueue keeps tablets' reports until the leader has them.
type reportQueue struct {
	mu sync.Mutex
	// waiting is in order of arrival, and isWaiting has its IDs.
	waiting   []*heldReport
	isWaiting map[uint64]bool
	// counted and countedBefore have the IDs that have lately left, for the tablets that ask.
	counted, countedBefore map[uint64]bool
	// loss stands for those that there was no room for, until it is sent.
	loss *heldReport
	pace *rate.Limiter
	// isOpen is set once the stream's node has said whether it confirms.
	isOpen, confirms bool
	// ranAt is when the process was last seen to run, and wokeAt when its last pause ended.
	ranAt, wokeAt time.Time
}

type heldReport struct {
	experience.Report
	// sentAt is zero until it is sent on this stream.
	sentAt time.Time
}

func newReportQueue() *reportQueue {
	return &reportQueue{
		isWaiting: map[uint64]bool{}, counted: map[uint64]bool{}, ranAt: time.Now(),
		pace: rate.NewLimiter(fleetapi.ReportsPerSecond*0.8, 4*fleetapi.MaxObserved),
	}
}

// take adds a report, which may be nil, and says what has become of it and of others.
func (q *reportQueue) take(report *experience.Report, awaited []uint64) (custody experience.Custody) {
	q.mu.Lock()
	defer q.mu.Unlock()
	isCounted := func(id uint64) bool { return q.counted[id] || q.countedBefore[id] }
	if report != nil {
		// A hello that has waited for a paused process has the wrong age. A tablet that says what its report covers sends it again.
		mayBeStale := report.Covers > 0 && q.noteRunning() < staleFor*time.Second
		if !mayBeStale && !q.isWaiting[report.ID] && !isCounted(report.ID) {
			report.Tidy()
			report.Arrive(steadySeconds())
			report.IsLoss = false
			q.add(&heldReport{Report: *report})
		}
		awaited = append(awaited, report.ID)
	}
	for _, id := range awaited {
		if isCounted(id) {
			custody.Counted = append(custody.Counted, id)
		} else if q.isWaiting[id] {
			custody.Waiting = append(custody.Waiting, id)
		}
	}
	return custody
}

func (q *reportQueue) add(r *heldReport) {
	if len(q.waiting) >= mostReports {
		q.noteLoss(&q.waiting[0].Report)
		delete(q.isWaiting, q.waiting[0].ID)
		q.waiting[0], q.waiting = nil, q.waiting[1:]
	}
	q.waiting, q.isWaiting[r.ID] = append(q.waiting, r), true
}

// noteLoss widens the loss to a report's time.
func (q *reportQueue) noteLoss(lost *experience.Report) {
	at := steadySeconds()
	lost.Depart(at)
	from, to := lost.Period(at)
	if q.loss != nil {
		q.loss.Depart(at)
		began, ended := q.loss.Period(at)
		from, to = min(from, began), max(to, ended)
	}
	q.loss = &heldReport{Report: experience.Report{ID: experience.NextID(0, rand.Uint64()), IsLoss: true, Age: float32(at - to), Covers: float32(to - from)}}
	q.loss.Arrive(at)
}

// due gives those for the next beat: the new ones, and then those that have waited longest for an answer.
func (q *reportQueue) due() (reports []experience.Report) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.isOpen {
		return nil
	}
	if q.loss != nil {
		q.waiting, q.isWaiting[q.loss.ID], q.loss = append(q.waiting, q.loss), true, nil
	}
	at := time.Now()
	due := slices.DeleteFunc(slices.Clone(q.waiting), func(r *heldReport) bool { return at.Sub(r.sentAt) < repeatAfter*time.Second })
	slices.SortStableFunc(due, func(a, b *heldReport) int { return a.sentAt.Compare(b.sentAt) })
	due = due[:min(len(due), fleetapi.MaxObserved, int(q.pace.TokensAt(at)))]
	q.pace.AllowN(at, len(due))
	var sent []uint64
	for _, r := range due {
		r.sentAt = at
		r.Depart(steadySeconds())
		reports, sent = append(reports, r.Report), append(sent, r.ID)
	}
	if !q.confirms {
		q.release(sent)
	}
	return reports
}

func (q *reportQueue) hear(news *fleetapi.News) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isOpen, q.confirms = true, cmp.Or(q.confirms, news.Confirms)
	q.release(news.Counted)
}

func (q *reportQueue) release(ids []uint64) {
	if len(ids) == 0 {
		return
	}
	if len(q.counted) >= mostReports {
		q.counted, q.countedBefore = map[uint64]bool{}, q.counted
	}
	for _, id := range ids {
		delete(q.isWaiting, id)
		q.counted[id] = true
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(r *heldReport) bool { return !q.isWaiting[r.ID] })
}

// loseStream has all sent again on the next.
func (q *reportQueue) loseStream() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isOpen, q.confirms = false, false
	for _, r := range q.waiting {
		r.sentAt = time.Time{}
	}
}

func (q *reportQueue) watchForPauses(ctx context.Context) {
	for pause.For(ctx, heartbeat) {
		q.mu.Lock()
		q.noteRunning()
		q.mu.Unlock()
	}
}

// noteRunning gives the time since the last pause.
func (q *reportQueue) noteRunning() time.Duration {
	at := time.Now()
	if at.Sub(q.ranAt) > longestStandstill*time.Second {
		q.wokeAt = at
	}
	q.ranAt = at
	return at.Sub(q.wokeAt)
}
