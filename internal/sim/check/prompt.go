package check

import (
	"cmp"

	"velmora.example/roadside.git/internal/model/history"
)

const (
	// verdictSeconds is the time within which all but slowShare of live access points' verdicts must come.
	verdictSeconds, slowShare = 0.1, 0.01
	// fewestSlow is the number of slow verdicts that one hiccup can cause, however short the history.
	fewestSlow = 10
)

// Requests counts requests for chunks by how they ended. Those that the tablet itself ended, as by
// leaving range, are not recorded.
type Requests struct {
	// OnTime and Late were admitted and served, by their deadline or after it.
	OnTime int `json:"on_time"`
	Late   int `json:"late"`
	// Refused were never admitted, and Withdrawn were refused after they had been.
	Refused   int `json:"refused"`
	Withdrawn int `json:"withdrawn"`
	// GivenUp were ended by the tablet's own timers.
	GivenUp int `json:"given_up"`
}

// verdicts follows how soon requests were first admitted or refused.
type verdicts struct {
	all, slow int
	lastSlow  history.Event
}

// waited judges a wait in which nothing at all was heard, or asked for.
func (c *Checker) waited(e *history.Event) {
	c.expect(PromptNo, e.Took <= SilenceSeconds+c.slack, e,
		"tablet %d waited %.2f s without word for chunk %d of track %d (%s, access point %d)", e.Tablet, e.Took, e.Index, e.Track, e.Kind, e.AP)
}

func (c *Checker) unserved(e *history.Event) {
	c.waited(e)
	c.requested(e)
}

// requested times a request by itself, whatever else was said on its connection.
func (c *Checker) requested(e *history.Event) {
	r := e.Request
	if r == (history.Request{}) {
		return
	}
	c.report.Requests.count(e)
	verdict := cmp.Or(r.Admitted, r.Ended)
	c.expect(PromptNo, verdict <= SilenceSeconds+c.slack, e,
		"tablet %d waited %.2f s for access point %d's verdict on chunk %d of track %d", e.Tablet, verdict, e.AP, e.Index, e.Track)
	if r.Admitted > 0 {
		overdue := r.Ended - max(r.Deadline, r.Admitted)
		c.expect(PromptNo, overdue <= SilenceSeconds+c.slack, e,
			"access point %d admitted tablet %d's request for chunk %d of track %d, which was still open %.2f s after its deadline",
			e.AP, e.Tablet, e.Index, e.Track, overdue)
	} else if e.Kind == history.GaveUp && e.Took > verdict/2 {
		return // The whole connection was silent, so this access point was not live.
	}
	if c.verdicts.all++; verdict > verdictSeconds+c.slack {
		c.verdicts.slow, c.verdicts.lastSlow = c.verdicts.slow+1, *e
	}
}

func (r *Requests) count(e *history.Event) {
	switch {
	case e.Kind == history.GaveUp:
		r.GivenUp++
	case e.Kind == history.Refused && e.Request.Admitted > 0:
		r.Withdrawn++
	case e.Kind == history.Refused:
		r.Refused++
	case e.Request.Ended > e.Request.Deadline:
		r.Late++
	default:
		r.OnTime++
	}
}

func (c *Checker) judgeVerdicts() {
	if v := &c.verdicts; v.all > 0 {
		c.expect(PromptNo, float64(v.slow) <= max(slowShare*float64(v.all), fewestSlow), &v.lastSlow,
			"%d of %d verdicts took over %.2f s, the last from access point %d", v.slow, v.all, verdictSeconds+c.slack, v.lastSlow.AP)
	}
}
