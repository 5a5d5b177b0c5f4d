package origin_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

func TestAnUnknownRouteFailsAsAnyOther(t *testing.T) {
	t.Parallel()
	c := origintest.Start(t, 1, nil)
	for path, want := range map[string]int{"/v1/titels": http.StatusNotFound, originapi.PathWithdraw: http.StatusMethodNotAllowed} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Operator.URLs[0]+path, nil)
		require.NoError(t, err)
		answer, err := c.Operator.HTTP.Do(request)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, want, answer.StatusCode)
		require.Equal(t, wire.TypeJSON, answer.Header.Get("Content-Type"))
	}
}
