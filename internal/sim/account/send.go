package account

import "velmora.example/roadside.git/internal/media/chunk"

// A Request is for a chunk from a site's radio.
type Request struct {
	Chunk     chunk.ID
	Rendition uint8
	// Placed says that the site has a placed copy. From is the bytes that the tablet has already.
	Placed bool
	From   int64
}

// Send records one admitted request. The goroutine that feeds its site feeds it.
type Send struct {
	Request
	site *Site
	// view is nil if it is for a tablet's stock.
	view *View
	// pull brought its bytes, if that was in the window.
	pull *pull
	// air is its seconds of the radio, and weak the part that the contact's best rate would have saved.
	bytes, air, weak float64
}

// Send opens the record of a request, for a view or, with nil, for a tablet's stock.
func (s *Site) Send(view *View, r Request) *Send {
	if s == nil {
		return nil
	}
	return &Send{Request: r, site: s, view: view}
}

// Moved records bytes that took so many seconds of the whole radio, and would have taken atBest at the contact's best moment.
func (t *Send) Moved(now, bytes, seconds, atBest float64) {
	if bytes <= 0 || !t.site.window.has(now) {
		return
	}
	if t.pull == nil && !t.Placed {
		t.pull = t.site.latest[t.Chunk]
	}
	if t.view == nil {
		t.site.stockAir += seconds
		if t.pull != nil {
			t.pull.stocked += float32(bytes)
		}
		return
	}
	if t.bytes == 0 {
		t.view.sends = append(t.view.sends, t)
	}
	t.bytes += bytes
	t.air += seconds
	t.weak += max(seconds-atBest, 0)
}
