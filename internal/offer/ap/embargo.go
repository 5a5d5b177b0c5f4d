package ap

import (
	"context"
	"net/http"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/withheld"
)

// An access point holds titles before their first day and after their last. A connection is given a track only by a pass
// that it has shown, or else by the origin's word. That is asked for after the request has come, and serves no later one,
// since the title may close at any moment. Nothing of this outlasts the connection, so a restart or an outage leaves no
// stale yes behind. The list of what is withheld overrules both.

// wordWait is how long a request with no pass waits for the origin. Its verdict is due within a second.
const wordWait = 750 * time.Millisecond

// embargo decides what each connection is cleared for.
type embargo struct {
	*env
	upstream *upstream
	contacts *contacts
	guard    *wire.Guard
	list     *withhold.Holder
}

// isTrusted reports a caller who may have anything that is here.
func (e *embargo) isTrusted(r *http.Request) bool {
	caller, err := e.guard.Caller(r, trust.RoleOperator, trust.RoleOrigin, trust.RoleAP)
	keepsEmbargoes := caller.Role != trust.RoleAP || r.Header.Get(originapi.HeaderKeepsEmbargoes) != ""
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

// takePass clears a connection for the tracks of a verified pass. One that names none is left to the origin.
func (e *embargo) takePass(ctx context.Context, c *clearance, pass originapi.Pass, lookup originapi.Lookup, tracks []chunk.TrackID) {
	if len(tracks) == 0 {
		c.showTrackless(pass)
		return
	}
	if e.upstream.passes.AwaitFirstNews(ctx) != nil {
		return
	}
	granted := newPermit(lookup, tracks[0])
	if e.timeLeft(granted) > 0 || e.timeLeft(c.permit(tracks[0])) <= 0 {
		c.add(tracks, granted)
	}
}

// isVoid reports a permit whose version has been purged, or that another cluster gave.
func (e *embargo) isVoid(p permit) bool {
	ours, theirs := e.list.Cluster(), p.grant.Given.Cluster
	return p != permit{} && (e.list.Ends(p.grant) || ours != 0 && theirs != 0 && ours != theirs)
}

// timeLeft is not above 0 for a permit that does not hold.
func (e *embargo) timeLeft(p permit) time.Duration {
	terms, heard := e.upstream.passes.Terms()
	now, pass := time.Unix(terms.Now, 0), originapi.Lookup{At: p.at}
	clockIsBehind := !heard && pass.IsAfter(now) // A cabinet may boot with its clock at 1970.
	if !pass.IsGoodAt(now) && !clockIsBehind || e.isVoid(p) || e.list.IsLost() {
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
	ctx, cancel := context.WithTimeout(r.Context(), max(patience, wordWait))
	defer cancel()
	return e.conclude(c, id, e.inquire(c, id).await(ctx))
}

// conclude takes the outcome of asking the origin. A connection whose pass is void is refused even without an answer.
func (e *embargo) conclude(c *clearance, id chunk.TrackID, outcome error) error {
	if outcome != nil && e.isVoid(c.permit(id)) {
		return errNotInCatalogue
	}
	return outcome
}

// clearLooks takes a hello's pass, which may be nil, and gives for each track what checkCleared would. It has one question
// put to the origin at a time: the answer for one rung clears the ladder, and hellos have no other limit on their forwarder.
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
			outcomes[i] = e.conclude(c, id, e.inquire(c, id).await(ctx))
		}
	}
	return outcomes
}

// askOrigin returns nil for a yes. The pass may be nil. The list overrules the yes of a node that is behind it.
func (e *embargo) askOrigin(c *clearance, id chunk.TrackID, pass originapi.Pass) error {
	var tracks []chunk.TrackID
	var given withheld.Version
	gate := e.upstream.lookups
	if len(pass) == 0 {
		gate = e.upstream.passless
	}
	err := e.upstream.askThrough(e.life, gate, func(ctx context.Context) (err error) {
		tracks, given, err = e.upstream.origin.OpenTracks(ctx, id, pass)
		return err
	})
	if err != nil {
		return err
	}
	if len(tracks) == 0 || e.overrules(tracks[0], given, pass) {
		return errNotInCatalogue
	}
	c.noteYes(tracks)
	return nil
}

// overrules reports whether the list withholds what a yes has given to a request that shows a pass, which may be nil.
func (e *embargo) overrules(first chunk.TrackID, given withheld.Version, pass originapi.Pass) bool {
	terms, _ := e.upstream.passes.Terms()
	if given.Cluster == 0 || given.Cluster != e.list.Cluster() {
		given = withheld.Version{Era: terms.Era}
	}
	verdict := e.list.Bars(withheld.Grant{First: first, Given: given}, terms.Now)
	return verdict == withheld.IsPurged || verdict != withheld.Open && len(pass) == 0
}

// noteLookup remembers which manifest the origin has just named to a connection.
func (e *embargo) noteLookup(r *http.Request, lookup originapi.Lookup) {
	if lookup.Name == originapi.StockName {
		e.contacts.clearance(r).noteStockList(lookup)
	}
	if lookup.State != originapi.Live || len(lookup.Tracks) == 0 {
		return
	}
	c := e.contacts.clearance(r)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lookedUp, c.lookupPermit = lookup.Manifest, newPermit(lookup, lookup.Tracks[0])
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
