package drill

import (
	"cmp"
	"errors"
	"io"
	"os"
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

// judgeAdmissions counts the admitted requests that were not served in time, and lays those that were
// never served at the door of a fault, if there is one.
func (j *judge) judgeAdmissions(histories []string, zero float64) error {
	var admitted, broken float64
	waits := map[scenario.Event][]float64{}
	each := func(e *history.Event) {
		r := e.Request
		if r.Admitted == 0 {
			return
		}
		admitted++
		served := e.Kind == history.Served
		if !served || r.Ended > r.Deadline {
			broken++
		}
		known := e.At - zero
		fault, found := faultAt(j.live.Events, e.AP, known)
		if found && !served {
			waits[fault] = append(waits[fault], min(known-due(fault), r.Ended))
		}
	}
	for _, path := range histories {
		if err := readHistory(path, each); err != nil {
			return err
		}
	}
	j.result.BrokenAdmissions = broken / max(admitted, 1)
	for fault, seconds := range waits {
		j.result.Notices = append(j.result.Notices, Notice{
			Event: fault.Kind, Target: fault.Target, AtS: fault.At,
			Requests: len(seconds), MedianS: score.Quantile(seconds, 0.5), LongestS: slices.Max(seconds),
		})
	}
	slices.SortFunc(j.result.Notices, func(a, b Notice) int { return cmp.Or(cmp.Compare(a.AtS, b.AtS), cmp.Compare(a.Target, b.Target)) })
	return nil
}

func readHistory(path string, each func(*history.Event)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for reader := history.NewReader(file); ; {
		e, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		each(&e)
	}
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
