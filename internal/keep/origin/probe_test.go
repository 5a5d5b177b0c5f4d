package origin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
)

func TestANodePassesTheTestForChunksOnlyWhileItCanReadItsBucket(t *testing.T) {
	t.Parallel()
	c, _, doors := onBucket(t, 1)
	c.StartAll()
	client := c.Client(c.Credential(trust.RoleAP, "1"))
	transport := wire.NewTransport(c.Credential(trust.RoleAP, "1").OriginTLS(), nil)
	defer transport.CloseIdleConnections()
	probe := func() int {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, client.URLs[0]+originapi.PathChunks+"none", http.NoBody)
		require.NoError(t, err)
		resp, err := transport.RoundTrip(r)
		require.NoError(t, err)
		defer resp.Body.Close()
		return resp.StatusCode
	}
	require.Equal(t, http.StatusBadRequest, probe())

	doors[0].Hook(func(*http.Request) int { return http.StatusForbidden })
	awaitProblem(c, 0, "can't use the bucket")
	require.Equal(t, http.StatusServiceUnavailable, probe())

	doors[0].Hook(func(r *http.Request) int {
		if r.Method == http.MethodPut {
			return http.StatusForbidden
		}
		return 0
	})
	awaitProblem(c, 0, "it takes no writes")
	require.Equal(t, http.StatusBadRequest, probe())
}
