package ap

import (
	"context"
	"net/http"
	"path/filepath"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// mostRenewals is low, since anyone may ask for one, and a tablet needs three in a rotation.
const mostRenewals = 4

// recallKeys must come before anything that the origin signed is read from the disk.
func (d *Daemon) recallKeys() {
	d.keys = trust.NewFollower(d.cfg.Credential.AsBundle(), filepath.Join(d.cfg.Dir, "keys"), func() { d.hangUp() })
	d.guard.Keys = d.cfg.Credential.Bundle
}

func (d *Daemon) followKeys(ctx context.Context) {
	turn := func() time.Duration { return trust.TurnOf(d.index()) }
	d.keys.Follow(ctx, d.upstream.origin, trust.Pace{Turn: turn, LongestRetry: trust.SlowRetry})
}

// routeKeys serves anyone, since a tablet that has missed a rotation can show no credential.
func (e *forwarder) routeKeys(mux *http.ServeMux) {
	steps := func(*http.Request) ([]trust.Signed, error) { return e.cfg.Credential.Bundle.Steps(), nil }
	mux.Handle("GET "+originapi.PathKeys, e.contacts.limit(wire.Query(wire.CBOR, steps)))

	renewals := e.gate("renewal", mostRenewals)
	renew := func(r *http.Request, certificate []byte) (renewed []byte, err error) {
		ctx, cancel := context.WithTimeout(r.Context(), lookupWait)
		defer cancel()
		err = renewals.Enter(ctx)
		if err != nil {
			return nil, err
		}
		defer renewals.Leave()
		err = e.upstream.origin.Renew(ctx, certificate, func(answer []byte) error {
			renewed = answer
			return e.cfg.Credential.Bundle.CheckRenewal(answer)
		})
		if wire.ProofIn(err) != nil { // It is about the certificate, whose revoked holder may hear of that in no other way.
			return nil, err
		}
		if err != nil {
			return nil, passedOn(err)
		}
		return renewed, nil
	}
	mux.Handle("POST "+originapi.PathRenew, e.contacts.limit(wire.Endpoint(wire.CBOR, originapi.MaxCertificateBytes, renew)))
}
