package ap

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/purge"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
)

// An access point holds titles before their first day and after their last, and knows no dates. A connection is given a
// track only by a pass that it has shown, or else by the origin's word. That is asked for after the request has come, and
// serves no later one, since the title may close at any moment.
// Nothing of this outlasts the connection, so a restart or an outage leaves no stale yes behind.
// A purge that the access point has heard of ends all of it at once.

// wordWait is how long a request with no pass waits for the origin. Its verdict is due within a second.
const wordWait = 750 * time.Millisecond

// embargo decides what each connection is cleared for.
type embargo struct {
	*env
	upstream *upstream
	contacts *contacts
	guard    *wire.Guard
	purges   *purge.Ledger
	words    purgeWords
}

// isTrusted reports a caller who may have anything that is here.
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
func (e *embargo) takePass(ctx context.Context, c *clearance, pass originapi.Pass, lookup originapi.Lookup, tracks []chunk.TrackID) {
	if e.upstream.passes.AwaitFirstNews(ctx) != nil {
		return
	}
	terms, heard := e.upstream.passes.Terms()
	now := time.Unix(terms.Now, 0)
	canJudge := !e.purges.IsLost()
	isGood := canJudge && lookup.IsGoodAt(now)
	lifeLeft := time.Unix(lookup.At, 0).Add(originapi.PassLife).Sub(now)
	granted := newPermit(tracks, lookup.Era, time.Now().Add(lifeLeft))
	granted.title, granted.signed = purge.MarkOf(lookup.Name), versionIn(lookup)
	if isGood && lookup.At > terms.Purged {
		c.add(tracks, granted)
		return
	}
	// A cabinet may boot with its clock at 1970.
	clockIsBehind := canJudge && !heard && lookup.IsAfter(now)
	doubted := &doubtedPass{pass: pass, signed: granted.signed, isGood: isGood}
	if isGood || clockIsBehind {
		doubted.permit = granted
	}
	c.doubt(doubted, tracks)
}

// isVoid reports a permit whose version has been purged since.
func (e *embargo) isVoid(p permit) bool {
	return e.purges.VoidsPass(p.title, p.first, p.era) || e.words.voids(p.signed)
}

// timeLeft is not above 0 for a permit that has ended, or is void.
func (e *embargo) timeLeft(p permit) time.Duration {
	if e.isVoid(p) || time.Until(p.passEnd) <= 0 {
		return 0
	}
	return time.Until(p.until)
}

// checkCleared returns nil if a request's connection may have a track. It gives errNotInCatalogue if the origin says no, and
// otherwise the reason why that can't be known within wordWait.
func (e *embargo) checkCleared(r *http.Request, id chunk.TrackID) error {
	return e.awaitCleared(r, id, 0)
}

// awaitCleared is checkCleared for a caller that can wait longer.
func (e *embargo) awaitCleared(r *http.Request, id chunk.TrackID, patience time.Duration) error {
	c := e.contacts.clearance(r)
	if e.timeLeft(c.permit(id)) > 0 || e.isTrusted(r) {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), max(patience, c.doubtedFor(id).patience()))
	defer cancel()
	q, isFresh := e.inquire(c, id)
	outcome := q.await(ctx)
	yesMayBeStale := outcome == nil && !isFresh && e.timeLeft(c.permit(id)) <= 0
	if yesMayBeStale {
		q, _ = e.inquire(c, id)
		outcome = q.await(ctx)
	}
	return e.conclude(c, id, outcome)
}

// patience gives how long a request waits for the origin's word.
func (d doubtedPass) patience() time.Duration {
	if d.isGood && d.permit != (permit{}) {
		return 2 * verdictWait
	}
	return wordWait
}

// conclude takes the outcome of asking the origin. A view with a doubted pass outlives any failure but the origin's no.
func (e *embargo) conclude(c *clearance, id chunk.TrackID, outcome error) error {
	cleared, doubted := c.permit(id), c.doubtedFor(id).permit
	switch {
	case outcome == nil:
		return nil
	case errors.Is(outcome, errNotInCatalogue), e.isVoid(cleared), e.isVoid(doubted):
		return errNotInCatalogue
	case e.timeLeft(doubted) > 0:
		return nil
	}
	return outcome
}

// clearLooks takes a hello's pass, which may be nil, and gives for each track what checkCleared would. It has one question
// put to the origin at a time: the answer for one rung clears the ladder, and hellos have no other limit on their errands.
func (e *embargo) clearLooks(r *http.Request, pass originapi.Pass, tracks []chunk.TrackID) []error {
	c, outcomes := e.contacts.clearance(r), make([]error, len(tracks))
	isDue := func(id chunk.TrackID) bool { return e.timeLeft(c.permit(id)) <= clearanceLife/2 }
	if !slices.ContainsFunc(tracks, isDue) || e.isTrusted(r) {
		return outcomes
	}
	lookup, err := pass.Verify(e.cfg.Credential.Bundle)
	if err == nil {
		e.takePass(r.Context(), c, pass, lookup, lookup.Tracks)
	}
	ctx, cancel := context.WithTimeout(r.Context(), 2*verdictWait)
	defer cancel()
	for i, id := range tracks {
		switch {
		case !isDue(id), c.wasOpenLately(id) && !e.isVoid(c.permit(id)):
		case ctx.Err() != nil || c.isAsking():
			outcomes[i] = e.conclude(c, id, errTooManyFetches)
		default:
			q, _ := e.inquire(c, id)
			outcomes[i] = e.conclude(c, id, q.await(ctx))
		}
	}
	return outcomes
}

// askOrigin returns nil for a yes. Nothing outlives a purge, not even the yes of a node that has yet to hear of it.
func (e *embargo) askOrigin(c *clearance, id chunk.TrackID, shown doubtedPass) error {
	terms, _ := e.upstream.passes.Terms()
	var tracks []chunk.TrackID
	gate := e.upstream.lookups
	if len(shown.pass) == 0 {
		gate = e.upstream.passless
	}
	err := e.upstream.askThrough(e.life, gate, func(ctx context.Context) (err error) {
		tracks, err = e.upstream.origin.OpenTracks(ctx, id, shown.pass)
		return err
	})
	if err != nil {
		return err
	}
	if len(tracks) == 0 || e.purges.Voids(tracks[0], terms.Era) || e.words.voids(shown.signed) {
		return errNotInCatalogue
	}
	c.noteYes(shown, tracks, terms.Era)
	return nil
}

// noteLookup remembers which manifest the origin has just named to a connection, in a pass, and what it has said of purges.
func (e *embargo) noteLookup(r *http.Request, answer []byte) {
	lookup, err := originapi.VerifyLookup(e.cfg.Credential.Bundle, answer)
	if err != nil {
		return
	}
	e.words.hear(lookup)
	if lookup.State != originapi.Live {
		return
	}
	c := e.contacts.clearance(r)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookedUp, c.lookupPermit = lookup.Manifest, newPermit(lookup.Tracks, lookup.Era, time.Now().Add(originapi.PassLife))
	c.lookupPermit.signed = versionIn(lookup)
}

// checkCached returns nil if a request may have a manifest or a card from the cache, whose title may have closed since it came.
func (e *embargo) checkCached(r *http.Request, blob title.Hash) error {
	c := e.contacts.clearance(r)
	c.mu.Lock()
	justNamed := c.lookedUp == blob && e.timeLeft(c.lookupPermit) > 0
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
