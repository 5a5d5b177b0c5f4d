package fleet

import (
	"math/rand/v2"
	"net/http"
	"sync"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
)

// A node only passes tablets' reports on. Whoever sent one keeps it until the node has passed the leader's answer back.

// An outcome is what has become of a report that was to go to the leader.
type outcome uint8

const (
	undelivered outcome = iota
	// unsaved is one that the leader has, and wants again until the history has it on two disks.
	unsaved
	counted
)

// A reportSender is told the outcome of a report, and must not wait.
type reportSender func(*experience.Report, outcome)

// addReport needs the hub's lock. heldUp is the seconds for which it was on its way.
func (box *telemetry) addReport(report experience.Report, way string, heldUp float64, sender reportSender) {
	report.Age += float32(heldUp)
	report.Tidy()
	report.Arrive(now())
	report.From = way
	box.Reports, box.senders = append(box.Reports, report), append(box.senders, sender)
}

// tellSenders takes the leader's answer, which is nil if none came.
func (box *telemetry) tellSenders(answer *receipt) {
	outcomes := map[uint64]outcome{}
	if answer != nil {
		for _, id := range answer.Unsaved {
			outcomes[id] = unsaved
		}
	}
	for i, tell := range box.senders {
		result, isNamed := outcomes[box.Reports[i].ID]
		if answer != nil && !isNamed {
			result = counted
		}
		tell(&box.Reports[i], result)
	}
}

// takeReport takes one that has come over cellular, and answers when the leader has.
func (o *hub) takeReport(r *http.Request, report experience.Report) (custody experience.Custody, err error) {
	told := make(chan outcome, 1)
	report.IsLoss = false
	o.mu.Lock()
	hasRoom := len(o.outbox.Reports) < maxOutbox
	if hasRoom {
		o.outbox.addReport(report, wayOf(senderOf(r)), 0, func(_ *experience.Report, result outcome) { told <- result })
	}
	o.mu.Unlock()
	if !hasRoom {
		return custody, wire.Errorf(http.StatusServiceUnavailable, "too many reports wait for the leader")
	}
	select {
	case <-r.Context().Done():
		return custody, r.Context().Err()
	case <-o.stopped:
		return custody, errNoLeader
	case result := <-told:
		switch result {
		case undelivered:
			return custody, errNoLeader
		case unsaved:
			return experience.Custody{Waiting: []uint64{report.ID}}, nil
		default:
			return experience.Custody{Counted: []uint64{report.ID}}, nil
		}
	}
}

// A reportLine is one stream's part in this.
type reportLine struct {
	// The reader has transit and run, and the writer hasPromised.
	transit transit
	// run stands in for that of an access point of release 6, since one stream is one process's.
	run         uint64
	hasPromised bool

	mu      sync.Mutex
	counted []uint64
}

// addReports takes a beat's reports and counters. It needs the hub's lock.
func (o *hub) addReports(s *stream, beat *fleetapi.Beat, at float64) {
	line, service := &s.reports, beat.Service
	heldUp := line.transit.of(service.Uptime, at)
	counter := siteCounter{AP: s.ap, Run: service.Run, Sent: max(service.Sent, 0), Hit: max(service.Hit, 0), Age: float32(heldUp), Uptime: within(float32(service.Uptime), 1e9)}
	if service.Run == 0 {
		for line.run == 0 {
			line.run = rand.Uint64()
		}
		counter.Run, counter.Uptime = line.run, unknownUptime
	}
	if len(o.outbox.Counters) < maxOutbox {
		o.outbox.Counters = append(o.outbox.Counters, counter)
	}
	if len(beat.Reports) == 0 {
		return
	}
	way, sender := wayOf(viewing.Sender{Credential: s.caller.Subject()}), line.note
	if service.Run == 0 {
		sender = o.retry
	}
	for _, report := range allowed(beat.Reports, o.allowance(s.ap).reports, maxOutbox-len(o.outbox.Reports)) {
		o.outbox.addReport(report, way, heldUp, sender)
	}
}

// retry is the reportSender of an access point of release 6, which keeps none.
func (o *hub) retry(report *experience.Report, result outcome) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if result == undelivered && len(o.outbox.Reports) < maxOutbox {
		o.outbox.Reports, o.outbox.senders = append(o.outbox.Reports, *report), append(o.outbox.senders, o.retry)
	}
}

func (l *reportLine) note(report *experience.Report, result outcome) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if result == counted {
		l.counted = append(l.counted, report.ID)
	}
}

// tell adds to the answer to a beat.
func (l *reportLine) tell(news *fleetapi.News) {
	news.Confirms, l.hasPromised = !l.hasPromised, true
	l.mu.Lock()
	defer l.mu.Unlock()
	news.Counted, l.counted = l.counted, nil
}
