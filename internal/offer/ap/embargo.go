package ap

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
)

// An access point holds titles before their first day and after their last, and knows no dates. A connection is given a
// track only once it is cleared for it: by a pass that it has shown, or else by the origin's word, which is asked for it alone.
// Nothing of this outlasts the connection, so a restart or an outage leaves no stale yes behind.

const (
	// clearanceLife is how long a connection goes before its pass is checked, or the origin asked, again. A hello
	// does that in the second half, so a tablet's requests never wait for it.
	clearanceLife = 10 * time.Minute
	// wordWait is how long a request with no pass waits for the origin. Its verdict is due within a second.
	wordWait = 750 * time.Millisecond
	// mostCleared bounds a connection's tracks. It is room for four titles of the largest kind.
	mostCleared = 4 * title.MaxTracks
)

// clearance is what one connection may be given.
type clearance struct {
	mu    sync.Mutex
	until map[chunk.TrackID]time.Time
	// asking has the questions that the origin has yet to answer.
	asking map[chunk.TrackID]*inquiry
	// doubted has the passes that only the origin can judge, by their tracks. lastDoubted may be one that names none.
	doubted     map[chunk.TrackID]*doubtedPass
	lastDoubted originapi.Pass
	// lookedUp is the manifest that the origin named in the connection's last look-up, at lookedUpAt.
	lookedUp   title.Hash
	lookedUpAt time.Time
}

type doubtedPass struct {
	pass originapi.Pass
	// Its tracks are given until then while the origin can't judge. That is zero if it is known to be out of date.
	until time.Time
	// isGood says that only a purge may have ended it. Its view had begun, so no verdict waits long for word of that.
	isGood bool
	// isUndated marks one of release 04da27c.
	isUndated bool
}

// An inquiry asks the origin about one track. Its err is set before done is closed.
type inquiry struct {
	done chan struct{}
	err  error
}

func newClearance() *clearance {
	return &clearance{until: map[chunk.TrackID]time.Time{}, asking: map[chunk.TrackID]*inquiry{}, doubted: map[chunk.TrackID]*doubtedPass{}}
}

// lasts reports whether a track is cleared for longer than some time.
func (c *clearance) lasts(id chunk.TrackID, least time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Until(c.until[id]) > least
}

func (c *clearance) add(tracks []chunk.TrackID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.until)+len(tracks) > mostCleared {
		clear(c.until)
	}
	until := time.Now().Add(clearanceLife)
	for _, id := range tracks {
		c.until[id] = until
	}
}

func (cs *contacts) clearance(r *http.Request) *clearance {
	c, open := cs.of(r)
	if !open {
		return newClearance()
	}
	return c.clearance
}

// embargo decides what each connection is cleared for.
type embargo struct {
	*env
	upstream *upstream
	contacts *contacts
	guard    *wire.Guard
}

// isTrusted reports a caller who may have anything that is here. An access point of release 04da27c would pass that on to anyone.
func (e *embargo) isTrusted(r *http.Request) bool {
	caller, err := e.guard.Caller(r, trust.RoleOperator, trust.RoleOrigin, trust.RoleAP)
	keepsEmbargoes := caller.Role != trust.RoleAP || r.Header.Get(originapi.HeaderKeeper) != ""
	return err == nil && keepsEmbargoes
}

// ifCleared guards a neighbour's route that has a chunk's ID in its path.
func (e *embargo) ifCleared(next wire.Handler) wire.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		id, err := apapi.ReadID(r)
		if err != nil {
			return err
		}
		if e.checkCleared(r, id.Track) != nil {
			apapi.Refuse(w, bidding.NotHeld)
			return nil //nolint:nilerr // The refusal is the answer.
		}
		return next(w, r)
	}
}

// takePass clears a connection for the tracks of a verified pass that the origin is sure to accept. It leaves any other to the origin.
func (e *embargo) takePass(c *clearance, pass originapi.Pass, lookup originapi.Lookup, tracks []chunk.TrackID) {
	terms, heard := e.upstream.passTerms()
	now := time.Unix(terms.Now, 0)
	isGood := lookup.IsGoodAt(now)
	if isGood && lookup.At > terms.Purged {
		c.add(tracks)
		return
	}
	// A cabinet may boot with its clock at 1970.
	clockIsBehind := !heard && lookup.IsAfter(now)
	// Release 04da27c dated no look-up. The origin was upgraded before this program started.
	mayBeRecent := lookup.At == 0 && time.Since(e.started) < originapi.PassLife
	doubted := &doubtedPass{pass: pass, isGood: isGood, isUndated: lookup.At == 0}
	if isGood || clockIsBehind || mayBeRecent {
		doubted.until = time.Now().Add(clearanceLife)
	}
	c.doubt(doubted, tracks)
}

func (c *clearance) doubt(doubted *doubtedPass, tracks []chunk.TrackID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.doubted)+len(tracks) > mostCleared {
		clear(c.doubted)
	}
	c.lastDoubted = doubted.pass
	for _, id := range tracks {
		earlier := c.doubted[id]
		staysRefused := earlier != nil && (earlier.isGood || earlier.isUndated) && earlier.until.IsZero() && bytes.Equal(earlier.pass, doubted.pass)
		if !staysRefused {
			c.doubted[id] = doubted
		}
	}
}

