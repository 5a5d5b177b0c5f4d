package tablet

import (
	"velmora.example/roadside.git/internal/model/experience"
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
	// paused and saysStalled are known only of a player that reports.
	paused, saysStalled bool
}

// takeWord takes a player's own word for where it is.
func (p *playhead) takeWord(now float64, word progress) {
	switch {
	case word.Stalled && (!p.saysStalled || p.paused):
		p.runsOut = now
	case word.Stalled:
	case word.Ahead > 0 || p.paused || p.saysStalled:
		p.runsOut = now + word.Ahead
	}
	if p.saysStalled && !word.Stalled {
		p.stalled = false
	}
	p.paused, p.saysStalled = word.Paused, word.Stalled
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
	if !wasPaused || p.saysStalled {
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
	awaitsPicture := f.rungs[0].isPicture && f.waiting[p.next] > 0
	awaited := awaitsPicture || p.saysStalled && len(f.waiting) > 0
	if !awaited || !p.started || p.paused || late <= 0 || late < leastStall && !p.stalled {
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
	if p.started && p.saysStalled { // It may be waiting for the sound, and will say when it plays.
		p.next = r.index + 1
		return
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
