package origin_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// BenchmarkRevocation has a lone node, which also signs and saves each revocation before it answers.
func BenchmarkRevocation(b *testing.B) {
	c, revoked := origintest.Start(b, 1, nil), 0
	next := func() originapi.Subject {
		revoked++
		return originapi.Subject{Role: trust.RoleTablet, Name: fmt.Sprint("bus-", revoked)}
	}
	for _, earlier := range []int{0, 60_000} {
		var filling errgroup.Group
		filling.SetLimit(16)
		for revoked < earlier {
			subject := next()
			filling.Go(func() error { return c.Operator.Revoke(b.Context(), subject) })
		}
		require.NoError(b, filling.Wait())
		b.Run(fmt.Sprint("after=", earlier), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, c.Operator.Revoke(b.Context(), next()))
			}
		})
	}
}
