package tablet

import (
	"math"
	"time"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/meter"
)

// leastStall is a wait that a player's own start-up hides, in seconds.
const leastStall = 0.25

// rounding is more than a time can change by, if a chunk's length is added to it and taken off again.
const rounding = 1e-6

// playhead works out what a view's passenger gets, from its player's requests for picture and sound. A loader's
// clock won't do: that is put forward to make chunks come sooner. The engine's lock guards it.
type playhead struct {
	started bool
	// The player has all before chunk next, and has played it by runsOut.
	next    int32
	runsOut float64
	// nextStart is when in the film that chunk begins.
	nextStart time.Duration
	stalled   bool
	// jumped says that the last chunk was the first, or followed a seek.
	jumped bool
	// countedTo is the end of the stalled time that has been counted.
	countedTo float64
	// paused and saysStalled are known only of a player that reports.
	paused, saysStalled bool
}

// takeWord takes a player's own word for where it is.
func (p *playhead) takeWord(now float64, word meter.Progress) {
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
	if !f.rungs[0].IsPicture {
		f.noteSoundAsked(r)
		return
	}
	if o := f.view.opening; o.FirstAsked == 0 {
		o.FirstAsked = r.asked
	}
	// A stalled player that gave a request up tries again within seconds.
	retrying := p.stalled && r.asked < p.runsOut+idleAfter
	wasPaused := r.index == p.next && r.asked > p.runsOut && f.waiting[r.index] == 0 && !retrying
	if !wasPaused || p.saysStalled {
		return
	}
	p.runsOut, p.stalled = r.asked, false
	if r.IsHLSPlayer() {
		p.runsOut += resumeLead
	}
}

// needsBy gives when the player runs out without a chunk of sound.
func (f *feed) needsBy(index int32) float64 {
	p := &f.view.playhead
	return p.runsOut - max(p.nextStart-f.starts[index], 0).Seconds()
}

// noteSoundAsked gives a lead to sound that the picture says nothing of: at a start or a seek, or after a pause.
func (f *feed) noteSoundAsked(r *request) {
	p := &f.view.playhead
	if !f.isSound || f.view.chosen.Reports {
		return
	}
	_, wasAsked := f.leadEnds[r.index]
	retrying := p.stalled && r.asked < p.countedTo+idleAfter
	switch {
	case wasAsked && (retrying || f.waiting[r.index] > 0):
	case p.started && r.index == f.afterAsked && r.asked <= f.needsBy(r.index):
		f.leadEnds[r.index] = f.leadEnds[r.index-1]
	default:
		f.leadEnds[r.index] = r.asked + resumeLead
	}
	f.afterAsked = r.index + 1
}

// soundRunsOut gives when the player stops for sound that it is waiting for, or infinity.
func (v *View) soundRunsOut() float64 {
	at := math.Inf(1)
	for _, f := range v.feeds {
		for index := range f.waiting {
			leadEnds, isSound := f.leadEnds[index]
			if isSound {
				at = min(at, max(f.needsBy(index), leadEnds))
			}
		}
	}
	return at
}

// noteWait counts the time for which the player has had nothing to show.
func (f *feed) noteWait() {
	eng, p := f.view.engine, &f.view.playhead
	now, stops := eng.now(), f.view.soundRunsOut()
	awaitsPicture := f.rungs[0].IsPicture && f.waiting[p.next] > 0
	if awaitsPicture || p.saysStalled && len(f.waiting) > 0 {
		stops = min(stops, p.runsOut)
	}
	late := now - max(stops, p.countedTo)
	if !p.started || p.paused || late <= 0 || late < leastStall && !p.stalled {
		return
	}
	if !p.stalled {
		eng.reporter.Count(experience.Stalls, 1)
	}
	eng.reporter.Count(experience.StalledSeconds, late)
	p.runsOut += late
	p.stalled, p.countedTo = true, now
}

