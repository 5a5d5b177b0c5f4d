package tablet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"velmora.example/roadside.git/internal/history"
	"velmora.example/roadside.git/internal/title"
)

// nearby is how many chunks from the playhead a request may be without counting as a seek.
const nearby = 2

// Start says what to play.
type Start struct {
	Title string
	// First is the chunk to begin with. Label is passed on to the Observer.
	First, Label int32
}

// View is one playback. It stays on the version of the title that it began with.
type View struct {
	tablet   *Tablet
	manifest *title.Manifest
	id       uint64
	label    int32

	tracks  []playedTrack
	changed signal
	closed  bool
}

// playedTrack is a view's dealings with one of its title's tracks.
type playedTrack struct {
	stream  *stream       // nil while the track is not being played
	waiting map[int32]int // calls under way, by chunk
	// trouble is the last failure, for an error's text. A hopeless one is passed on at once.
	trouble  error
	hopeless bool
}

// Open begins a view of the title's newest version, whose first chunk is due the start-up time
// from now. It keeps trying to reach the origin, by any way, until ctx ends.
func (t *Tablet) Open(ctx context.Context, start Start) (*View, error) {
	began := t.now()
	v, err := t.open(ctx, start.Title, start.Label)
	if err != nil {
		return nil, err
	}
	if err := v.checkIndex(0, start.First); err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.life.Err() != nil {
		return nil, ErrClosed
	}
	v.seek(0, start.First, began)
	return v, nil
}

// open begins a view that fetches nothing until it is asked for a chunk.
func (t *Tablet) open(ctx context.Context, name string, label int32) (*View, error) {
	began := time.Now()
	m, err := t.resolve(ctx, name)
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.views++
	t.held.capacity = t.capacity() // a disk that was full may have room again
	v := &View{tablet: t, manifest: m, id: t.views, label: label, tracks: make([]playedTrack, len(m.Tracks))}
	for i := range v.tracks {
		v.tracks[i].waiting = map[int32]int{}
	}
	t.note(history.Event{Kind: history.Began, View: v.id, Title: m.Name, Version: m.Version, Took: time.Since(began).Seconds()})
	return v, nil
}

// Version gives the version of the title that the view plays.
func (v *View) Version() uint64 { return v.manifest.Version }

// Chunk waits for a verified chunk of the title's first track. Don't change the bytes.
//
// The view keeps the playing clock: each chunk is due when the one before it has played out, so it
// may be asked for early. Asking late is a pause, and asking out of order is a seek.
func (v *View) Chunk(ctx context.Context, index int32) ([]byte, error) {
	return v.chunk(ctx, 0, index, 0)
}

// Close ends the view. Its chunks stay on the tablet until their room is needed.
func (v *View) Close() {
	v.tablet.mu.Lock()
	defer v.tablet.mu.Unlock()
	v.closed = true
	for _, track := range v.tracks {
		if track.stream != nil {
			track.stream.stop()
		}
	}
	v.changed.raise()
}

func (v *View) checkIndex(track int, index int32) error {
	if n := len(v.manifest.Tracks[track].Chunks); index < 0 || int(index) >= n {
		return fmt.Errorf("%q has %d chunks, and none is number %d", v.manifest.Name, n, index)
	}
	return nil
}

// chunk is Chunk for any track. A patience above 0 stands for a real player: it starts as soon as
// it has a chunk, and times out if a request is left waiting for much longer than that.
func (v *View) chunk(ctx context.Context, track int, index int32, patience time.Duration) ([]byte, error) {
	if err := v.checkIndex(track, index); err != nil {
		return nil, err
	}
	t, played, want := v.tablet, &v.tracks[track], v.manifest.Tracks[track].Chunks[index]
	t.mu.Lock()
	defer t.mu.Unlock()
	defer v.queue(played, index)()

	for waited := false; !v.closed && t.life.Err() == nil; waited = true {
		v.approach(track, index)
		if b := v.read(played, want); b != nil {
			if s := played.stream; s != nil && s.next == index {
				s.played(waited, patience > 0)
			}
			t.note(history.Event{Kind: history.Played, View: v.id, Track: v.manifest.Tracks[track].ID, Index: index, Hash: t.seen(b)})
			return b, nil
		}
		s := played.stream
		if s == nil || t.held.chunks[want.Hash] != nil { // things changed during the read
			continue
		}
		if s.next == index && patience > 0 {
			s.hurry(patience)
		}
		err := t.await(ctx, &v.changed)
		if err != nil || played.hopeless && t.held.chunks[want.Hash] == nil {
			played.hopeless = false
			return nil, fmt.Errorf("chunk %d of %q did not arrive: %w", index, v.manifest.Name, errors.Join(err, v.obstacle(played)))
		}
	}
	return nil, ErrClosed
}

// queue counts a call as waiting until the returned function is called.
func (v *View) queue(played *playedTrack, index int32) func() {
	if played.stream != nil {
		played.stream.notePause()
	}
	played.waiting[index]++
	played.hopeless = false
	return func() {
		if played.waiting[index]--; played.waiting[index] == 0 {
			delete(played.waiting, index)
		}
		v.changed.raise()
	}
}

func (v *View) obstacle(played *playedTrack) error {
	if v.tablet.revoked.refusal != nil {
		return errors.Join(v.tablet.revoked.refusal, played.trouble)
	}
	if v.tablet.radio == nil && v.tablet.origin == nil {
		return errors.New("no access point is in range, and there is no cellular")
	}
	return played.trouble
}

// approach brings the playhead to a chunk that is asked for, unless another call still waits at
// the playhead, or the chunk is only being read again.
func (v *View) approach(track int, index int32) {
	played := &v.tracks[track]
	s := played.stream
	switch {
	case s == nil:
	case index == s.next && s.sharers > 1 && s.sharers > v.tablet.sharers(v):
		s.restart() // another view has ended, and left its room
		return
	case played.waiting[s.next] > 0:
		return
	case index > s.next && index <= s.next+nearby:
		s.advance(index)
		return
	case index < s.next && index >= s.next-nearby && v.tablet.held.chunks[s.track.Chunks[index].Hash] != nil:
		return
	}
	v.seek(track, index, v.tablet.now())
}

// read gives a chunk's bytes, or nil if they are not held. It gives up the lock meanwhile.
func (v *View) read(played *playedTrack, want title.Chunk) []byte {
	t := v.tablet
	held := t.held.chunks[want.Hash]
	if held == nil {
		return nil
	}
	t.held.pin(held)
	t.mu.Unlock()
	b, err := t.held.shelf.get(want)
	t.mu.Lock()
	t.held.unpin(held)
	if err != nil {
		slog.Warn("a held chunk is damaged, and will be fetched again", "title", v.manifest.Name, "error", err)
		played.trouble = err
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
