package tablet

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/fetch"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/experience"
	"velmora.example/roadside.git/internal/model/viewing"
)

// A stock player says nothing of what it shows, so what it is given counts as watched. A player that begins its
// view with reportsKey, as the passenger's page does, is taken at its word instead. Either counts only as far as it
// could have been played, which viewing.Playtime knows.
const (
	reportsKey = "reports"
	// mostGiven is more chunks than a player has in its buffer.
	mostGiven      = 512
	maxReportBytes = 1 << 10
)

// given is a chunk that a player has had.
type given struct {
	viewing.Span
	viewing.Picture
}

// A standpoint is how far a view had come when its player made a request.
type standpoint struct {
	passage viewing.Passage
	// counted is how many of the view's counted chunks the passage surely has. One more may have been on its way to the spool.
	counted int
	// keepsSound is set for a browser, which after a rewind may ask only for the picture.
	keepsSound bool
}

// standpoint is for a caller that doesn't hold the lock.
func (v *View) standpoint() *standpoint {
	v.tablet.mu.Lock()
	defer v.tablet.mu.Unlock()
	return &standpoint{passage: *v.passage, counted: max(len(v.counted)-1, 0)}
}

// countGiven takes in a chunk that the player is about to be given, provided that the saves under way succeed.
// The caller doesn't hold the lock.
func (f *feed) countGiven(part fetch.Part, asked *standpoint, saves ...func() error) error {
	v, r := f.view, f.rungs[part.Rung]
	playing := r.Chunks[part.Index].Duration().Seconds()
	if !v.edition.viewed[r.Track] {
		return v.noteSound(f.rungs[0].Track, part.Index, saves)
	}
	if playing == 0 {
		return nil
	}
	start := f.starts[part.Index]
	largest := r.largest.Chunks[min(int(part.Index), len(r.largest.Chunks)-1)]
	chunk := given{
		viewing.Span{From: start.Seconds(), To: f.starts[part.Index+1].Seconds()},
		viewing.Picture{Title: v.edition.Name, Rung: r.number, ByteRate: float64(largest.Size) / playing},
	}
	if !v.reports {
		return v.countChunk(chunk, int(part.Index), len(r.Chunks), asked, saves)
	}
	v.tablet.mu.Lock()
	defer v.tablet.mu.Unlock()
	v.given = append(v.given[max(len(v.given)-mostGiven, 0):], chunk)
	return nil
}

// countChunk takes one of a picture that has so many.
func (v *View) countChunk(chunk given, index, chunks int, asked *standpoint, saves []func() error) error {
	var at int
	err := v.tablet.claimant.count(v.passage, func(p *viewing.Passage) float64 {
		p.Playtime.Of, p.Playtime.PlaysOn = chunk.Picture, p.Playtime.PlaysOn || index == chunks-1
		spoken := v.edition.dubs
		if spoken.inPicture != "" && spoken.fewestChunks > 0 && !asked.keepsSound {
			p.HearWithin(chunk.Span, spoken.inPicture, max((chunks+spoken.fewestChunks/2)/spoken.fewestChunks, 1))
		}
		fresh := p.Answer(chunk.Span, &asked.passage, v.counted[asked.counted:])
		at = len(v.counted)
		v.counted = append(v.counted, chunk.Span)
		return fresh
	}, saves...)
	if err != nil {
		v.tablet.mu.Lock()
		defer v.tablet.mu.Unlock()
		v.counted[at] = viewing.Span{} // The next try must count it.
	}
	return err
}

// dubs are a title's sounds, if it has several. A language has one name at every rate.
type dubs struct {
	byPlaylist map[string]string
	// inPicture names the one that has no playlist, if there is one.
	inPicture string
	// fewestChunks is the least that any other's track has.
	fewestChunks int
}

func (e *edition) dubsIn(top *hls.Playlist) dubs {
	if top == nil {
		return dubs{}
	}
	l, names := dubs{byPlaylist: map[string]string{}}, map[string]bool{}
	for _, a := range top.Alternatives {
		if a.Role != hls.Audio {
			continue
		}
		names[a.Name], l.byPlaylist[a.Path] = true, a.Name
		at := slices.IndexFunc(e.Tracks, func(track title.Track) bool { return track.Playlist == a.Path })
		switch {
		case at < 0 || e.viewed[&e.Tracks[at]]:
			l.inPicture = a.Name
		case l.fewestChunks == 0 || len(e.Tracks[at].Chunks) < l.fewestChunks:
			l.fewestChunks = len(e.Tracks[at].Chunks)
		}
	}
	if len(names) < 2 {
		return dubs{}
	}
	return l
}

// noteSound tells the passage of a chunk of a track, if that is one of several sounds.
func (v *View) noteSound(track *title.Track, index int32, saves []func() error) error {
	sound := v.edition.dubs.byPlaylist[track.Playlist]
	if v.reports || sound == "" {
		return nil
	}
	return v.tablet.claimant.count(v.passage, func(p *viewing.Passage) float64 {
		p.HearAt(sound, index)
		return 0
	}, saves...)
}

func (r *reporter) countWatched(seconds float64, of viewing.Picture) {
	r.count(experience.PlayedSeconds, seconds)
	r.count(experience.InRung(of.Rung), seconds)
	r.count(experience.WatchedBytes, seconds*of.ByteRate)
}

// progress is the body of PUT /views/ID, in seconds. To send one again changes nothing.
type progress struct {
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

func (p *progress) check() error {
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
func (p *progress) advance(showing viewing.Picture) func(*viewing.Passage) float64 {
	return func(passage *viewing.Passage) float64 {
		passage.Playtime.Of, passage.Shown = showing, max(passage.Shown, p.Counted)
		return passage.Show(p.Shown)
	}
}

// putProgress answers once the time is in the spool.
func (s *server) putProgress(_ http.ResponseWriter, r *http.Request) error {
	t := s.tablet
	var p progress
	err := wire.JSON.Read(r, maxReportBytes, &p)
	if err != nil {
		return err
	}
	err = p.check()
	if err != nil {
		return wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	id := r.PathValue("id")
	view := t.names.find(id)
	if view != nil {
		defer t.names.release(id)
	}
	switch {
	case view == nil && (p.Title == "" || !viewID.MatchString(id)):
		return errViewEnded
	case view == nil: // Its player goes on showing what it has in hand.
		err = t.claimant.count(t.claimant.endedPassage(id), p.advance(viewing.Picture{Title: p.Title}))
	case view.reports:
		err = t.claimant.count(view.passage, p.advance(view.takeProgress(p)))
	default:
		return wire.Errorf(http.StatusConflict, "this view was not begun with ?%s=1", reportsKey)
	}
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
	return nil
}

// showing describes the chunk that the player has for a place in the film.
func (v *View) showing(at float64) viewing.Picture {
	showing := viewing.Picture{Title: v.edition.Name}
	for _, chunk := range slices.Backward(v.given) {
		showing = chunk.Picture
		if chunk.From <= at && at <= chunk.To {
			break
		}
	}
	return showing
}

// takeProgress describes the chunk that is being shown.
func (v *View) takeProgress(p progress) viewing.Picture {
	t := v.tablet
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range v.feeds {
		f.noteWait()
	}
	v.playhead.takeWord(t.now(), p)
	return v.showing(p.At)
}
