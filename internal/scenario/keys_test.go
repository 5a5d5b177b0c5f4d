package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysThatNearlyMatchAreFound(t *testing.T) {
	got := nearMisses([]byte(`{"storage_tb": 2, "backhual_mbps": 5, "join_s": 1, "join_s_note": "", "author": "x", "Chunk_S": 2}`))
	require.Equal(t, [][2]string{{"backhual_mbps", "backhaul_mbps"}, {"storage_tb", "storage_gb"}}, got)
}
