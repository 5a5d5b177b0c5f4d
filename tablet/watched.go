package tablet

import (
	"net/http"
	"slices"

	"velmora.example/roadside.git/internal/experience"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/viewing"
	"velmora.example/roadside.git/internal/wire"
)

// A stock player says nothing of what it shows, so what it is given counts as watched. A player that begins its
// view with reportsKey, as the passenger's page does, is taken at its word instead.
const (
	reportsKey = "reports"
	// mostGiven is more chunks than a player has in its buffer.
	mostGiven      = 512
	maxReportBytes = 1 << 10
)

// given is a chunk that a player has had.
type given struct {
	viewing.Span
	rung int
	// byteRate is that of the largest rung of its ladder.
	byteRate float64
}

// countGiven takes in a chunk that the player is given.
func (f *feed) countGiven(part fetch.Part) {
	v, r := f.view, f.rungs[part.Rung]
	playing := r.Chunks[part.Index].Duration().Seconds()
	if !v.edition.viewed[r.Track] || playing == 0 {
		return
	}
	start := f.starts[part.Index]
	largest := r.largest.Chunks[min(int(part.Index), len(r.largest.Chunks)-1)]
	chunk := given{viewing.Span{From: start.Seconds(), To: f.starts[part.Index+1].Seconds()}, r.number, float64(largest.Size) / playing}
	if v.reports {
		v.given = append(v.given[max(len(v.given)-mostGiven, 0):], chunk)
		return
	}
	v.countWatched(v.passage.Give(chunk.Span), chunk)
}

// countWatched is the only place where viewing is counted.
func (v *View) countWatched(seconds float64, of given) {
	if seconds == 0 {
		return
	}
	t := v.tablet
	t.reporter.count(experience.PlayedSeconds, seconds)
	t.reporter.count(experience.InRung(of.rung), seconds)
	t.reporter.count(experience.WatchedBytes, seconds*of.byteRate)
	t.claimant.add(v.edition.Name, seconds)
}

// progress is the body of PUT /views/ID, in seconds. To send one again changes nothing.
type progress struct {
	// Shown is all that the view has shown so far.
	Shown float64 `json:"shown" wire:"required"`
	// At is the place in the film, and Ahead what the player has in hand from there.
	At     float64 `json:"at"`
	Ahead  float64 `json:"ahead"`
	Paused bool    `json:"paused"`
}

// putProgress answers once the time is in the spool.
func (t *Tablet) putProgress(_ http.ResponseWriter, r *http.Request) error {
	var p progress
	err := wire.JSON.Read(r, maxReportBytes, &p)
	if err != nil {
		return err
	}
	view := t.names.find(r.PathValue("id"))
	if view == nil {
		return errViewEnded
	}
	defer t.names.release(r.PathValue("id"))
	switch {
	case !view.reports:
		return wire.Errorf(http.StatusConflict, "this view was not begun with ?%s=1", reportsKey)
	case min(p.Shown, p.At, p.Ahead) < 0 || max(p.Shown, p.At, p.Ahead) > viewing.MostSeconds:
		return wire.Errorf(http.StatusBadRequest, "a view's times are from 0 to %d seconds", viewing.MostSeconds)
	}
	view.takeProgress(p)
	if !t.countShown(r.PathValue("id"), view, p) || !t.saveMeter() {
		return wire.Errorf(http.StatusServiceUnavailable, "the tablet can't save the viewing time")
	}
	return nil
}

// showing gives the chunk that the player has for a place in the film.
func (v *View) showing(at float64) (showing given) {
	for _, chunk := range slices.Backward(v.given) {
		showing = chunk
		if chunk.From <= at && at <= chunk.To {
			break
		}
	}
	return showing
}

func (v *View) takeProgress(p progress) {
	t := v.tablet
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range v.feeds {
		f.noteWait()
	}
	if p.Ahead > 0 || v.playhead.paused {
		v.playhead.runsOut = t.now() + p.Ahead
	}
	v.playhead.paused = p.Paused
}
