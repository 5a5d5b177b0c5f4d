package tablet

import (
	"slices"
	"time"

	"velmora.example/roadside.git/internal/fetch"
)

// A verified chunk is whole before its first byte goes out, so it could go in an instant. Two kinds of
// player do better if it takes its time.

// leastShown is the part of a chunk's time on the link that its bytes take for a browser, however long it has
// waited. hls.js takes that wait for latency, and a body that then comes at once for an endless link. The tablet
// thus gets a chunk ahead within three, and no answer takes half as long again as the link.
const leastShown = 0.4

// notePace takes in a get that has brought a whole chunk.
func (v *View) notePace(g *get) {
	if g.Cellular && g.stream.feed.rungs[0].isPicture {
		v.byteTime = time.Since(g.sent).Seconds() / float64(max(g.received.Load(), 1))
	}
}

// overCellular gives when a picture that came that way would have ended, had the player fetched it by
// itself. One that has variants to choose from judges the link by that. The time that it has waited counts.
func (f *feed) overCellular(part fetch.Part, asked time.Time, browser bool) time.Time {
	f.view.tablet.mu.Lock()
	defer f.view.tablet.mu.Unlock()
	held := f.holding(part)
	if held == nil || held.keptAs != KeptCellular || !f.rungs[0].isPicture {
		return asked
	}
	onLink := min(f.view.byteTime*float64(held.Size), longestHold)
	f.linkFree = later(f.linkFree, asked).Add(seconds(onLink))
	if browser {
		f.linkFree = later(f.linkFree, time.Now().Add(seconds(leastShown*onLink)))
	}
	return f.linkFree
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// untilNext gives the time left until the chunk after the given one goes to the player. ffmpeg can't seek
// while it waits for bytes, so it gets each chunk over that time, and not a pause between the two.
func (f *feed) untilNext(index int32, p pace) time.Duration {
	t := f.view.tablet
	t.mu.Lock()
	defer t.mu.Unlock()
	s := f.stream
	if s == nil || index == s.first || s.next != index+1 || int(s.next) == len(s.track.Chunks) {
		return 0
	}
	return seconds(max(s.handAt(&request{pace: p, index: s.next})-t.now(), 0))
}
