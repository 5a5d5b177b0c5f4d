package drill

import (
	"cmp"
	"slices"

	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/scenario"
	"velmora.example/roadside.git/internal/sim/score"
)

// A Notice says how soon tablets knew that a fault had broken their admitted requests. The times are
// from the fault, or from the request if that came later.
type Notice struct {
	Event  scenario.EventKind `json:"event"`
	Target int32              `json:"target"`
	AtS    float64            `json:"at_s"`

	Requests int     `json:"requests"`
	MedianS  float64 `json:"median_s"`
	LongestS float64 `json:"longest_s"`
}

// admissions counts the admitted requests, and keeps those that were not served in time.
type admissions struct {
	count  int
	broken []history.Event
}

func (a *admissions) see(e history.Event) {
	if e.Request.Admitted == 0 {
		return
	}
	a.count++
	if e.Kind != history.Served || e.Request.Ended > e.Request.Deadline {
		a.broken = append(a.broken, e)
	}
}

func (a *admissions) brokenShare() float64 { return float64(len(a.broken)) / float64(max(a.count, 1)) }

// notices lays the requests that were never served at the door of a fault, if there is one.
func (a *admissions) notices(events []scenario.Event, zero float64) (notices []Notice) {
	waits := map[scenario.Event][]float64{}
	for _, e := range a.broken {
		known := e.At - zero
		fault, found := faultAt(events, e.AP, known)
		if found && e.Kind != history.Served {
			waits[fault] = append(waits[fault], min(known-due(fault), e.Request.Ended))
		}
	}
	for fault, seconds := range waits {
		notices = append(notices, Notice{
			Event: fault.Kind, Target: fault.Target, AtS: fault.At,
			Requests: len(seconds), MedianS: score.Quantile(seconds, 0.5), LongestS: slices.Max(seconds),
		})
	}
	slices.SortFunc(notices, func(a, b Notice) int { return cmp.Or(cmp.Compare(a.AtS, b.AtS), cmp.Compare(a.Target, b.Target)) })
	return notices
}

// faultReach is how many seconds after a fault a broken request is put down to it. Few wait for longer.
const faultReach = 60

// faultAt gives the latest fault that had hit an access point, or the origin, by the given time.
func faultAt(events []scenario.Event, ap int32, at float64) (scenario.Event, bool) {
	for _, e := range slices.Backward(events) {
		hits := e.Kind == scenario.OriginDown || e.Target == ap && (e.Kind == scenario.APDown || e.Kind == scenario.Backhaul)
		if hits && due(e) <= at && at < e.At+faultReach {
			return e, true
		}
	}
	return scenario.Event{}, false
}
