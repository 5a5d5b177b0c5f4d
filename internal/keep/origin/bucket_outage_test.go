package origin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestAnOutageOfTheBucketLosesNothing(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 3)
	c.StartAll()
	c.AwaitHealed()
	atFirst := originapi.New(c.Addresses[:1], c.Credential(trust.RoleOperator, "impatient"), originapi.Options{})
	defer atFirst.Close()
	doors[0].Hook(func(*http.Request) int { return http.StatusForbidden })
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
