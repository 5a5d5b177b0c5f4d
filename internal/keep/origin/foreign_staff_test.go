package origin_test

import (
	"context"
	"crypto/x509"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// atAPilot runs another cluster with the same keys for a while, and then the one in service again.
func atAPilot(t *testing.T, c *origintest.Cluster, do func()) {
	inService := c.Configs[0].Dir
	c.Stop(0)
	c.Configs[0].Dir = t.TempDir()
	c.StartAll()
	do()
	c.Stop(0)
	c.Configs[0].Dir = inService
	c.StartAll()
}

// A person has enrolled with a token.
type person struct {
	*trust.Applicant
	certificate []byte
}

func enrolPerson(t *testing.T, c *origintest.Cluster, role trust.Role, name string) (p person) {
	tokens, err := c.Operator.Tokens(t.Context(), role, []string{name})
	require.NoError(t, err)
	p.Applicant, err = trust.NewApplicant()
	require.NoError(t, err)
	enrolment := originapi.Enrolment{Token: tokens[0], PublicKey: p.PublicKey}
	require.NoError(t, c.Operator.Call(t.Context(), wire.JSON, http.MethodPost, originapi.PathEnrol, enrolment, &p.certificate))
	return p
}

func (p person) client(t *testing.T, c *origintest.Cluster) *originapi.Client {
	credential, err := p.Credential(c.Authority.Bundle.Public(), p.certificate)
	require.NoError(t, err)
	return c.Client(credential)
}

func (p *person) renew(ctx context.Context, c *origintest.Cluster) error {
	return c.Operator.Renew(ctx, p.certificate, func(renewed []byte) error { p.certificate = renewed; return nil })
}

// unname gives the person the certificate that release 6 would have.
func (p *person) unname(t *testing.T, c *origintest.Cluster) {
	cert, err := x509.ParseCertificate(p.certificate)
	require.NoError(t, err)
	cert.URIs = nil
	p.certificate, err = c.Authority.Renew(cert)
	require.NoError(t, err)
}

func TestAPersonWhoEnrolledAtAnotherClusterWithTheSameKeysIsRefused(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		publishSmall(c, 1, "film")
		var people []person
		atAPilot(t, c, func() {
			for _, role := range []trust.Role{trust.RoleOperator, trust.RolePublisher, trust.RoleMonitor} {
				people = append(people, enrolPerson(t, c, role, "ana"))
			}
			renewed := enrolPerson(t, c, trust.RoleOperator, "ben")
			renewed.unname(t, c)
			require.NoError(t, renewed.renew(t.Context(), c))
			people = append(people, renewed)
		})
		for _, p := range people {
			_, err := p.client(t, c).Withdraw(t.Context(), "film")
			require.ErrorContains(t, err, "another cluster")
			require.ErrorContains(t, p.renew(t.Context(), c), "another cluster")
		}
		requireStates(t, c, map[string]originapi.State{"film": originapi.Live})
		holders, err := c.Operator.Holders(t.Context())
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(holders, func(h originapi.Holder) bool { return h.Name == "ana" }), "she has gone on record")
	})
}

func TestPeoplesCredentialsOutlastARestoreThatLacksThem(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		before := enrolPerson(t, c, trust.RoleOperator, "ana")
		save(t, c, saved)
		after, ofReleaseSix := enrolPerson(t, c, trust.RoleOperator, "ben"), enrolPerson(t, c, trust.RoleOperator, "cleo")
		ofReleaseSix.unname(t, c)
		restoreInPlace(t, c, saved)
		for _, p := range []person{before, after, ofReleaseSix} {
			_, err := p.client(t, c).Titles(t.Context())
			require.NoError(t, err)
			require.NoError(t, p.renew(t.Context(), c))
		}
	})
}
