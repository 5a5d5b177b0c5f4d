package origin_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

const keptBriefly = 15 * time.Second

// tokenUnderOneKey asks for a token, always by the same request.
func tokenUnderOneKey(t *testing.T, c *origintest.Cluster) string {
	answer, err := c.Operator.Do(t.Context(), originapi.Request{
		Method: http.MethodPost, Path: originapi.PathTokens, Body: net.Buffers{[]byte(`{"role": "tablet", "names": ["bus-1"]}`)},
		Header: http.Header{originapi.HeaderCommand: {strings.Repeat("K", 26)}},
	})
	require.NoError(t, err)
	defer answer.Body.Close()
	token, err := io.ReadAll(answer.Body)
	require.NoError(t, err)
	return string(token)
}

func TestAReceiptOutlastsASalvageAndARestore(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c, saved := origintest.Start(t, 1, nil), t.TempDir()
		first := tokenUnderOneKey(t, c)
		c.Stop(0)
		salvageLone(t, c)
		c.StartAll()
		require.Equal(t, first, tokenUnderOneKey(t, c))
		save(t, c, saved)
		restoreLone(t, c, saved, "")
		restored := tokenUnderOneKey(t, c)
		require.NotEqual(t, first, restored, "a backup must not lead to a token")
		var actions []originapi.Action
		require.NoError(t, c.Operator.Call(t.Context(), wire.JSON, http.MethodGet, originapi.PathAudit, nil, &actions))
		require.Len(t, slices.DeleteFunc(actions, func(a originapi.Action) bool { return a.What != "token" }), 1, "the command ran again")

		c.Stop(0)
		c.Configs[0].KeepReceipts = keptBriefly
		c.StartAll()
		awaitAnotherToken(t, c, restored)
	})
}

func awaitAnotherToken(t *testing.T, c *origintest.Cluster, first string) {
	c.Await(func() error {
		if tokenUnderOneKey(t, c) == first {
			return errors.New("the receipt is still there")
		}
		return nil
	})
}

// The lease has a week to go, as it has after each election.
func TestAReceiptExpiresThoughItsLeaseDoesNot(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		c := origintest.Start(t, 1, nil)
		first := tokenUnderOneKey(t, c)
		c.Stop(0)
		c.Configs[0].KeepReceipts = keptBriefly
		began := time.Now()
		c.StartAll()
		awaitAnotherToken(t, c, first)
		require.Greater(t, time.Since(began), keptBriefly)
	})
}
