package account

import (
	"velmora.example/roadside.git/internal/media/chunk"
)

// Site records what one access point's links carried. One goroutine at a time may feed it.
type Site struct {
	window    window
	surprises []bool // by title
	group     int

	// controlAir and stockAir are seconds of the radio, and the other three are bytes of the downlink.
	controlAir, stockAir       float64
	control, filled, surprised float64
	// pulls have moved bytes in the window, and latest has the last of them for each chunk.
	pulls  []*pull
	latest map[chunk.ID]*pull
}

// A pull is one fetch of a chunk over the backhaul.
type pull struct {
	// moved counts its bytes in the window, the last of which came at lastAt.
	moved, lastAt float32
	whole, ended  bool
	// stocked is the bytes that the site sent on to tablets' stocks.
	stocked float32
	// sent is the bytes that it sent on to views, and met the played part of which a full copy was also met.
	// Views add to them when they end, under the book's lock.
	sent [useCount]int64
	met  int64
}

// Told records the radio's seconds that control bytes took.
func (s *Site) Told(now, seconds float64) {
	if s != nil && s.window.has(now) {
		s.controlAir += seconds
	}
}

// Heard records control bytes on the downlink.
func (s *Site) Heard(now, bytes float64) {
	if s != nil && s.window.has(now) {
		s.control += bytes
	}
}

// Filled records bytes that came for a placement.
func (s *Site) Filled(now, bytes float64) {
	if s != nil && s.window.has(now) {
		s.filled += bytes
	}
}

// Pulled records bytes of a chunk that came for viewers.
func (s *Site) Pulled(now float64, title int32, id chunk.ID, bytes float64) {
	if s == nil || !s.window.has(now) {
		return
	}
	if s.surprises[title] {
		s.surprised += bytes
		return
	}
	p := s.latest[id]
	if p == nil || p.ended {
		if s.latest == nil {
			s.latest = map[chunk.ID]*pull{}
		}
		p = &pull{}
		s.latest[id], s.pulls = p, append(s.pulls, p)
	}
	p.moved += float32(bytes)
	p.lastAt = float32(now)
}

// PullEnded records that no more bytes will come of a pull. Any later ones of that chunk are a pull of their own.
func (s *Site) PullEnded(id chunk.ID, whole bool) {
	if s == nil {
		return
	}
	if p := s.latest[id]; p != nil && !p.ended {
		p.ended, p.whole = true, whole
	}
}

// collectWithin is the seconds that a tablet is given to come for a pulled chunk. One that came later than that before
// the window's end is not yet known to be wasted.
const collectWithin = 120

// addBackhaul adds the downlink's bytes, by use.
func (s *Site) addBackhaul(to *Backhaul) {
	to.Control += s.control
	to.Filling += s.filled
	to.SurpriseHits += s.surprised
	for _, p := range s.pulls {
		left, played := float64(p.moved), 0.0
		sent := p.sent
		sent[tabletStock] = int64(p.stocked)
		for u := range useCount {
			bytes := min(float64(sent[u]), left)
			*to.of(u) += bytes
			left -= bytes
			if u.isPlayed() {
				played += bytes
			}
		}
		to.CopyAlsoMet += min(float64(p.met), played)
		switch {
		case p.ended && !p.whole:
			to.Repeats += left
		case float64(p.lastAt) > s.window.to-collectWithin:
			to.Pending += left
		default:
			to.Uncollected += left
		}
	}
}
