//go:build linux

package outside

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// The documented limits, in seconds. The time that a process waited for a processor is taken off first.
const (
	verdictP99  = 0.1
	silence     = 1.0
	openLimit   = 8 + silence
	chunkLimit  = 30 + silence
	playerLimit = 5 + silence
	// lateBy is how long after its deadline an access point goes on with a request.
	lateBy = 0.25
	// silentNode is what a client loses on an origin node that does not answer.
	silentNode = 2.0
	// restart is how long after a fault an origin node is taken to be still recovering.
	restart = 15.0
)

func (j *judge) times() {
	var raw, net, unstarved []float64
	var taken []ask
	for _, a := range j.Asks {
		verdict := a.VerdictAt - a.From
		j.check(promptNo, "a request has a verdict, or is given up, within 1 s", verdict-a.Starved <= silence, a)
		if a.Verdict == admitted {
			j.check(promptNo, "an admitted request ends within 1 s of its deadline", a.took()-a.Starved <= a.Within+silence, a)
		}
		if !j.suffered(apName(a.AP), span{a.Looked, a.To}, killed, paused, wiped, rolledBack, flipped, exited, lostForGood) {
			raw, net = append(raw, verdict), append(net, verdict-a.Starved)
			if a.Starved < silence { // Beyond that, either end may rightly take the other for gone.
				j.check(promptNo, "a running access point gives a reason", a.Verdict != broken && a.Outcome != broken, a)
			}
			if a.Verdict == admitted && a.Starved < verdictP99 {
				taken = append(taken, a)
			}
			if a.Starved < verdictP99/10 {
				unstarved = append(unstarved, verdict)
			}
		}
	}
	j.admissions(taken)
	j.hangUps()
	j.check(promptNo, "99% of a running access point's verdicts take at most 100 ms", quantile(net, 0.99) <= verdictP99, quantile(net, 0.99))
	j.remarks = append(j.remarks, "verdicts as measured: "+spread(raw), "those with under 10 ms of starvation: "+spread(unstarved))
	for _, o := range j.Openings {
		j.check(promptNo, "a player that opens a title has an answer within 8 s", o.took()-o.Starved <= openLimit, o)
		// A tablet that is told to stop gives an open request an error.
		if j.originsTroubled(o.span) == 0 && !j.suffered(o.Tablet, o.span) && !strings.HasSuffix(o.Tablet, roadsideOnly) && o.Starved < silence {
			j.check(promptNo, "a title opens while the origin is whole", o.Status == http.StatusOK || o.Status == http.StatusNotFound, o)
		}
	}
	for _, c := range j.Changes {
		if c.Verb == publish && !c.Killed && j.originsTroubled(c.span) <= 1 && c.Starved < silence {
			j.check(nothingLost, "with a majority of the origin up, a publish is acknowledged", c.Err == "", c.span, c.Title, c.Err)
		}
	}
	for _, p := range j.Plays {
		j.check(promptNo, "a player has a chunk or an error within 30 s", p.took()-p.Starved <= chunkLimit, p)
		if j.suffered(p.Tablet, p.span) {
			continue // A view ends with its tablet's process.
		}
		if troubled := j.originsTroubled(p.span); troubled <= 1 && !strings.HasSuffix(p.Tablet, roadsideOnly) && !purged(j.Changes, p.Title, p.Edition, p.To) {
			limit := playerLimit + silentNode*float64(troubled)
			j.check(promptNo, "with a majority of the origin up, the fallback comes in time", p.Err == "" && p.took()-p.Starved <= limit, p)
		}
	}
}

// admissions judges the requests that running access points took on. No radio is ever slowed here, so
// only a switch may cost a placed copy. A busy origin is a slow link, and so may cost a few relays.
func (j *judge) admissions(asks []ask) {
	relays, kept := 0, 0
	for _, a := range asks {
		ap, published := apName(a.AP), j.tracks[a.Chunk.Track]
		if a.Outcome != delivered {
			j.check(promptNo, "a withdrawal comes by the deadline", a.took()-a.Starved <= a.Within+lateBy, a)
		}
		switch {
		case j.suffered(ap, span{0, a.To}, flipped):
		case a.Placed:
			onTime := a.Outcome == delivered && a.took()-a.Starved <= a.Within+lateBy
			j.check(promptNo, "an admitted copy comes in time, unless a switch drops it", onTime || a.Switched && a.Outcome == "not-held", a)
		case j.originsTroubled(a.span) == 0 && !j.suffered(ap, span{a.From - restart, a.To}) && !purged(j.Changes, published.Title, published.Edition, a.To):
			if relays++; a.Outcome == delivered {
				kept++
			}
		}
	}
	j.check(promptNo, "away from faults, 95% of admitted relays are kept", relays-kept <= max(relays/20, 1), kept, relays)
	j.remarks = append(j.remarks, fmt.Sprintf("relays admitted away from faults: %d, of which %d were kept", relays, kept))
}

// hangUps makes no allowance for starvation.
func (j *judge) hangUps() {
	var took []float64
	for _, h := range j.HangUps {
		took = append(took, h.took())
	}
	if len(took) > 0 {
		j.check(promptNo, "a tablet leaves a silent access point within 1 s", slices.Min(took) <= silence, took)
		j.remarks = append(j.remarks, "waits for a silent access point: "+spread(took))
	}
}

func (j *judge) originsTroubled(during span) (n int) {
	for i := range 3 {
		if j.suffered(fmt.Sprint("origin", i), span{during.From - restart, during.To}) {
			n++
		}
	}
	return n
}

func spread(seconds []float64) string {
	return fmt.Sprintf("%d, median %.1f ms, p99 %.1f ms, most %.0f ms", len(seconds), 1e3*quantile(seconds, 0.5), 1e3*quantile(seconds, 0.99), 1e3*quantile(seconds, 1))
}

func quantile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)-1))]
}
