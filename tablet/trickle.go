package tablet

import (
	"math"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/tablet/internal/playback"
)

// A verified chunk is whole before its first byte goes out, so it could go in an instant. Two kinds of
// player do better if it takes its time.

// However long a browser has waited for a chunk, its last bytes take a little more. hls.js takes the usual wait off
// each answer's time as latency, and what is left must not look like an endless link.
const (
	// leastTail is in seconds. Shaka times only the bytes that come 0.1 s or more after others.
	leastTail = 0.25
	// mostTail is a part of the chunk's time on the link, so that no answer takes half as long again as that.
	mostTail = 0.4
)

// usualWait is the mean time to an answer's first byte, as hls.js reckons it: it hardly counts a wait of
// over 2 s, and slowly forgets.
type usualWait struct{ sum, weight float64 }

func (u *usualWait) add(wait float64) {
	const kept = 0.9
	weight := max(math.Exp(-wait*wait/2), 1e-9)
	u.sum = kept*u.sum + weight*wait
	u.weight = kept*u.weight + weight
}

func (u *usualWait) seconds() float64 { return u.sum / u.weight }

// notePace takes in a get that has brought a whole chunk.
func (v *View) notePace(g *get) {
	if g.Cellular && g.loader.feed.rungs[0].IsPicture {
		v.byteTime = time.Since(g.sent).Seconds() / float64(max(g.received.Load(), 1))
	}
}

// OverCellular gives when a picture that came that way would have ended, had the player fetched it by
// itself. One that has variants to choose from judges the link by that. The time that it has waited counts.
func (f servedFeed) OverCellular(part fetch.Part, asked time.Time, browser bool) time.Time {
	f.view.engine.mu.Lock()
	defer f.view.engine.mu.Unlock()
	held := f.holding(part)
	if held == nil || held.keptAs != KeptCellular || !f.rungs[0].IsPicture {
		return asked
	}
	onLink := min(f.view.byteTime*float64(held.Size), longestHold)
	f.linkFree = later(f.linkFree, asked).Add(seconds(onLink))
	if browser {
		usual := &f.view.usualWait
		waited := time.Since(asked).Seconds()
		usual.add(waited)
		// This lets the tablet get a chunk ahead, after which there is no wait to mislead the player.
		f.linkFree = f.linkFree.Add(seconds(min(waited, leastTail)))
		tail := min(max(usual.seconds(), leastTail), mostTail*onLink)
		f.linkFree = later(f.linkFree, time.Now().Add(seconds(tail)))
	}
	return f.linkFree
}

// IsOnTheLink reports a picture whose bytes are coming over cellular.
func (f servedFeed) IsOnTheLink(index int32) bool {
	f.view.engine.mu.Lock()
	defer f.view.engine.mu.Unlock()
	return f.rungs[0].IsPicture && f.hasGet(func(g *get) bool { return g.Cellular && g.part().Index == index && g.received.Load() > 0 })
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// UntilNext gives the time left until the chunk after the given one goes to the player. ffmpeg can't seek
// while it waits for bytes, so it gets each chunk over that time, and not a pause between the two.
func (f servedFeed) UntilNext(index int32, p playback.Pace) time.Duration {
	eng := f.view.engine
	eng.mu.Lock()
	defer eng.mu.Unlock()
	s := f.loader
	if s == nil || index == s.first || s.next != index+1 || int(s.next) == len(s.track.Chunks) {
		return 0
	}
	return seconds(max(s.handAt(&request{Pace: p, index: s.next})-eng.now(), 0))
}
