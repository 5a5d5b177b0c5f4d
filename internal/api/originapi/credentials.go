package originapi

import (
	"context"
	"net/http"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

// Tokens gets a one-time enrolment token for each name. Its unused ones stay good.
func (c *Client) Tokens(ctx context.Context, role trust.Role, names []string) ([]trust.Token, error) {
	return c.RequestTokens(ctx, TokenRequest{Role: role, Names: names})
}

// RequestTokens is Tokens with a say over the unused ones.
func (c *Client) RequestTokens(ctx context.Context, request TokenRequest) (tokens []trust.Token, err error) {
	err = c.Command(ctx, PathTokens, request, &tokens)
	return tokens, err
}

// Enrol exchanges a token for a credential, which replaces any earlier one of the same name. The
// client needs only the bundle. Its key is in memory alone, so if it fails the token may be spent.
func (c *Client) Enrol(ctx context.Context, bundle *trust.Bundle, token trust.Token) (*trust.Credential, error) {
	applicant, err := trust.NewApplicant()
	if err != nil {
		return nil, err
	}
	return c.enrol(ctx, bundle, token, applicant)
}

// Apply is Enrol for an application, which can be sent again after any failure but a refusal. The caller must end it otherwise.
func (c *Client) Apply(ctx context.Context, bundle *trust.Bundle, application *trust.Application) (*trust.Credential, error) {
	credential, err := c.enrol(ctx, bundle, application.Token, application.Applicant)
	if err != nil {
		application.Failed(err)
	}
	return credential, err
}

func (c *Client) enrol(ctx context.Context, bundle *trust.Bundle, token trust.Token, applicant *trust.Applicant) (*trust.Credential, error) {
	var certificate []byte
	enrolment := Enrolment{Token: token, PublicKey: applicant.PublicKey}
	if err := c.Call(ctx, wire.JSON, http.MethodPost, PathEnrol, enrolment, &certificate); err != nil {
		return nil, err
	}
	return applicant.Credential(bundle, certificate)
}

// Reinstate hands the origin a list of revocations from before it was restored.
func (c *Client) Reinstate(ctx context.Context, list *trust.RevocationList) error {
	return c.Call(ctx, wire.CBOR, http.MethodPost, PathReinstate, list, nil)
}

// Revoke ends every credential and unused token of a subject.
func (c *Client) Revoke(ctx context.Context, subject Subject) error {
	_, err := c.RevokeKnown(ctx, subject)
	return err
}

// RevokeKnown is Revoke, and reports whether the origin knew the subject.
func (c *Client) RevokeKnown(ctx context.Context, subject Subject) (bool, error) {
	var answer Revoked
	err := c.Command(ctx, PathRevoke, subject, &answer)
	return !answer.Unknown, err
}
