package origin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// BenchmarkOutsideEtcd times one read and one write at a time, through three nodes' witnesses.
func BenchmarkOutsideEtcd(b *testing.B) {
	c := origintest.Outside.Start(b, 3, nil)
	publish(c, "film", 1)
	b.Run("lookup", func(b *testing.B) {
		for b.Loop() {
			_, err := c.Operator.Lookup(b.Context(), "film", "nonce")
			require.NoError(b, err)
		}
	})
	b.Run("token", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			_, err := c.Operator.Tokens(b.Context(), trust.RoleTablet, []string{fmt.Sprint("bus-", i)})
			require.NoError(b, err)
		}
	})
}
