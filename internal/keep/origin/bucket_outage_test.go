package origin_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAnOutageOfTheBucketLosesNothing(t *testing.T) {
	t.Parallel()
	checkOutageLosesNothing(t, func(*http.Request) int { return http.StatusForbidden })
}

func TestAnOutageOfTheBucketsReadsLosesNothing(t *testing.T) {
	t.Parallel()
	checkOutageLosesNothing(t, func(r *http.Request) int {
		if r.Method == http.MethodGet && r.URL.RawQuery == "" {
			return http.StatusForbidden
		}
		return 0
	})
}

func checkOutageLosesNothing(t *testing.T, outage func(*http.Request) int) {
	c, _, doors := onBucket(t, 3)
	c.StartAll()
	c.AwaitHealed()
	atFirst := originapi.New(c.Addresses[:1], c.Credential(trust.RoleOperator, "impatient"), originapi.Options{})
	defer atFirst.Close()
	doors[0].Hook(outage)
	c.Operator = c.Client(c.Credential(trust.RoleOperator, "patient"), 1)
	publish(c, "film", 1)

	lost, err := atFirst.Lost(t.Context())
	require.Empty(t, lost)
	require.Equal(t, http.StatusServiceUnavailable, wire.Status(err), "it can't know")

	doors[0].Hook(func(*http.Request) int { return 0 })
	c.Await(func() error {
		lost, err := atFirst.Lost(t.Context())
		require.Empty(t, lost)
		return err
	})
}

func TestAManifestThatASoundBucketRefusesIsLost(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 1)
	c.StartAll()
	manifest := c.Publish(origintest.Draft("film", 1, 2, 100)).Manifest
	c.Stop(0)
	doors[0].Hook(func(r *http.Request) int {
		if strings.Contains(r.URL.Path, manifest.String()) {
			return http.StatusForbidden
		}
		return 0
	})
	c.Start(0)

	lost, err := c.Operator.Lost(t.Context())
	require.NoError(t, err)
	require.Contains(t, lost, manifest)
}
