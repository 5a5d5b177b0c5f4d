package meter

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/edition"
)

// A player that says nothing of what it shows has watched what it is given. One that reports, as the passenger's page
// does, is taken at its word instead. Either counts only as far as it could have been played, which viewing.Playtime knows.

// mostGiven is more chunks than a player has in its buffer.
const mostGiven = 512

// A Watch counts the time of one view. Its meter's lock guards it.
type Watch struct {
	meter   *Viewing
	edition *edition.Edition
	passage *viewing.Passage
	// reports marks a view whose player says what it has shown. The chunks that it is given don't count as viewing.
	reports bool
	given   []Given
	// counted has the chunks of picture that any other player has had, while the view has been in memory.
	counted []viewing.Span
	reuse   reuse
}

// NewWatch begins to count a view.
func (c *Viewing) NewWatch(e *edition.Edition, reports bool) *Watch {
	return &Watch{meter: c, edition: e, reports: reports, passage: new(viewing.Passage)}
}

// Bind makes a view's passage outlast it in memory, and a restart. credit is its seat's, or nil.
func (v *Watch) Bind(id string, credit *Credit) {
	c := v.meter
	c.mu.Lock()
	defer c.mu.Unlock()
	v.passage = cmp.Or(c.passages[id], v.passage)
	if v.reports && !v.passage.Reports {
		v.passage.Reports, c.changed = true, true
		v.passage.Playtime.At = cmp.Or(v.passage.Playtime.At, c.now())
	}
	c.passages[id] = v.passage
	if credit != nil {
		credit.recall()
		c.credits[v.passage] = credit
	}
}

// MayHaveBegun is false if the player is known to have shown nothing, in this run or an earlier one.
func (v *Watch) MayHaveBegun() bool {
	v.meter.mu.Lock()
	defer v.meter.mu.Unlock()
	return len(v.passage.Recent) > 0 || v.passage.Shown > 0 || v.passage.Unsure
}

// Given is a chunk that a player has had.
type Given struct {
	viewing.Span
	viewing.Picture
}

// A Standpoint is how far a view had come when its player made a request.
type Standpoint struct {
	passage viewing.Passage
	// counted is how many of the view's counted chunks the passage surely has. One more may have been on its way to the spool.
	counted int
	// keepsSound is set for a browser, which after a rewind may ask only for the picture.
	keepsSound bool
}

// Standpoint says how far the view has come. keepsSound is set for a browser.
func (v *Watch) Standpoint(keepsSound bool) *Standpoint {
	v.meter.mu.Lock()
	defer v.meter.mu.Unlock()
	return &Standpoint{passage: *v.passage, counted: max(len(v.counted)-1, 0), keepsSound: keepsSound}
}

// CountChunk takes in a chunk that the player is about to be given, of a picture that has so many, provided that the saves under way succeed.
func (v *Watch) CountChunk(chunk Given, index, chunks int, asked *Standpoint, saves []func() error) error {
	if v.reports {
		v.meter.mu.Lock()
		defer v.meter.mu.Unlock()
		v.given = append(v.given[max(len(v.given)-mostGiven, 0):], chunk)
		return nil
	}
	var at int
	err := v.meter.count(v.passage, func(p *viewing.Passage) float64 {
		p.Playtime.Of, p.Playtime.PlaysOn = chunk.Picture, p.Playtime.PlaysOn || index == chunks-1
		spoken := v.edition.Dubs
		if spoken.InPicture != "" && spoken.FewestChunks > 0 && !asked.keepsSound {
			p.HearWithin(chunk.Span, spoken.InPicture, max((chunks+spoken.FewestChunks/2)/spoken.FewestChunks, 1))
		}
		fresh := p.Answer(chunk.Span, &asked.passage, v.counted[asked.counted:])
		at = len(v.counted)
		v.counted = append(v.counted, chunk.Span)
		return fresh
	}, saves...)
	if err != nil {
		v.meter.mu.Lock()
		defer v.meter.mu.Unlock()
		v.counted[at] = viewing.Span{} // The next try must count it.
	}
	return err
}

// NoteSound tells the passage of a chunk of a track, if that is one of several sounds.
func (v *Watch) NoteSound(track *title.Track, index int32, saves []func() error) error {
	sound := v.edition.Dubs.ByPlaylist[track.Playlist]
	if v.reports || sound == "" {
		return nil
	}
	return v.meter.count(v.passage, func(p *viewing.Passage) float64 {
		p.HearAt(sound, index)
		return 0
	}, saves...)
}

// Progress is the body of PUT /views/ID, in seconds. To send one again changes nothing.
type Progress struct {
	// Shown is all that the view has shown so far.
	Shown float64 `json:"shown" wire:"required"`
	// At is the place in the film, and Ahead what the player has in hand from there.
	At     float64 `json:"at"`
	Ahead  float64 `json:"ahead"`
	Paused bool    `json:"paused"`
	// Stalled says that the film has stopped for want of a chunk, of any track.
	Stalled bool `json:"stalled"`
	// Title and Counted let the time count after the view has ended. Counted is the last Shown that the player knows was taken.
	Title   string  `json:"title"`
	Counted float64 `json:"counted"`
}

// Check refuses a report that makes no sense.
func (p *Progress) Check() error {
	switch {
	case min(p.Shown, p.At, p.Ahead) < 0 || max(p.Shown, p.At, p.Ahead) > viewing.MostSeconds:
		return fmt.Errorf("a view's times are from 0 to %d seconds", viewing.MostSeconds)
	case p.Counted < 0 || p.Counted > p.Shown:
		return errors.New(`"counted" is from 0 to "shown"`)
	case p.Title != "":
		return title.CheckName(p.Title)
	}
	return nil
}

// advance moves a passage on by the report, and gives the seconds that are new to it.
func (p *Progress) advance(showing viewing.Picture) func(*viewing.Passage) float64 {
	return func(passage *viewing.Passage) float64 {
		passage.Playtime.Of, passage.Shown = showing, max(passage.Shown, p.Counted)
		return passage.Show(p.Shown)
	}
}

// showing describes the chunk that the player has for a place in the film.
func (v *Watch) showing(at float64) viewing.Picture {
	v.meter.mu.Lock()
	defer v.meter.mu.Unlock()
	showing := viewing.Picture{Title: v.edition.Name}
	for _, chunk := range slices.Backward(v.given) {
		showing = chunk.Picture
		if chunk.From <= at && at <= chunk.To {
			break
		}
	}
	return showing
}

// CountProgress takes a player's report, and returns once the time is in the spool.
func (v *Watch) CountProgress(p Progress) error {
	return v.meter.count(v.passage, p.advance(v.showing(p.At)))
}

// ErrForgotten is the answer to a report that can't be told from a repeat.
var ErrForgotten = errors.New("the tablet no longer knows what it has counted of it, so this report does not count")

// CountEnded is the same for a view that has ended, whose player goes on showing what it has in hand.
func (c *Viewing) CountEnded(id string, p Progress) error {
	passage := c.endedPassage(id)
	if passage == nil {
		return ErrForgotten
	}
	return c.count(passage, p.advance(viewing.Picture{Title: p.Title}))
}

// NotePresent takes a sign that the player was there until now.
func (v *Watch) NotePresent() { v.meter.countWaiting(v.passage, func(*viewing.Playtime) {}) }

// NoteLeft takes a sign that the player has just left.
func (v *Watch) NoteLeft() { v.meter.countUntilLeft(v.passage) }
