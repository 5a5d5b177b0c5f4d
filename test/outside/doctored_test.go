//go:build linux

package outside

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/placement"
)

// find gives the last entry that matches, to be changed.
func find[T any](t *testing.T, list []T, matches func(T) bool) *T {
	t.Helper()
	for i, entry := range slices.Backward(list) {
		if matches(entry) {
			return &list[i]
		}
	}
	require.FailNow(t, "the run has no such entry, so it did not test this clause")
	return nil
}

func anyOf[T any](T) bool { return true }

// soundOffer is a final offer of some chunks, by an access point whose disk was never damaged.
func soundOffer(t *testing.T, r *record) *offer {
	return find(t, r.Offers, func(o offer) bool { return o.Census == final && o.count() > 0 && sound(r, o.AP) })
}

func sound(r *record, ap int) bool {
	return !slices.ContainsFunc(r.Faults, func(f fault) bool {
		return f.Node == apName(ap) && slices.Contains([]string{wiped, rolledBack, flipped}, f.Kind)
	})
}

// lastPublished is the title that is published again after the faults.
const lastPublished = "film1"

// doctors each make one small change to a clean record, which must break the clause that is its key.
var doctors = map[string]func(*testing.T, *record){
	"an access point sends the published bytes": func(t *testing.T, r *record) {
		find(t, r.Asks, func(a ask) bool { return a.Outcome == delivered }).Got = sum(nil)
	},
	"a playback has the bytes of the version that it began with": func(t *testing.T, r *record) {
		p := find(t, r.Plays, func(p play) bool { return p.Err == "" && p.Index == 0 })
		p.Got = sum(content(p.Title, p.Edition+1, 0))
	},
	"a playback begins on the current version": func(_ *testing.T, r *record) {
		r.Openings = append(r.Openings, opening{span: span{forever, forever}, Title: lastPublished, Status: http.StatusOK, Edition: 1})
	},
	"an offered chunk is held": func(t *testing.T, r *record) {
		a := find(t, r.Asks, func(a ask) bool { return a.Offered && sound(r, a.AP) })
		a.Verdict, a.Outcome = "not-held", ""
	},
	"an offer has only copies of the placement that it names": func(t *testing.T, r *record) {
		o := soundOffer(t, r)
		for track := range o.Placed {
			o.Placed[track] = chunk.Set{1<<titleChunks - 1}
		}
	},
	"every required copy is on offer while its placement is served": func(t *testing.T, r *record) {
		o := soundOffer(t, r)
		for track := range o.Placed {
			o.Placed[track] = nil
		}
	},
	"one that is behind the tablet gives it no placed copies": func(t *testing.T, r *record) {
		o := soundOffer(t, r)
		o.Sent = o.Number.Next()
	},
	"an access point with a sound disk never goes back": func(t *testing.T, r *record) {
		r.Offers = append(r.Offers, offer{span: span{forever, forever}, AP: soundOffer(t, r).AP})
	},
	"a number names one signed placement": func(_ *testing.T, r *record) {
		r.Activations = append(r.Activations, activation{Number: r.Activations[0].Number, Signed: true})
	},
	"each placement succeeds the one before it": func(t *testing.T, r *record) {
		a := find(t, r.Activations, func(a activation) bool { return a.Blob != nil })
		p, err := placement.Decode(a.Blob)
		require.NoError(t, err)
		p.Base = placement.Number{}
		a.Blob = p.Encode()
	},
	"a request has a verdict, or is given up, within 1 s": func(t *testing.T, r *record) {
		a := find(t, r.Asks, anyOf)
		a.VerdictAt += a.Starved + 1.1
	},
	"a tablet leaves a silent access point within 1 s": func(_ *testing.T, r *record) {
		for i := range r.HangUps {
			r.HangUps[i].To = r.HangUps[i].From + 4
		}
	},
	"with a majority of the origin up, the fallback comes in time": func(t *testing.T, r *record) {
		p := find(t, r.Plays, func(p play) bool { return p.Title != "film0" && p.Tablet == "tablet0" })
		p.span, p.Starved = span{forever, forever + playerLimit + 1}, 0
	},
	"a look-up reflects every acknowledged change": func(t *testing.T, r *record) {
		find(t, r.Lookups, func(l lookup) bool { return l.Title == lastPublished }).Version = 1
	},
	"in the end each origin node alone has every acknowledged chunk": func(t *testing.T, r *record) {
		find(t, r.Reads, func(r read) bool { return r.Alone }).Status = http.StatusNotFound
	},
	"an admitted copy comes in time, unless a switch drops it": func(t *testing.T, r *record) {
		a := *find(t, r.Asks, func(a ask) bool { return a.Placed && a.Outcome == delivered && sound(r, a.AP) })
		a.span, a.Looked, a.VerdictAt, a.Starved, a.Outcome = span{forever + 1, forever + 1}, forever+1, forever+1, 0, "radio-busy"
		r.Asks = append(r.Asks, a)
	},
	"a withdrawal comes by the deadline": func(_ *testing.T, r *record) {
		r.Asks = append(r.Asks, ask{span: span{forever + 1, forever + 1.5}, Looked: forever + 1, Verdict: admitted, Outcome: "no-backhaul"})
	},
	"away from faults, 95% of admitted relays are kept": func(_ *testing.T, r *record) {
		const unharmed = -1 // Any real access point may have had its bits flipped, which would excuse it.
		withdrawn := ask{span: span{2 * forever, 2 * forever}, AP: unharmed, Looked: 2 * forever, Verdict: admitted, Outcome: "no-room"}
		r.Asks = append(r.Asks, slices.Repeat([]ask{withdrawn}, len(r.Asks)/10)...)
	},
	"a daemon exits only if bits on its disk were flipped": func(_ *testing.T, r *record) {
		r.Faults = append(r.Faults, fault{span{forever, forever}, "origin0", overrun}, fault{span{forever, forever}, "origin0", exited})
	},
	"a cut of 5% is repaired with no shortfall":              func(_ *testing.T, r *record) { r.Reports[len(r.Reports)-1].Repair = "shortfall" },
	"after repair every target is on offer":                  loseHalf,
	"after repair an early chunk has the copies that it had": loseHalf,
	"after repair only extra copies are missing":             loseHalf,
}

func loseHalf(_ *testing.T, r *record) {
	r.Offers = slices.DeleteFunc(r.Offers, func(o offer) bool { return o.Census == final && o.AP%2 == 0 })
}

func testDoctored(t *testing.T, path string, doctors map[string]func(*testing.T, *record)) {
	for says, doctor := range doctors {
		t.Run(says, func(t *testing.T) {
			r, err := loadRecord(path)
			require.NoError(t, err)
			doctor(t, &r)
			require.Contains(t, judgeRecord(&r).broken(), says)
		})
	}
}
