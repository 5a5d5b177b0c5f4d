package tablet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/history"
	"velmora.example/roadside.git/internal/title"
)

// nearby is how many chunks from the playhead a request may be without counting as a seek.
const nearby = 2

// A feed gives a view's player the chunks of one track, or of a ladder among whose rungs the tablet
// chooses. It outlives its streams. All its methods but play need the tablet's lock.
type feed struct {
	view *View
	// tracks are the rungs' positions in the manifest, largest first.
	tracks []int
	rungs  []rung

	stream  *stream       // nil while the feed is not being played
	waiting map[int32]int // calls under way, by chunk
	// handed has the rung of each chunk that the player has had, so that a second read gives the same.
	handed map[int32]int
	// trouble is the last failure, for an error's text. A hopeless one is passed on at once.
	trouble  error
	hopeless bool
}

// feed gives the view's feed of the given tracks. The caller holds the lock.
func (v *View) feed(tracks ...int) *feed {
	at := slices.IndexFunc(v.feeds, func(f *feed) bool { return slices.Equal(f.tracks, tracks) })
	if at >= 0 {
		return v.feeds[at]
	}
	f := &feed{view: v, tracks: tracks, waiting: map[int32]int{}, handed: map[int32]int{}}
	for _, track := range tracks {
		f.rungs = append(f.rungs, v.edition.rung(track))
	}
	v.feeds = append(v.feeds, f)
	return f
}

func (f *feed) chunk(p fetch.Part) title.Chunk { return f.rungs[p.Rung].Chunks[p.Index] }

// holding gives nil for a chunk that the tablet doesn't hold.
func (f *feed) holding(p fetch.Part) *holding { return f.view.tablet.held.chunks[f.chunk(p).Hash] }

func (f *feed) checkIndex(index int32) error {
	n := len(f.rungs[0].Chunks)
	if index < 0 || int(index) >= n {
		return fmt.Errorf("%q has %d chunks, and none is number %d", f.view.edition.Name, n, index)
	}
	return nil
}

// play waits for a verified chunk. A patience above 0 stands for a real player: it starts as soon as
// it has a chunk, and times out if a request is left waiting for much longer than that.
func (f *feed) play(ctx context.Context, index int32, patience time.Duration) ([]byte, Handover, error) {
	err := f.checkIndex(index)
	if err != nil {
		return nil, Handover{}, err
	}
	t := f.view.tablet
	t.mu.Lock()
	defer t.mu.Unlock()
	defer f.queue(index)()

	for waited := false; !f.view.closed && t.life.Err() == nil; waited = true {
		f.approach(index)
		part, retry, ok := f.choose(index)
		if ok {
			b := f.read(part)
			if b == nil {
				continue
			}
			return b, f.hand(part, b, waited, patience > 0), nil
		}
		if f.hopeless || err != nil {
			f.hopeless = false
			return nil, Handover{}, fmt.Errorf("chunk %d of %q did not arrive: %w", index, f.view.edition.Name, errors.Join(err, f.obstacle()))
		}
		if f.stream != nil && f.stream.next == index && patience > 0 {
			f.stream.hurry(patience)
		}
		err = f.await(ctx, retry)
	}
	return nil, Handover{}, ErrClosed
}

// await gives up the lock until something changes, or until the given time.
func (f *feed) await(ctx context.Context, until float64) error {
	t := f.view.tablet
	if !math.IsInf(until, 1) {
		alarm := time.AfterFunc(seconds(until-t.now()), func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			f.view.changed.raise()
		})
		defer alarm.Stop()
	}
	return t.await(ctx, &f.view.changed)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// choose gives the rung in which the player gets a chunk now. If there is none, it gives the time at
