package origin_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/keep/origin/peer"
)

func lookUpFilmAt(t *testing.T, c *origintest.Cluster, node int) (originapi.Lookup, error) {
	answer, err := c.Client(c.Authority.Bundle, node).Lookup(t.Context(), "film", "nonce")
	if err != nil {
		return originapi.Lookup{}, err
	}
	return originapi.OpenLookup(c.Authority.Bundle, answer, "film", "nonce")
}

// requireFirstAnswer waits for a node to answer at all, and that answer must name the release.
func (r release) requireFirstAnswer(node int) {
	r.t.Helper()
	var lookup originapi.Lookup
	r.c.Await(func() (err error) {
		lookup, err = lookUpFilmAt(r.t, r.c, node)
		return err
	})
	require.Equal(r.t, r.manifest, lookup.Manifest)
	require.NoError(r.t, r.readAt(node))
}

func (r release) readAt(node int) error {
	return readChunk(r.t, r.c.Client(r.c.Authority.Bundle, node), r.objects[0], originapi.Grounds{Track: r.track})
}

func TestANodeThatOnlyServesGivesNoStaleLookupWhileVotersFail(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		voters := startTrio(t)
		c := voters.Cluster
		server, _ := c.AddServer()
		for seed := range uint64(10) {
			releaseOf(t, c, "film", objectsOf(seed), originapi.Licence{}).requireFirstAnswer(server)
		}
		for voter := range 3 { // One of them is the one that it follows, and stays within its reach.
			c.Isolate(voter)
			releaseOf(t, c, "film", objectsOf(uint64(10+voter)), originapi.Licence{}).requireFirstAnswer(server)
			c.Reconnect()
			voters.awaitNoPair()
		}
		c.Stop(0, 1, 2)
		_, err := lookUpFilmAt(t, c, server)
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))
	})
}

// Each cut comes as soon as the last one's node is ready, when the other two may still be a pair.
func TestANodeThatOnlyServesGivesNoStaleLookupWhileVotersFailInMidHealing(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 3, nil)
		server, _ := c.AddServer()
		for seed := range uint64(10) {
			releaseOf(t, c, "film", objectsOf(seed), originapi.Licence{}).requireFirstAnswer(server)
		}
		for voter := range 3 {
			whileIsolated(t, c, voter, func() {
				releaseOf(t, c, "film", objectsOf(uint64(10+voter)), originapi.Licence{}).requireFirstAnswer(server)
			})
			c.AwaitReady(0, 1, 2)
		}
	})
}

// whileIsolated ends the cut early only for the outage of TestKnownIssueTheThirdCannotReplaceAPartner.
func whileIsolated(t *testing.T, c *origintest.Cluster, voter int, do func()) {
	isAwaitedBy := func(node int) bool {
		err := c.Ready(node)
		return err != nil && strings.Contains(err.Error(), "waiting for ["+peer.Name(voter+1)+"], to end the pair")
	}
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, done := context.WithCancel(t.Context())
	defer done()
	c.Isolate(voter)
	watching.Go(func() {
		defer c.Reconnect()
		for pause.For(ctx, time.Second) {
			if isAwaitedBy((voter+1)%3) || isAwaitedBy((voter+2)%3) {
				t.Logf("node %d is cut off from its partner", voter)
				return
			}
		}
	})
	do()
}

