package ap

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptrace"

	"velmora.example/roadside.git/internal/trust"
	"velmora.example/roadside.git/internal/wire"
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

// passNoticeBack gives the origin what a tablet knows and a restore has undone, since a tablet may have no other way to it.
func (d *Daemon) passNoticeBack(r *http.Request, notice trust.Signed) (done struct{}, err error) {
	if _, err := d.cfg.Credential.Bundle.OpenNotice(notice); err != nil {
		return done, wire.Errorf(http.StatusBadRequest, "%v", err)
	}
	return done, d.handOver(r, func(ctx context.Context) error { return d.origin.Reinstate(ctx, &trust.RevocationList{Notice: notice}) })
}
