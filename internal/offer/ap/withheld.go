package ap

import (
	"cmp"
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"slices"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/internal/offer/agent"
)

// shunning is a transport to other access points that asks nothing of a revoked one, also on a connection from before.
type shunning struct {
	next    http.RoundTripper
	revoked *trust.Revocations
}

func (s shunning) RoundTrip(r *http.Request) (*http.Response, error) {
	check := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		conn, secure := got.Conn.(*tls.Conn)
		if secure && s.revoked.Revoked(trust.Holder(conn.ConnectionState().PeerCertificates[0]).Identity) {
			_ = conn.Close() // The request then fails before it is written, as to a peer that is down.
		}
	}}
	return s.next.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), check)))
}

// After an outage the agent pauses before its next stream, so that a fleet's handshakes are spread out. An access
// point that tablets have made call the origin meanwhile has a connection, and asks over that what is withheld.

// followList keeps up with that whenever the origin answers, until ctx ends.
func (u *upstream) followList(ctx context.Context, control *agent.Agent) {
	for pause.For(ctx, pause.Chore(meterTick)) {
		if u.backhaul.quiet() < 2*meterTick {
			_ = control.CatchUp(ctx) // The next answer brings another try.
		}
	}
}

var errNodeBehind = wire.Errorf(http.StatusServiceUnavailable, "the origin node that answered is behind the list of what is withheld")

// vet comes before the origin's answer to a look-up, or a renewed pass, goes to a tablet. It brings the list up to the
// answer's version, and by that checks the caller once more, and the answer.
func (e *forwarder) vet(r *http.Request, answer originapi.Lookup, beginsView bool) error {
	err := e.catchUp(r.Context(), answer.List)
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "the origin has not said what is withheld: %v", err)
	}
	err = e.guard.Viewer(r)
	if err != nil || answer.State != originapi.Live || len(answer.Tracks) == 0 {
		return err
	}
	verdict := e.list.Bars(answer.Grant(answer.Tracks[0]), answer.At)
	if verdict == withheld.IsPurged || verdict != withheld.Open && beginsView {
		return errNodeBehind
	}
	return nil
}

// catchUp returns nil once the list is no older than a stream would keep it, nor than a version.
func (e *forwarder) catchUp(ctx context.Context, to withheld.Version) (err error) {
	ctx, cancel := context.WithTimeout(ctx, lookupWait)
	defer cancel()
	e.upstream.withAgent(func(a *agent.Agent) { err = a.CatchUp(ctx) })
	if err != nil || to.Cluster == 0 {
		return err
	}
	if !e.list.Meet(to.Cluster) {
		return withheld.ErrOtherCluster
	}
	if e.list.Version().Less(to) {
		err = e.catchingUp.Acquire(ctx, 1)
		if err != nil {
			return err
		}
		defer e.catchingUp.Release(1)
	}
	if e.list.Version().Less(to) {
		err = e.list.CatchUp(ctx, e.upstream.origin)
	}
	if e.list.Version().Less(to) {
		return cmp.Or(err, errNodeBehind)
	}
	return nil
}

// routeList lets tablets and the access point trade the list, whichever is behind. Revoked callers are served too, since
// the list is what bans them, and what clears them.
func (e *forwarder) routeList(mux *http.ServeMux) {
	mux.Handle("POST "+originapi.PathWithheld, e.contacts.limit(wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, e.tellList)))
	take := e.contacts.limit(wire.Endpoint(wire.CBOR, originapi.MaxReturnBytes, e.takeReturn))
	mux.Handle("POST "+originapi.PathReturn, wire.EvenRevoked(take, e.guard.Viewers(take), trust.RoleTablet, trust.RoleAP))
}

// tellList gives a caller who never had a credential only the part with the access point's own entry. A tablet shows
// none to an access point that looks revoked, which may have been enrolled again.
func (e *forwarder) tellList(r *http.Request, has withheld.Version) (originapi.Parts, error) {
	caller, _ := trust.Peer(r.TLS)
	if caller.Role == trust.RoleTablet || caller.Role == trust.RoleAP || e.guard.Viewer(r) == nil {
		parts := e.list.After(has)
		return parts, wire.Hold(r.Context(), int64(parts.Bytes()))
	}
	return e.list.EntryOf(e.cfg.Credential.Identity), nil
}

// takeReturn takes what a tablet has beyond the access point. What a restore has undone goes on to the origin, since a
// tablet may have no other way to it. A tablet's word that it has no more does not, or it would pass for the site's.
func (e *forwarder) takeReturn(r *http.Request, returned originapi.Return) (done struct{}, err error) {
	parts, err := withhold.Verify(e.cfg.Credential.Bundle, returned.Parts)
	if err == nil {
		err = e.list.Hear(returned.Parts)
	}
	if err != nil {
		return done, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	era := e.list.Version().Era
	if !slices.ContainsFunc(parts, func(p *withheld.Part) bool { return p.To.Era < era }) {
		return done, nil
	}
	return done, e.handOver(r, func(ctx context.Context) error {
		return e.upstream.origin.Return(ctx, originapi.Return{Parts: returned.Parts})
	})
}

// versionFor gives the list's version for a tablet that has one. An access point with no list names a cluster all the same, to be given that.
func versionFor(list *withhold.Holder, theirs withheld.Version) withheld.Version {
	version := list.Version()
	version.Cluster = cmp.Or(list.Cluster(), theirs.Cluster)
	return version
}
