package tablet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/internal/model/viewing"
)

// ErrAgeLimit means that a title is rated above Config.AgeLimit or the central one, or not at all.
var ErrAgeLimit = errors.New("the title is not rated as within this tablet's age limit")

// Start says what to play.
type Start struct {
	Title string
	// First is the chunk to begin with. Label is passed on to the Observer.
	First, Label int32
	// Ladder lets the tablet choose each chunk's rung, from the ladder that has the title's largest
	// rendition. Without it, the view plays the title's first track.
	Ladder bool
}

// View is one playback. It stays on the version of the title that it began with.
type View struct {
	tablet  *Tablet
	edition *edition
	permit  permit
	id      uint64
	label   int32

	feeds []*feed
	// main is the feed that Play reads. A view that is served as HLS has none.
	main    *feed
	changed signal
	closed  bool
	// reopened marks a view that was only saved, whose player is in mid-film.
	reopened bool
	// byteTime is the seconds that each byte of its last picture took over cellular.
	byteTime  float64
	usualWait usualWait
	playhead  playhead
	passage   *viewing.Passage
	reuse     reuse
	// reports marks a view whose player says what it has shown. The chunks that it is given don't count as viewing.
	reports bool
	// verbatim marks a view whose playlists are not respelled.
	verbatim bool
	given    []given
	// counted has the chunks of picture that a stock player has had, while the view has been in memory.
	counted []viewing.Span
	// bodies is nil unless the view is served as HLS.
	bodies *bodies
	// gap is nil unless a player that skips has been refused a chunk.
	gap    *gap
	sequel sequel
	// isAhead marks a view that only fetches an opening, and so takes no room from the others.
	isAhead bool
}

// Open begins a view of the title's newest version, whose first chunk is due the start-up time
// from now. It keeps trying to reach the origin, by any way, until ctx ends.
func (t *Tablet) Open(ctx context.Context, start Start) (*View, error) {
	began := t.now()
	v, err := t.open(ctx, start.Title, start.Label)
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	tracks := []int{0}
	if start.Ladder {
		tracks = v.edition.mainLadder()
	}
	v.main = v.feed(tracks...)
	err = v.main.checkIndex(start.First)
	if err != nil {
		return nil, err
	}
	if t.life.Err() != nil {
		return nil, ErrClosed
	}
	v.main.seek(start.First, began)
	return v, nil
}

// open begins a view that fetches nothing until it is asked for a chunk.
func (t *Tablet) open(ctx context.Context, name string, label int32) (*View, error) {
	return t.openBy(ctx, t.resolve, name, label)
}

func (t *Tablet) openBy(ctx context.Context, resolve resolver, name string, label int32) (*View, error) {
	began := time.Now()
	ctx, stop := t.unlessStranded(ctx)
	defer stop()
	v, err := t.begin(ctx, resolve, name, label)
	if errors.Is(err, errOvertaken) { // A later version may be open.
		v, err = t.begin(ctx, resolve, name, label)
	}
	if err != nil {
		return nil, t.failedToOpen(ctx, name, err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.standing.refusal = nil // Whatever the origin has said, a film can start.
	v.playhead.lookup = time.Since(began).Seconds()
	t.note(history.Event{Kind: history.Began, View: v.id, Title: v.edition.Name, Version: v.edition.Version, Took: time.Since(began).Seconds()})
	return v, nil
}

// failedToOpen counts a failure, unless the title or the caller is its cause, and gives the error to pass on.
func (t *Tablet) failedToOpen(ctx context.Context, name string, err error) error {
	cause := context.Cause(ctx)
	if errors.Is(err, ErrNoTitle) || errors.Is(err, ErrAgeLimit) || errors.Is(cause, context.Canceled) {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.reporter.count(experience.Failures, 1)
	if errors.Is(cause, ErrCellularCap) || wire.CredentialRefused(cause) {
		return fmt.Errorf("can't open %q: %w", name, cause)
	}
	return err
}

// begin is the only way to a new view.
func (t *Tablet) begin(ctx context.Context, resolve resolver, name string, label int32) (*View, error) {
	e, answer, err := resolve(ctx, name)
	if err != nil {
		return nil, err
	}
	first := e.Tracks[0].ID
	judge := func() error {
		err := t.withheld.bars(answer, first)
		if err == nil && !e.Details.Suits(t.withheld.ageLimit(t.central.ageLimit(), answer.List)) {
			return ErrAgeLimit
		}
		return err
	}
	if judge() != nil { // The origin may have lifted an entry, in a list that the tablet lacks.
		t.withheld.awaitVersion(ctx, answer.List)
		err = judge()
	}
	if err != nil {
		return nil, err
	}
	return t.newView(e, permit{Grant: answer.Grant(first)}, label), nil
}

// newView is the only way to a title's chunks.
func (t *Tablet) newView(e *edition, p permit, label int32) *View {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.views++
	if t.held.lacked > 0 { // A disk that was full may have room again.
		t.held.capacity = t.capacity()
	}
	return &View{tablet: t, edition: e, permit: p, id: t.views, label: label, passage: new(viewing.Passage)}
}

// Version gives the version of the title that the view plays.
func (v *View) Version() uint64 { return v.edition.Version }

// Play waits for a verified chunk, and says which rung it is in. Don't change the bytes.
//
// The view keeps the playing clock: each chunk is due when the one before it has played out, so it
// may be asked for early. Asking late is a pause, and asking out of order is a seek. With a ladder,
// ask for each chunk as soon as you have the one before: the tablet answers when it has settled on a
// rung, which is ahead of the time at which the chunk is due.
func (v *View) Play(ctx context.Context, index int32) ([]byte, Handover, error) {
	b, part, err := v.main.play(ctx, index, pace{})
	if err != nil {
		return nil, Handover{}, err
	}
	return b, v.main.handover(part), nil
}

// Chunk is Play for a caller that wants only the bytes.
func (v *View) Chunk(ctx context.Context, index int32) ([]byte, error) {
	b, _, err := v.Play(ctx, index)
	return b, err
}

// Close ends the view. Its chunks stay on the tablet until their room is needed.
func (v *View) Close() {
	if v.main != nil { // The caller of Play has been there until now.
		v.tablet.claimant.countUntilLeft(v.passage)
	}
	v.tablet.mu.Lock()
	defer v.tablet.mu.Unlock()
	v.closed = true
	for _, f := range v.feeds {
		if f.stream != nil {
			f.stream.stop()
		}
	}
	v.changed.raise()
}

// isReading reports a view that is fetching for its player.
func (v *View) isReading() bool {
	v.tablet.mu.Lock()
	defer v.tablet.mu.Unlock()
	return slices.ContainsFunc(v.feeds, func(f *feed) bool { return f.stream != nil })
}