// checkCleared returns nil if a request's connection may have a track. It gives errNotInCatalogue if the origin says no, and
// otherwise the reason why that can't be known within wordWait.
func (e *embargo) checkCleared(r *http.Request, id chunk.TrackID) error {
	c := e.contacts.clearance(r)
	if c.lasts(id, 0) || e.isTrusted(r) {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), c.patience(id))
	defer cancel()
	return c.excuse(id, e.inquire(c, id).await(ctx))
}

// patience gives how long a request waits for the origin's word on a track.
func (c *clearance) patience(id chunk.TrackID) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	doubted := c.doubted[id]
	if doubted != nil && doubted.isGood && time.Now().Before(doubted.until) {
		return 2 * verdictWait
	}
	return wordWait
}

// excuse lets a view with a doubted pass outlive the origin: it gives nil for any failure but the origin's no.
func (c *clearance) excuse(id chunk.TrackID, failure error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	mayHaveBegun := c.doubted[id] != nil && time.Now().Before(c.doubted[id].until)
	if mayHaveBegun && !errors.Is(failure, errNotInCatalogue) {
		return nil
	}
	return failure
}

// clearLooks takes a hello's pass, which may be nil, and gives for each track what checkCleared would. It has one question
// put to the origin at a time: the answer for one rung clears the ladder, and hellos have no other limit on their errands.
func (e *embargo) clearLooks(r *http.Request, pass originapi.Pass, tracks []chunk.TrackID) []error {
	c, outcomes := e.contacts.clearance(r), make([]error, len(tracks))
	isDue := func(id chunk.TrackID) bool { return !c.lasts(id, clearanceLife/2) }
	if !slices.ContainsFunc(tracks, isDue) || e.isTrusted(r) {
		return outcomes
	}
	lookup, err := pass.Verify(e.cfg.Credential.Bundle)
	if err == nil {
		e.takePass(c, pass, lookup, lookup.Tracks)
	}
	ctx, cancel := context.WithTimeout(r.Context(), 2*verdictWait)
	defer cancel()
	for i, id := range tracks {
		switch {
		case !isDue(id):
		case ctx.Err() != nil || c.isAsking():
			outcomes[i] = c.excuse(id, errTooManyFetches)
		default:
			outcomes[i] = c.excuse(id, e.inquire(c, id).await(ctx))
		}
	}
	return outcomes
}

func (c *clearance) isAsking() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.asking) > 0
}

// inquire has the origin asked about a track. The question outlives its request, so that a slow answer serves the next.
func (e *embargo) inquire(c *clearance, id chunk.TrackID) *inquiry {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asking[id] != nil {
		return c.asking[id]
	}
	q := &inquiry{done: make(chan struct{})}
	pass := cmp.Or(c.doubted[id], &doubtedPass{pass: c.lastDoubted}).pass
	c.asking[id] = q
	go func() {
		defer close(q.done)
		q.err = e.upstream.askAsViewer(e.life, func(ctx context.Context) error {
			tracks, err := e.upstream.origin.OpenTracks(ctx, id, pass)
			if err == nil {
				c.add(tracks)
			}
			return err
		})
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.asking, id)
		shown := c.doubted[id]
		wasRefused := wire.Status(q.err) == http.StatusNotFound && shown != nil && bytes.Equal(pass, shown.pass)
		if wasRefused {
			shown.until = time.Time{}
		}
	}()
	return q
}

func (q *inquiry) await(ctx context.Context) error {
	select {
	case <-q.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	switch {
	case wire.Status(q.err) == http.StatusNotFound:
		return errNotInCatalogue
	case wire.Overloaded(q.err):
		return errTooManyFetches
	}
	return q.err
}

// noteLookup remembers which manifest the origin has just named to a connection.
func (e *embargo) noteLookup(r *http.Request, answer originapi.Pass) {
	lookup, err := answer.Verify(e.cfg.Credential.Bundle)
	if err != nil {
		return
	}
	c := e.contacts.clearance(r)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookedUp, c.lookedUpAt = lookup.Manifest, time.Now()
}

// checkCached returns nil if a request may have a manifest or a card from the cache, whose title may have closed since it came.
func (e *embargo) checkCached(r *http.Request, blob title.Hash) error {
	c := e.contacts.clearance(r)
	c.mu.Lock()
	justNamed := c.lookedUp == blob && time.Since(c.lookedUpAt) < clearanceLife
	c.mu.Unlock()
	if justNamed || e.isTrusted(r) {
		return nil
	}
	return e.upstream.askAsViewer(r.Context(), func(ctx context.Context) error {
		resp, err := e.upstream.origin.Do(ctx, originapi.Request{Method: http.MethodHead, Path: originapi.PathBlobs + blob.String(), Wait: lookupWait / 3})
		if err != nil {
			return err
		}
		return resp.Body.Close()
	})
}
