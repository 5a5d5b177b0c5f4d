package tablet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/display"
	"velmora.example/roadside.git/internal/model/device"
	"velmora.example/roadside.git/internal/model/history"
	"velmora.example/roadside.git/tablet/internal/catalog"
	"velmora.example/roadside.git/tablet/internal/edition"
	"velmora.example/roadside.git/tablet/internal/meter"
	"velmora.example/roadside.git/tablet/internal/playback"
	"velmora.example/roadside.git/tablet/internal/withholding"
)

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
	engine  *engine
	edition *edition.Edition
	permit  withholding.Permit
	id      uint64
	chosen  playback.Choice

	feeds []*feed
	// credited has the chunks of which the Observer has been told under this view.
	credited map[chunk.ID]bool
	// main is the feed that Play reads. A view that is served as HLS has none.
	main    *feed
	changed signal
	closed  bool
	// reopened marks a view that was only saved, whose player is in mid-film.
	reopened bool
	opening  *playback.Opening
	// byteTime is the seconds that each byte of its last picture took over cellular.
	byteTime  float64
	usualWait usualWait
	playhead  playhead
	watch     *meter.Watch
	// gap is nil unless a player that skips has been refused a chunk.
	gap *gap
}

func (eng *engine) play(ctx context.Context, start Start, ageLimit *int) (*View, error) {
	began := eng.now()
	v, err := eng.openBy(ctx, eng.catalog.Admit, playback.Choice{Title: start.Title, Label: start.Label, AgeLimit: ageLimit})
	if err != nil {
		if !errors.Is(err, ErrNoTitle) && !errors.Is(err, ErrAgeLimit) && !errors.Is(ctx.Err(), context.Canceled) {
			eng.reporter.CountRefusal()
		}
		return nil, err
	}
	eng.mu.Lock()
	defer eng.mu.Unlock()
	tracks := []int{0}
	if start.Ladder {
		tracks = v.edition.LadderFor(v.chosen.Player.Screen)
	}
	v.main = v.feed(tracks...)
	err = v.main.CheckIndex(start.First)
	if err != nil {
		return nil, err
	}
	if eng.life.Err() != nil {
		return nil, ErrClosed
	}
	v.main.seek(start.First, began)
	return v, nil
}

// An admitter is one of the catalog's ways to a new view.
type admitter func(ctx context.Context, name string, ageLimit *int) (catalog.Admission, error)

// openBy begins a view that fetches nothing until it is asked for a chunk.
func (eng *engine) openBy(ctx context.Context, admit admitter, chosen playback.Choice) (*View, error) {
	began := time.Now()
	ctx, stop := eng.links.UnlessStranded(ctx)
	defer stop()
	v, err := eng.begin(ctx, admit, chosen)
	if errors.Is(err, withholding.ErrOvertaken) { // A later version may be open.
		v, err = eng.begin(ctx, admit, chosen)
	}
	if err != nil {
		return nil, failureToOpen(ctx, chosen.Title, err)
	}
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.links.NoteViewBegun()
	v.opening.Lookup = time.Since(began).Seconds()
	eng.note(history.Event{Kind: history.Began, View: v.id, Title: v.edition.Name, Version: v.edition.Version, Took: time.Since(began).Seconds()})
	return v, nil
}

// failureToOpen gives the error to pass on.
func failureToOpen(ctx context.Context, name string, err error) error {
	cause := context.Cause(ctx)
	if errors.Is(err, ErrNoTitle) || errors.Is(err, ErrAgeLimit) {
		return err
	}
	if errors.Is(cause, ErrCellularCap) || wire.CredentialRefused(cause) {
		return fmt.Errorf("can't open %q: %w", name, cause)
	}
	return err
}

func (eng *engine) begin(ctx context.Context, admit admitter, chosen playback.Choice) (*View, error) {
	admitted, err := admit(ctx, chosen.Title, chosen.AgeLimit)
	if err != nil {
		return nil, err
	}
	chosen.Player.Screen = eng.screenOf(chosen.Player)
	return eng.newView(admitted.Edition, playback.Ticket{Choice: chosen, Permit: admitted.Permit}), nil
}

// screenOf gives the least of a player's own screen, the tablet's and the central one.
func (eng *engine) screenOf(p display.Player) display.Size {
	central, _ := device.Screen.In(eng.central.InForce().Values)
	return p.Screen.Within(eng.cfg.Screen).Within(central)
}

// newView is the only way to a title's chunks.
func (eng *engine) newView(e *edition.Edition, begun playback.Ticket) *View {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	eng.views++
	if eng.held.lacked > 0 { // A disk that was full may have room again.
		eng.held.capacity = eng.capacity()
	}
	return &View{
		credited: map[chunk.ID]bool{}, engine: eng, edition: e, permit: begun.Permit, id: cmp.Or(begun.Number, eng.views), chosen: begun.Choice,
		opening: cmp.Or(begun.Opening, new(playback.Opening)), watch: eng.meters.Viewing.NewWatch(e, begun.Reports),
	}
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
	b, part, err := servedFeed{v.main}.play(ctx, index, playback.Pace{})
	if err != nil {
		// A caller may end its wait by a deadline of its own.
		if ctx.Err() == nil && !errors.Is(err, ErrClosed) && v.main.CheckIndex(index) == nil {
			v.engine.reporter.CountRefusal()
		}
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
		v.watch.NoteLeft()
	}
	v.engine.mu.Lock()
	defer v.engine.mu.Unlock()
	v.closed = true
	for _, f := range v.feeds {
		if f.loader != nil {
			f.loader.stop()
		}
	}
	v.changed.raise()
}