// countStart counts each view once, however often it leaves memory. After a restart, only its watch knows whether it had begun.
func (v *View) countStart(now float64) {
	o := v.opening
	if !o.IsOver && (!v.reopened || !v.watch.MayHaveBegun()) {
		v.engine.reporter.CountStart(o.Lookup + now - o.FirstAsked)
	}
	o.IsOver = true
}

// notePlayed moves the playhead past a chunk that the player is given, unless it is there already.
func (f *feed) notePlayed(r *request) {
	eng, p := f.view.engine, &f.view.playhead
	again := p.started && r.index < p.next && r.index >= p.next-nearby
	if f.isSound && !f.view.chosen.Reports {
		f.noteSoundPlayed(r)
	}
	if !f.rungs[0].IsPicture || again {
		return
	}
	f.noteWait()
	now := eng.now()
	f.view.countStart(now)
	if p.started && p.saysStalled { // It may be waiting for the sound, and will say when it plays.
		p.next = r.index + 1
		return
	}
	p.jumped = !p.started || r.index != p.next
	if p.jumped {
		p.runsOut = now
	}
	if !r.IsHLSPlayer() && f.loader != nil { // A caller of Play keeps the loader's clock.
		p.runsOut = max(p.runsOut, f.loader.due)
	}
	playing := f.rungs[0].Chunks[r.index].Duration().Seconds()
	p.runsOut = max(p.runsOut, now) + playing
	p.next, p.nextStart = r.index+1, f.starts[r.index+1]
	p.started, p.stalled = true, p.stalled && f.view.soundRunsOut() <= now+rounding
}

// noteSaved counts the time for which a chunk that was in hand has waited for the disk, while its player had nothing to show.
// It takes the lock.
func (f *feed) noteSaved(index int32, began float64) {
	eng, p := f.view.engine, &f.view.playhead
	now := eng.now()
	if now-began < leastStall || !f.rungs[0].IsPicture {
		return
	}
	eng.mu.Lock()
	defer eng.mu.Unlock()
	stops := max(began, p.countedTo)
	if !p.saysStalled {
		stops = max(stops, p.runsOut-f.rungs[0].Chunks[index].Duration().Seconds())
	}
	late := now - stops
	if index != p.next-1 || p.paused || late < leastStall {
		return
	}
	p.runsOut += late
	if p.jumped {
		return
	}
	if goesOn := p.stalled || p.countedTo > max(stops-leastStall, 0); !goesOn {
		eng.reporter.Count(experience.Stalls, 1)
	}
	eng.reporter.Count(experience.StalledSeconds, late)
	p.stalled, p.countedTo = p.stalled || p.saysStalled, now
}

// noteSoundPlayed ends a stall that was only for this chunk.
func (f *feed) noteSoundPlayed(r *request) {
	p := &f.view.playhead
	f.noteWait()
	delete(f.leadEnds, r.index)
	p.stalled = p.stalled && min(p.runsOut, f.view.soundRunsOut()) <= f.view.engine.now()
}

// CountGiven takes in a chunk that the player is about to be given, provided that the saves under way succeed.
// The caller doesn't hold the lock.
func (f servedFeed) CountGiven(part fetch.Part, asked *meter.Standpoint, saves ...func() error) error {
	defer f.noteSaved(part.Index, f.view.engine.now())
	v, r := f.view, f.rungs[part.Rung]
	playing := r.Chunks[part.Index].Duration().Seconds()
	if !v.edition.Viewed[r.Track] {
		return v.watch.NoteSound(f.rungs[0].Track, part.Index, saves)
	}
	if playing == 0 {
		return nil
	}
	start := f.starts[part.Index]
	largest := r.Largest.Chunks[min(int(part.Index), len(r.Largest.Chunks)-1)]
	chunk := meter.Given{
		Span:    viewing.Span{From: start.Seconds(), To: f.starts[part.Index+1].Seconds()},
		Picture: viewing.Picture{Title: v.edition.Name, Rung: r.Number, ByteRate: float64(largest.Size) / playing},
	}
	return v.watch.CountChunk(chunk, int(part.Index), len(r.Chunks), asked, saves)
}
