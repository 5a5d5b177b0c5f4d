package ap

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptrace"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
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
// point that tablets have made call the origin meanwhile has a connection, and asks over that who is revoked.

// followRevocations keeps up with them whenever the origin answers, until ctx ends.
func (u *upstream) followRevocations(ctx context.Context, control *agent.Agent) {
	for pause.For(ctx, pause.Chore(meterTick)) {
		if u.backhaul.quiet() < 2*meterTick {
			_ = control.CatchUp(ctx) // The next answer brings another try.
		}
	}
}

// stillAViewer is the guard's check once more, by the origin's present list. It comes before the answer of a look-up.
func (e *errands) stillAViewer(r *http.Request) error {
	control := e.upstream.agent.Load()
	if control == nil { // identifyFirst follows the list.
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), lookupWait)
	defer cancel()
	err := control.CatchUp(ctx)
	if err != nil {
		return wire.Errorf(http.StatusServiceUnavailable, "the origin has not said who is revoked: %v", err)
	}
	return e.guard.Viewer(r)
}

// passNoticeBack gives the origin what a tablet knows and a restore has undone, since a tablet may have no other way to it.
func (e *errands) passNoticeBack(r *http.Request, notice trust.Signed) (done struct{}, err error) {
	if _, err := e.cfg.Credential.Bundle.OpenNotice(notice); err != nil {
		return done, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	return done, e.handOver(r, func(ctx context.Context) error {
		return e.upstream.origin.Reinstate(ctx, &trust.RevocationList{Notice: notice})
	})
}

// wasHeard reports whether the origin's news has come since the start.
func (u *upstream) wasHeard() bool {
	_, heard := u.passes.Terms()
	return heard
}

func (g *greeter) hearNotice(_ *http.Request, notice trust.Signed) (done struct{}, err error) {
	err = g.hearsay.Hear(notice)
	if err != nil {
		return done, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	return done, nil
}
