package origin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
)

func revokeBuses(t *testing.T, c *origintest.Cluster, count int) {
	for i := range count {
		require.NoError(t, c.Operator.Revoke(t.Context(), originapi.Subject{Role: trust.RoleTablet, Name: fmt.Sprint("bus-", i)}))
	}
}

// The lost branch has taken a film and an operator down, and let them back. The other then takes them down, with lower counts.
func TestALostBranchLiftsNoLaterTakedown(t *testing.T) {
	for _, heard := range []string{"in the backup", "handed back first", "handed back last"} {
		t.Run(heard, func(t *testing.T) {
			t.Parallel()
			c, saved := origintest.Start(t, 1, nil), t.TempDir()
			ana := originapi.Subject{Role: trust.RoleOperator, Name: "ana"}
			enrolAna := func() *trust.Credential {
				tokens, err := c.Operator.Tokens(t.Context(), ana.Role, []string{ana.Name})
				require.NoError(t, err)
				credential, err := c.Operator.Enrol(t.Context(), c.Authority.Bundle.Public(), tokens[0])
				require.NoError(t, err)
				return credential
			}
			takeDown := func() {
				withdraw(t, c, "film")
				require.NoError(t, c.Operator.Revoke(t.Context(), ana))
			}
			save := func() {
				_, err := backup.Save(t.Context(), c.Operator, c.Authority.Bundle, saved)
				require.NoError(t, err)
			}
			onLost, onLater := enrolListSite(t, c, "quay"), enrolListSite(t, c, "hill")
			publishSmall(c, 1, "film")
			enrolAna()
			save()
			c.Stop(0)
			snapshot := copyOf(t, c, 0)
			c.StartAll()
			revokeBuses(t, c, 10)
			takeDown()
			publishSmall(c, 1, "film")
			again := enrolAna()
			onLost.meet()

			c.Stop(0)
			c.Configs[0].Dir = snapshot
			c.StartAll()
			takeDown()
			onLater.meet()
			sites := []listSite{onLost, onLater}
			switch heard {
			case "in the backup":
				save()
				sites = sites[:1]
			case "handed back first":
				sites = []listSite{onLater, onLost}
			}
			restoreInPlace(t, c, saved)
			for _, site := range append(sites, sites...) {
				site.meet()
			}
			reopen(c)

			film, err := c.Operator.Title(t.Context(), "film")
			require.NoError(t, err)
			assert.Equal(t, originapi.HeldFor(withheld.HoldWithdrawn), film.Held, "no list of titles lets it back")
			_, err = c.Client(again).Title(t.Context(), "film")
			require.ErrorContains(t, err, "revoked")
		})
	}
}

func TestAServingNodeThatSeesARollbackStopsTheVoters(t *testing.T) {
	for _, revocations := range []int{0, 12} {
		t.Run(fmt.Sprint("revocations=", revocations), func(t *testing.T) {
			origintest.InVirtualTime(t, func(t *testing.T) {
				c := origintest.Start(t, 3, nil)
				publishSmall(c, 1, "film")
				c.Stop(0, 1, 2)
				earlier := []string{copyOf(t, c, 0), copyOf(t, c, 1), copyOf(t, c, 2)}
				c.StartAll()
				revokeBuses(t, c, revocations/2+5)
				withdraw(t, c, "film")
				server, _ := c.AddServer()
				c.Stop(server, 0, 1, 2)
				for node, dir := range earlier {
					c.Configs[node].Dir = dir
				}
				c.Start(0, 1, 2)
				c.AwaitReady(0, 1, 2)
				revokeBuses(t, c, revocations)
				c.Start(server)
				for node := range earlier {
					c.Await(func() error { return stoppedFor(c, node, "rolled back") })
				}
			})
		})
	}
}
