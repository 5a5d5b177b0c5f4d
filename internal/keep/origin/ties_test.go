package origin_test

import (
	"crypto/ecdh"
	"crypto/rand"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
)

// setClock makes a node's clock wrong by some time, in a tie with one that is right.
func setClock(records *catalogue.Catalogue, lead time.Duration) {
	records.Clock = func() time.Time { return time.Now().Add(lead) }
	records.Present = func() (earliest, latest time.Time) { return time.Now().Add(min(lead, 0)), time.Now().Add(max(lead, 0)) }
}

func TestAPurgesRecordOutlastsATieOfClocks(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, records, _ := withFaultyCatalogue(t)
		ctx := t.Context()
		publish(c, "film", 1)
		_, err := c.Operator.Withdraw(ctx, "film")
		require.NoError(t, err)
		require.NoError(t, records.Sync(ctx))
		first := records.Library.Tracks(records.Library.Title("film"))[0]
		setClock(records, -48*time.Hour)
		edit, err := records.Library.Edit(originapi.Change{Name: "film", Changes: records.Library.Title("film").Changes})
		require.NoError(t, err)
		require.NoError(t, edit.Purge(ctx, false, func(title.Hash) bool { return false }))
		publish(c, "later", 2)
		purge(t, c, "later")

		for _, lead := range []time.Duration{0, 48 * time.Hour} {
			require.NoError(t, records.Sync(ctx))
			setClock(records, lead)
			require.NoError(t, records.Withheld.ForgetOldPurges(ctx, 0))
			require.NoError(t, records.Sync(ctx))
			require.True(t, records.Library.IsPurged(first), "by a clock that leads by %v", lead)
		}

		version := records.Withheld.Version()
		records.Present = func() (earliest, latest time.Time) {
			return time.Now().Add(48 * time.Hour), time.Now().Add(48 * time.Hour)
		}
		for _, keep := range []int{2, 0} {
			require.NoError(t, records.Withheld.ForgetOldPurges(ctx, keep))
			require.NoError(t, records.Sync(ctx))
			require.Equal(t, keep > 0, records.Library.IsPurged(first), "once both clocks have passed it, with room for %d", keep)
		}
		require.True(t, version.Less(records.Withheld.Version()), "the list's version never falls, and a horizon is a change")
	})
}

func TestATokenThatHasEndedByEitherOfTwoClocksEnrolsNobody(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, records, _ := withFaultyCatalogue(t)
		ctx := t.Context()
		require.NoError(t, records.Sync(ctx))
		setClock(records, -40*24*time.Hour)
		tokens, err := records.Credentials.IssueTokens(ctx, originapi.TokenRequest{Role: trust.RoleOperator, Names: []string{"ana"}})
		require.NoError(t, err)
		require.NoError(t, records.Sync(ctx))
		key, err := ecdh.P256().GenerateKey(rand.Reader)
		require.NoError(t, err)
		_, err = records.Credentials.Enrol(ctx, c.Authority, originapi.Enrolment{Token: tokens[0], PublicKey: key.PublicKey().Bytes()})
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err), err)
	})
}

func TestNoPassIsRenewedWithAnEarlierDateWhileClocksTie(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		var lead atomic.Int64
		lead.Store(int64(-48 * time.Hour))
		c := withPeersAhead(t, &lead)
		film := c.Publish(origintest.Draft("film", 1, 1, 10))
		leaveTwoClocks(c)
		pass, err := originapi.Lookup{State: originapi.Live, Manifest: film.Manifest, At: time.Now().Unix()}.Sign(c.Authority)
		require.NoError(t, err)
		_, err = c.Client(c.Authority.Bundle, 0).RenewPass(t.Context(), pass)
		require.ErrorContains(t, err, "clocks disagree")
	})
}

// leaveTwoClocks stops the third node, and has the others forget its clock.
func leaveTwoClocks(c *origintest.Cluster) {
	c.Stop(2)
	for _, node := range []int{0, 1, 0} {
		c.Stop(node)
		c.Start(node)
		c.AwaitReady(0, 1)
	}
}
