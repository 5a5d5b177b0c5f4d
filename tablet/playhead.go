package tablet

import (
	"velmora.example/roadside.git/internal/experience"
)

// leastStall is a wait that a player's own start-up hides, in seconds.
const leastStall = 0.25

// playhead works out what a view's passenger gets, from its player's requests for the picture. A stream's
// clock won't do: that is put forward to make chunks come sooner. The tablet's lock guards it.
type playhead struct {
	// lookup is the seconds that the title took to open, and firstAsked when a chunk was first asked for.
	lookup, firstAsked float64
	started            bool
	// The player has all before chunk next, and has played it by runsOut.
	next    int32
	runsOut float64
	stalled bool
	// paused is known only of a player that reports.
	paused bool
}

// noteAsk must come before the request counts as waiting.
func (f *feed) noteAsk(r *request) {
	p := &f.view.playhead
	if !f.rungs[0].isPicture {
		return
	}
	if p.firstAsked == 0 {
		p.firstAsked = r.asked
	}
	// A stalled player that gave a request up tries again within seconds.
	retrying := p.stalled && r.asked < p.runsOut+idleAfter
	wasPaused := r.index == p.next && r.asked > p.runsOut && f.waiting[r.index] == 0 && !retrying
	if !wasPaused {
		return
	}
	p.runsOut, p.stalled = r.asked, false
	if r.isStockPlayer() {
		p.runsOut += resumeLead
	}
}

// noteWait counts the time for which the player has had nothing to show.
func (f *feed) noteWait() {
	t, p := f.view.tablet, &f.view.playhead
	late := t.now() - p.runsOut
	if !f.rungs[0].isPicture || !p.started || p.paused || f.waiting[p.next] == 0 || late <= 0 || late < leastStall && !p.stalled {
		return
	}
	if !p.stalled {
		t.reporter.count(experience.Stalls, 1)
	}
	t.reporter.count(experience.StalledSeconds, late)
	p.runsOut += late
	p.stalled = true
}

// notePlayed moves the playhead past a chunk that the player is given, unless it is there already.
func (f *feed) notePlayed(r *request) {
	t, p := f.view.tablet, &f.view.playhead
	again := p.started && r.index < p.next && r.index >= p.next-nearby
	if !f.rungs[0].isPicture || again {
		return
	}
	f.noteWait()
	now := t.now()
	if !p.started && !f.view.reopened {
		t.reporter.countStart(p.lookup + now - p.firstAsked)
	}
	if !p.started || r.index != p.next {
		p.runsOut = now
	}
	if !r.isStockPlayer() && f.stream != nil { // A caller of Play keeps the stream's clock.
		p.runsOut = max(p.runsOut, f.stream.due)
	}
	playing := f.rungs[0].Chunks[r.index].Duration().Seconds()
	p.runsOut = max(p.runsOut, now) + playing
	p.next = r.index + 1
	p.started, p.stalled = true, false
}
