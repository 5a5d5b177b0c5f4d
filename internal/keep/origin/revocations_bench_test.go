package origin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// BenchmarkRevocation has lone nodes, which also sign and save each revocation before they answer. One has had none, and
// one 60,000. They take turns, so that the machine's other work weighs on both alike.
func BenchmarkRevocation(b *testing.B) {
	fresh, worn := origintest.Start(b, 1, nil), origintest.Start(b, 1, nil)
	revoke := func(c *origintest.Cluster, number int) error {
		return c.Operator.Revoke(b.Context(), originapi.Subject{Role: trust.RoleTablet, Name: fmt.Sprint("bus-", number)})
	}
	const earlier = 60_000
	var filling errgroup.Group
	filling.SetLimit(16)
	for number := range earlier {
		filling.Go(func() error { return revoke(worn, number) })
	}
	require.NoError(b, filling.Wait())
	var took [2]time.Duration
	for number := earlier; b.Loop(); number++ {
		for i, c := range []*origintest.Cluster{fresh, worn} {
			began := time.Now()
			require.NoError(b, revoke(c, number))
			took[i] += time.Since(began)
		}
	}
	b.ReportMetric(took[0].Seconds()*1000/float64(b.N), "first-ms")
	b.ReportMetric(took[1].Seconds()*1000/float64(b.N), "later-ms")
}
