package origin

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/diskcall"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// A node's keys are those in its file, for as long as it runs. A rotation is three restarts.

func (n *Node) keySteps(*http.Request) ([]trust.Signed, error) {
	return n.config.Authority.Bundle.Steps(), nil
}

func (s *service) renew(r *http.Request, certificate []byte) ([]byte, error) {
	err := s.gates.renewals.Enter(r.Context())
	if err != nil {
		return nil, err
	}
	defer s.gates.renewals.Leave()
	// A tablet that leaves the access point's range meanwhile must be on record all the same.
	renewed, err := s.catalogue.Renew(context.WithoutCancel(Acting(r).Context()), s.config.Authority, certificate)
	if wire.Status(err) != http.StatusForbidden {
		return renewed, err
	}
	// Once its authority is retired, a revoked tablet is a stranger on every other route.
	refusal := &wire.Error{Status: http.StatusForbidden, Message: err.Error()}
	cert, unreadable := x509.ParseCertificate(certificate)
	if unreadable == nil && trust.Holder(cert).Role == trust.RoleTablet && s.config.Authority.Bundle.WithRetired().Accepts(cert) {
		refusal.Proof = s.withheld.proof(trust.Holder(cert).Identity)
	}
	return nil, refusal
}

// Holders implements Services.
func (s *service) Holders() []originapi.Holder { return s.catalogue.Holders() }

func (s *service) holders(*http.Request) ([]originapi.Holder, error) {
	return s.catalogue.Holders(), nil
}

// checkKeys refuses keys that are not the cluster's. An earlier release put none on record, but its keys sealed the saved revocations.
func checkKeys(dir string, bundle *trust.Bundle, records *catalogue.Catalogue) error {
	path := filepath.Join(dir, "revocations")
	saved, _ := diskcall.ReadRequired(path) // Without it there is only the record.
	var list trust.RevocationList
	isSealed := wire.CBOR.Unmarshal(saved, &list) == nil && list.Seal != nil
	if !records.KnowsKeys() && isSealed && bundle.WithRetired().CheckSeal(&list) != nil {
		return fmt.Errorf("this node's keys did not sign %s: give it this cluster's latest %s, or delete that file if the keys are right",
			path, trust.AuthorityFile)
	}
	return records.CheckKeys(bundle)
}

// asItself has changes logged as the node's.
func (s *service) asItself(ctx context.Context) context.Context {
	return catalogue.WithActor(ctx, catalogue.Actor{Who: s.credential.Subject()})
}

// recordKeys notes the node's step, and the credentials from an earlier release, unless ctx ends first.
func (s *service) recordKeys(ctx context.Context) {
	ctx = s.asItself(ctx)
	for {
		err := errors.Join(s.catalogue.RecordKeyStep(ctx, s.config.Authority), s.catalogue.RecordEnrolled(ctx))
		if err == nil || !pause.For(ctx, settleWait) {
			return
		}
		s.config.Log.Warn("can't record the keys yet", "error", err)
	}
}