func TestANodeThatOnlyServesKeepsEmbargoesPurgesAndRevocations(t *testing.T) {
	origintest.OnBothEtcds(t, func(t *testing.T, etcd origintest.Etcd) {
		c, ctx := etcd.Start(t, 1, nil), t.Context()
		server, _ := c.AddServer()
		film := releaseOf(t, c, "film", objectsOf(1), from(nextYear))
		site := c.Client(c.Credential(trust.RoleAP, "site"), server)
		fill := func() error {
			return readChunk(t, site, film.objects[0], originapi.Grounds{Track: film.track, KeepsEmbargoes: true})
		}
		require.NoError(t, fill())
		require.Equal(t, http.StatusNotFound, wire.Status(film.readAt(server)), "though it is in the cache")

		cached := filepath.Join(c.Configs[server].Dir, "cache", film.objects[0].Hash.String())
		require.FileExists(t, cached)
		require.NoError(t, os.WriteFile(cached, film.objects[1].Data, 0o600))
		require.NoError(t, fill(), "a damaged copy is fetched again")

		_, err := c.Operator.Withdraw(ctx, "film")
		require.NoError(t, err)
		_, err = c.Operator.Purge(ctx, "film")
		require.NoError(t, err)
		c.Await(func() error {
			if _, err := os.Stat(cached); err == nil {
				return errors.New("the purged chunk is still in the cache")
			}
			return nil
		})
		require.Equal(t, http.StatusNotFound, wire.Status(fill()))

		require.NoError(t, c.Operator.Revoke(ctx, originapi.Subject{Role: trust.RoleTablet, Name: "test"}))
		_, err = lookUpFilmAt(t, c, server)
		require.Equal(t, http.StatusForbidden, wire.Status(err))
	})
}

func TestANodeThatOnlyServesLeavesUploadsAndUnallowedLeasesToTheVoters(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		server, _ := c.AddServer()
		err := c.Client(c.Credential(trust.RoleOperator, "test"), server).Upload(t.Context(), objectsOf(1))
		require.ErrorContains(t, err, "only serves: ask "+c.Addresses[0])
		_, err = c.Client(c.Credential(trust.RoleAP, "site"), server).Grant(t.Context(), originapi.LeaseAsk{})
		require.Equal(t, http.StatusServiceUnavailable, wire.Status(err))
	})
}

func TestANodeThatOnlyServesForgetsWhatARestoreHasUndone(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, dir := origintest.Start(t, 1, nil), t.TempDir()
		server, _ := c.AddServer()
		saved := releaseOf(t, c, "film", objectsOf(1), originapi.Licence{})
		save(t, c, dir)
		releaseOf(t, c, "film", objectsOf(2), originapi.Licence{}).requireFirstAnswer(server)
		c.Stop(0)
		require.NoError(t, os.RemoveAll(c.Configs[0].Dir))
		era, err := origin.Restore(t.Context(), dir, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(t, err)
		c.Start(0)
		saved.requireFirstAnswer(server)
		lookup, err := lookUpFilmAt(t, c, server)
		require.NoError(t, err)
		require.Equal(t, era, lookup.Era)
	})
}

func TestANodeThatOnlyServesRefusesFlagsThatCannotWork(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		for says, config := range map[string]origin.Config{
			"--peers":         {ServeOnly: "s1"},
			"and no others":   {ServeOnly: "o1", Peers: []string{"o1"}},
			"takes no --node": {ServeOnly: "s1", Peers: []string{"o1"}, Number: 1},
			"devices reach":   {ServeOnly: "0.0.0.0:7400", Peers: []string{"o1"}},
		} {
			config.Dir = t.TempDir()
			_, err := origin.New(t.Context(), config)
			require.ErrorContains(t, err, says)
		}
	})
}

// Most of a tablet's look-ups go by way of sites, which name no nodes.
func TestATabletLearnsOfNodesThatOnlyServeWithAChunk(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 1)
		c.Configs[0].Mount = func(_ context.Context, host *origin.Host) (func(context.Context) error, error) {
			host.Servers.Store(&[]string{"s1"})
			return func(context.Context) error { return nil }, nil
		}
		c.Start(0)
		c.AwaitReady(0)
		r, tablet := releaseOf(t, c, "film", objectsOf(1), originapi.Licence{}), c.Client(c.Authority.Bundle, 0)
		require.NoError(t, readChunk(t, tablet, r.objects[0], originapi.Grounds{Track: r.track}))
		require.Contains(t, tablet.All(), "https://s1:7400")
	})
}
