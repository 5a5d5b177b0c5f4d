package originapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/pause"
)

func TestTheWaitForANodeFollowsASlowLink(t *testing.T) {
	t.Parallel()
	slow := func(_ http.ResponseWriter, r *http.Request) { pause.For(r.Context(), quickWait+300*time.Millisecond) }
	c := clientOf(t, slow, slow)
	c.lag, c.patience = new(lag), 0
	get := func() error {
		answer, err := c.Do(t.Context(), Request{Method: http.MethodGet, Path: PathChunks})
		if err == nil {
			answer.Body.Close()
		}
		return err
	}
	_ = get() // It takes one round to learn.
	require.NoError(t, get())
	require.Greater(t, c.lag.quickWait(), 3*quickWait, "a new connection needs three round trips")
	c.lag.answered(time.Millisecond)
	require.Equal(t, quickWait, c.lag.quickWait())
}