// which to ask again, even if nothing has arrived by then.
func (f *feed) choose(index int32) (part fetch.Part, retry float64, ok bool) {
	s, now := f.stream, f.view.tablet.now()
	rung, settled := f.handed[index]
	part = fetch.Part{Index: index, Rung: rung}
	if len(f.rungs) == 1 || settled && f.holding(part) != nil {
		return part, math.Inf(1), f.holding(part) != nil
	}
	if s == nil || s.next != index {
		return part, math.Inf(1), false
	}
	handBy := s.fetch.HandBy(index)
	if now < handBy && index != s.first {
		return part, handBy, false
	}
	part.Rung, ok = s.fetch.Hand(now, index)
	if now < handBy {
		return part, handBy, ok
	}
	return part, math.Inf(1), ok
}

// hand notes that the player has been given a chunk.
func (f *feed) hand(part fetch.Part, b []byte, waited, eager bool) Handover {
	v, r := f.view, f.rungs[part.Rung]
	f.handed[part.Index] = part.Rung
	if f.stream != nil && f.stream.next == part.Index {
		f.stream.played(waited, eager)
	}
	v.tablet.note(history.Event{Kind: history.Played, View: v.id, Track: r.ID, Index: part.Index, Hash: v.tablet.seen(b)})
	h := Handover{Label: v.label, Title: r.Title, Track: r.Playlist, Chunk: part.Index, Rung: r.number, At: time.Now()}
	if v.tablet.cfg.Observer.Handed != nil {
		v.tablet.cfg.Observer.Handed(h)
	}
	return h
}

// queue counts a call as waiting until the returned function is called.
func (f *feed) queue(index int32) func() {
	if f.stream != nil {
		f.stream.notePause()
	}
	f.waiting[index]++
	f.hopeless = false
	return func() {
		f.waiting[index]--
		if f.waiting[index] == 0 {
			delete(f.waiting, index)
		}
		f.view.changed.raise()
	}
}

func (f *feed) obstacle() error {
	t := f.view.tablet
	if t.revoked.refusal != nil {
		return errors.Join(t.revoked.refusal, f.trouble)
	}
	if t.radio == nil && t.origin == nil {
		return errors.New("no access point is in range, and there is no cellular")
	}
	return f.trouble
}

// approach brings the playhead to a chunk that is asked for, unless another call still waits at
// the playhead, or the chunk is only being read again.
func (f *feed) approach(index int32) {
	s, t := f.stream, f.view.tablet
	switch {
	case s == nil:
	case index == s.next && s.sharers > 1 && s.sharers > t.sharers(f.view):
		s.restart() // another view has ended, and left its room
		return
	case f.waiting[s.next] > 0:
		return
	case index > s.next && index <= s.next+nearby:
		s.advance(index)
		return
	case index < s.next && index >= s.next-nearby && f.canRepeat(index):
		return
	}
	f.seek(index, t.now())
}

// canRepeat reports a chunk that can be given without a stream at it.
func (f *feed) canRepeat(index int32) bool {
	rung, settled := f.handed[index]
	return (settled || len(f.rungs) == 1) && f.holding(fetch.Part{Index: index, Rung: rung}) != nil
}

// read gives a chunk's bytes, or nil if they are not held. It gives up the lock meanwhile.
func (f *feed) read(part fetch.Part) []byte {
	t, held := f.view.tablet, f.holding(part)
	if held == nil {
		t.stopStreams()
		return nil
	}
	t.held.pin(held)
	t.mu.Unlock()
	b, err := t.held.shelf.get(f.chunk(part))
	t.mu.Lock()
	t.held.unpin(held)
	if err != nil {
		slog.Warn("a held chunk is damaged, and will be fetched again", "title", f.view.edition.Name, "error", err)
		f.trouble = err
		t.held.remove(held)
		t.stopStreams() // any of them may count on it; they start again from what is left
		return nil
	}
	return b
}

// seen hashes bytes for the history, so that the checker doesn't have to take the tablet's word.
func (t *Tablet) seen(b []byte) history.Hash {
	if t.cfg.History == nil {
		return 0
	}
	return history.Short(title.Sum(b))
}
