package meter

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/viewing"
)

// An attendance tells when ffmpeg, and so mpv, leaves a view. It keeps its connections open for as long as it plays,
// even with the whole film in hand. Other players close idle ones, or keep them beyond a view, so theirs say nothing.
type attendance struct {
	// open has the connections that have carried the view's picture, as wire.Linger gives them.
	open map[context.Context]bool
}

// A reuse follows whether ffmpeg keeps its connections in a view. It closes one as soon as it has read an encrypted
// chunk, and a film may begin in the clear. So a connection's second chunk vouches only for the next few new ones.
type reuse struct {
	seen bool
	// fresh counts the new connections since.
	fresh int
}

// mostFresh is enough for two seeks, at each of which ffmpeg replaces both its connections.
const mostFresh = 4

func (r *reuse) note(isNew bool) {
	if isNew {
		r.fresh++
	} else {
		*r = reuse{seen: true}
	}
}

func (r *reuse) holds() bool { return r.seen && r.fresh <= mostFresh }

// join reports whether a connection is new.
func (a *attendance) join(connection context.Context) bool {
	known := a.open[connection]
	a.open[connection] = true
	return !known
}

// part takes a connection that has ended, and reports whether the player has hung up its last.
func (a *attendance) part(connection context.Context) bool {
	delete(a.open, connection)
	return len(a.open) == 0 && errors.Is(context.Cause(connection), wire.ErrHungUp)
}

// Attend watches a connection on which ffmpeg asks for a track's chunk. It may be nil.
func (v *Watch) Attend(connection context.Context, track *title.Track) {
	c, passage := v.meter, v.passage
	if connection == nil || !v.edition.Viewed[track] {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.attending[passage] == nil {
		c.attending[passage] = &attendance{open: map[context.Context]bool{}}
	}
	a := c.attending[passage]
	isNew := a.join(connection)
	v.reuse.note(isNew)
	if !isNew {
		return
	}
	context.AfterFunc(connection, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if a.part(connection) && v.reuse.holds() {
			c.tasks.Spawn(func() { c.countUntilLeft(passage) })
		}
		if len(a.open) == 0 {
			delete(c.attending, passage)
		}
	})
}

// countUntilLeft counts what a player that has just left could have played. The rest waits for it to ask again.
func (c *Viewing) countUntilLeft(passage *viewing.Passage) {
	c.countWaiting(passage, func(p *viewing.Playtime) {
		p.PlaysOn = p.PlaysOn && c.attending[passage] != nil // It may be back already.
	})
}

// countWaiting takes a sign of a player that comes with no chunk. note may change what follows, under the lock.
func (c *Viewing) countWaiting(passage *viewing.Passage, note func(*viewing.Playtime)) {
	c.mu.Lock()
	waiting := passage.Playtime.Waiting
	c.mu.Unlock()
	if waiting == 0 {
		return
	}
	err := c.count(passage, func(p *viewing.Passage) float64 {
		note(&p.Playtime)
		return 0
	})
	if err != nil {
		slog.Warn("the time that a player had read ahead can't be counted", "error", err)
	}
}

// CountPlayingOn counts what the players that have no more to ask for could have played by now.
func (c *Viewing) CountPlayingOn() {
	c.mu.Lock()
	playing := slices.DeleteFunc(slices.Collect(maps.Values(c.passages)), func(p *viewing.Passage) bool { return !p.Playtime.IsPlayingOn() })
	c.mu.Unlock()
	for _, passage := range playing {
		_ = c.count(passage, func(*viewing.Passage) float64 { return 0 }) // The next call counts this one's time too.
	}
}
