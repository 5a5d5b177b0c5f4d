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

// credentialIssuer issues, renews and revokes tokens and credentials.
type credentialIssuer struct {
	bucketGuard *bucketGuard
	catalogue   *catalogue.Catalogue
	config      *Config
	credential  *trust.Credential
	gates       *gates
	list        *ownList
	withheld    *Withheld
}

func (c *credentialIssuer) renew(r *http.Request, certificate []byte) ([]byte, error) {
	err := c.gates.renewals.Enter(r.Context())
	if err != nil {
		return nil, err
	}
	defer c.gates.renewals.Leave()
	// A tablet that leaves the access point's range meanwhile must be on record all the same.
	renewed, err := c.catalogue.Credentials.Renew(context.WithoutCancel(Acting(r).Context()), c.config.Authority, certificate)
	if wire.Status(err) != http.StatusForbidden {
		return renewed, err
	}
	// Once its authority is retired, a revoked tablet is a stranger on every other route.
	var proof [][]byte
	cert, unreadable := x509.ParseCertificate(certificate)
	if unreadable == nil && trust.Holder(cert).Role == trust.RoleTablet && c.config.Authority.Bundle.WithRetired().Accepts(cert) {
		proof = c.withheld.proof(trust.Holder(cert).Identity)
	}
	return nil, wire.Revoked(err.Error(), proof)
}

// Holders implements Services.
func (c *credentialIssuer) Holders() []originapi.Holder { return c.catalogue.Credentials.Holders() }

func (c *credentialIssuer) holders(*http.Request) ([]originapi.Holder, error) {
	return c.catalogue.Credentials.Holders(), nil
}

// vouch first has the keys on record, or the restoration would be worked out again.
func (c *credentialIssuer) vouch(r *http.Request, _ struct{}) (originapi.Vouched, error) {
	err := c.catalogue.Credentials.RecordKeyStep(c.asItself(r.Context()), c.config.Authority)
	if err != nil {
		return originapi.Vouched{}, err
	}
	return c.catalogue.Credentials.Vouch(r.Context(), c.config.Authority)
}

// checkKeys refuses keys that are not the cluster's. An earlier release put none on record, but its keys sealed the saved revocations.
func checkKeys(dir string, bundle *trust.Bundle, records *catalogue.Catalogue) error {
	path := filepath.Join(dir, "revocations")
	saved, _ := diskcall.ReadRequired(path) // Without it there is only the record.
	var list trust.RevocationList
	isSealed := wire.CBOR.Unmarshal(saved, &list) == nil && list.Seal != nil
	if !records.Credentials.KnowsKeys() && isSealed && bundle.WithRetired().CheckSeal(&list) != nil {
		return fmt.Errorf("this node's keys did not sign %s: give it this cluster's latest %s, or delete that file if the keys are right",
			path, trust.AuthorityFile)
	}
	return records.Credentials.CheckKeys(bundle)
}

// checkKeysFit refuses keys with which no node would start on a backup's records.
func checkKeysFit(records []originapi.Record, bundle *trust.Bundle) error {
	saved := catalogue.New(nil, nil).Credentials
	err := saved.LoadKeys(records)
	if err == nil {
		err = saved.CheckKeys(bundle)
	}
	if err != nil {
		return fmt.Errorf("--keys doesn't fit this backup: %w", err)
	}
	return nil
}

// asItself has changes logged as the node's.
func (c *credentialIssuer) asItself(ctx context.Context) context.Context {
	return catalogue.WithActor(ctx, catalogue.Actor{Who: c.credential.Subject()})
}

// recordKeys notes the node's step, and the credentials from an earlier release, unless ctx ends first.
func (c *credentialIssuer) recordKeys(ctx context.Context) {
	ctx = c.asItself(ctx)
	for {
		err := errors.Join(c.catalogue.Credentials.RecordKeyStep(ctx, c.config.Authority), c.catalogue.Credentials.RecordEnrolled(ctx))
		if err == nil || !pause.For(ctx, settleWait) {
			return
		}
		c.config.Log.Warn("can't record the keys yet", "error", err)
	}
}

func (c *credentialIssuer) enrol(r *http.Request, enrolment originapi.Enrolment) (certificate []byte, err error) {
	err = c.gates.askEtcd(Acting(r).Context(), func(ctx context.Context) (err error) {
		certificate, err = c.catalogue.Credentials.Enrol(ctx, c.config.Authority, enrolment)
		return err
	})
	if err != nil {
		return nil, err
	}
	err = c.bucketGuard.noteBeforeAnswer(r.Context(), crowdsRest)
	if err != nil {
		return nil, wire.Errorf(http.StatusServiceUnavailable, "the bucket has no note of the enrolment yet: %v", err)
	}
	return certificate, c.list.saveBeforeAnswer(r.Context())
}

// IssueTokens implements Services.
func (c *credentialIssuer) IssueTokens(ctx context.Context, request originapi.TokenRequest) ([]trust.Token, error) {
	return c.catalogue.Credentials.IssueTokens(ctx, request)
}

// Revoke implements Services.
func (c *credentialIssuer) Revoke(ctx context.Context, subjects ...originapi.Subject) error {
	return c.catalogue.Credentials.Revoke(ctx, c.config.Authority, subjects...)
}
