package origin_test

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestOnlyOperatorsAndPeersGetIn(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		forOperators := []string{
			"POST " + originapi.PathMissing, "POST " + originapi.PathUpload, "POST " + originapi.PathCommit, "POST " + originapi.PathWithdraw,
			"POST " + originapi.PathPurge, "POST " + originapi.PathSweep, "POST " + originapi.PathTokens, "POST " + originapi.PathRevoke,
			"GET " + originapi.PathBackup,
		}
		forMonitors := []string{"GET " + originapi.PathNodes, "GET " + originapi.PathMetrics, "GET " + originapi.PathTitles, "GET " + originapi.PathTitle}
		forPeers := []string{
			"POST /raft", "GET /raft/stream/message/1", "GET /members", "POST /members/promote/1", "POST /leases", "POST /peer/v1/report",
			"POST /peer/v1/rejoin", "POST /peer/v1/state", "POST /peer/v1/titles/put", "POST /peer/v1/blobs/put", "POST /peer/v1/titles/fetch",
		}
		refused := func(who trust.Dialer, want int, routes ...[]string) {
			client := c.Client(who, 0)
			for _, route := range slices.Concat(routes...) {
				method, path, _ := strings.Cut(route, " ")
				require.Equal(t, want, wire.Status(client.Call(t.Context(), wire.JSON, method, path, nil, nil)), route)
			}
		}
		forViewers := []string{"GET " + originapi.PathChunks + "0", "GET " + originapi.PathBlobs + "0", "GET " + originapi.PathTracks + "0", "GET " + originapi.PathTracks + "0/0", "GET " + originapi.PathLookup}
		refused(c.Authority.Bundle.Public(), http.StatusUnauthorized, forViewers, forOperators, forMonitors, forPeers)
		refused(c.Credential(trust.RoleTablet, "bus"), http.StatusForbidden, forOperators, forMonitors, forPeers)
		refused(c.Credential(trust.RoleAP, "stolen"), http.StatusForbidden, forOperators, forMonitors, forPeers)
		refused(c.Credential(trust.RoleMonitor, "prometheus"), http.StatusForbidden, forViewers, forOperators, forPeers)
		refused(c.Credential(trust.RoleOperator, "admin"), http.StatusForbidden, forPeers)

		resp, err := c.Client(c.Credential(trust.RoleMonitor, "prometheus")).Do(t.Context(), originapi.Request{Method: http.MethodGet, Path: originapi.PathMetrics})
		require.NoError(t, err)
		defer resp.Body.Close()
		metrics, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		require.Contains(t, string(metrics), `roadside_origin_requests_total{code="403",route="POST /v1/upload"} 3`)
	})
}

func TestEnrolmentAndRevocation(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, ctx := origintest.Start(t, 3, nil), t.Context()
		bundle := c.Authority.Bundle.Public()
		anonymous := c.Client(bundle)
		token := func() trust.Token {
			tokens, err := c.Operator.Tokens(ctx, trust.RoleOperator, []string{"ana", "rui"})
			require.NoError(t, err)
			return tokens[0]
		}
		// works asks every node, each on a connection that is kept.
		clients := map[*trust.Credential][]*originapi.Client{}
		works := func(credential *trust.Credential) (nodes int) {
			if clients[credential] == nil {
				clients[credential] = []*originapi.Client{c.Client(credential, 0), c.Client(credential, 1), c.Client(credential, 2)}
			}
			for _, client := range clients[credential] {
				if _, err := client.Titles(ctx); err == nil {
					nodes++
				} else {
					require.ErrorContains(t, err, "operator/ana is revoked")
				}
			}
			return nodes
		}

		replaced := token()
		_, err := c.Operator.RequestTokens(ctx, originapi.TokenRequest{Role: trust.RoleOperator, Names: []string{"ana"}, Replace: true})
		require.NoError(t, err)
		once, newer := token(), token()
		_, err = anonymous.Enrol(ctx, bundle, replaced)
		require.ErrorContains(t, err, "unknown")
		first, err := anonymous.Enrol(ctx, bundle, " "+trust.Token(strings.ToLower(string(once)))+"\r\n")
		require.NoError(t, err)
		require.Equal(t, "operator/ana", first.Subject())
		require.Equal(t, 3, works(first))
		_, err = anonymous.Enrol(ctx, bundle, once)
		require.ErrorContains(t, err, "has been used")
		_, err = anonymous.Enrol(ctx, bundle, newer)
		require.ErrorContains(t, err, "has enrolled with another")

		unused := token()
		require.NoError(t, c.Operator.Revoke(ctx, originapi.Subject{Role: trust.RoleOperator, Name: "ana"}))
		require.Zero(t, works(first))
		_, err = anonymous.Enrol(ctx, bundle, unused)
		require.ErrorContains(t, err, "revoked")

		second, err := anonymous.Enrol(ctx, bundle, token())
		require.NoError(t, err)
		require.Equal(t, 3, works(second))
		require.Zero(t, works(first))

		_, err = c.Operator.Tokens(ctx, trust.RoleOrigin, []string{"origin4"})
		require.ErrorContains(t, err, "not ap, tablet, operator, monitor or publisher")
	})
}

func TestEachClientHasItsOwnRate(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.New(t, 1)
		c.Configs[0].RequestsPerSecond = 1
		c.StartAll()
		greedy := c.Client(c.Credential(trust.RoleAP, "greedy"), 0)
		c.Await(func() error {
			if err := greedy.Call(t.Context(), wire.JSON, http.MethodGet, wire.PathHealth, nil, nil); wire.Status(err) != http.StatusTooManyRequests {
				return errors.New("not limited")
			}
			return nil
		})
		require.NoError(t, c.Client(c.Credential(trust.RoleAP, "modest"), 0).Call(t.Context(), wire.JSON, http.MethodGet, wire.PathHealth, nil, nil))
	})
}

func TestMistakesAtStartAreNamed(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	failsWith := func(want string, change func(*origin.Config)) {
		config := c.Configs[0]
		config.Listen = "127.0.0.1:0"
		change(&config)
		_, err := origin.New(t.Context(), config)
		require.ErrorContains(t, err, want)
	}
	failsWith("is taken", func(config *origin.Config) { config.Listen = c.Addresses[0] })
	failsWith("another origin node is using", func(*origin.Config) {})
	failsWith("1, 3 or 5 nodes", func(config *origin.Config) { config.Peers = []string{"a", "b"} })
	failsWith("listed twice", func(config *origin.Config) { config.Peers = []string{"a", "b", "a:7400"} })
	failsWith("its place among the peers", func(config *origin.Config) { config.Peers, config.Number = []string{"a", "b", "c"}, 0 })
	c.Stop(0)
	failsWith("back it up and restore it", func(config *origin.Config) { config.Peers = []string{"a", "b", "c"} })
}

func TestAChunkIsNoBlob(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		draft, objects := origintest.Draft("film", 1, 1, 2000)
		entry := c.Publish(draft, objects)
		tablet := c.Client(c.Authority.Bundle)
		_, err := tablet.Blob(t.Context(), entry.Manifest)
		require.NoError(t, err)
		_, err = tablet.Blob(t.Context(), objects[0].Hash)
		require.Equal(t, http.StatusNotFound, wire.Status(err))
	})
}
