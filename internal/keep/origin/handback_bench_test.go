package origin_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/keep/backup"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
)

var (
	handBackSites  = flag.Int("hand-back-sites", 1000, "the access points of BenchmarkHandBack")
	handBackPurges = flag.Int("hand-back-purges", 10_000, "the titles that BenchmarkHandBack purges after its backup")
)

// recordedReturns keeps what a site would hand back.
type recordedReturns struct {
	withhold.Server
	all []originapi.Return
}

func (r *recordedReturns) Return(_ context.Context, returned originapi.Return) error {
	r.all = append(r.all, returned)
	return nil
}

// BenchmarkHandBack times the opening of three restored nodes. All sites begin at once, and each sends its whole list, as if it
// heard nothing of what the others have brought. Run it with -benchtime 1x.
func BenchmarkHandBack(b *testing.B) {
	c, saved, ctx := origintest.Start(b, 3, nil), b.TempDir(), b.Context()
	forEach := func(n int, do func(name string, i int) error) {
		var group errgroup.Group
		group.SetLimit(16)
		for i := range n {
			group.Go(func() error { return do(fmt.Sprint("n", i), i) })
		}
		require.NoError(b, group.Wait())
	}
	sites := make([]*trust.Credential, *handBackSites)
	forEach(len(sites), func(name string, i int) error {
		tokens, err := c.Operator.Tokens(ctx, trust.RoleAP, []string{name})
		if err == nil {
			sites[i], err = c.Operator.Enrol(ctx, c.Authority.Bundle.Public(), tokens[0])
		}
		return err
	})
	_, objects := origintest.Draft("", 1, 1, 100)
	require.NoError(b, c.Operator.Upload(ctx, objects))
	forEach(*handBackPurges, func(name string, _ int) error {
		_, err := c.Operator.Commit(ctx, origintest.DraftOf(name, objects), 1)
		return err
	})
	_, err := backup.Save(ctx, c.Operator, c.Authority.Bundle, saved)
	require.NoError(b, err)
	forEach(*handBackPurges, func(name string, _ int) error {
		_, err := c.Operator.Withdraw(ctx, name)
		if err == nil {
			_, err = c.Operator.Purge(ctx, name)
		}
		return err
	})
	parts, err := c.Operator.Withheld(ctx, withheld.Version{})
	require.NoError(b, err)

	for b.Loop() {
		b.StopTimer()
		c.Stop(0, 1, 2)
		for node := range c.Configs {
			c.Configs[node].Dir = b.TempDir()
		}
		_, err = origin.Restore(ctx, saved, c.Configs[0].Storage, c.Authority.Bundle)
		require.NoError(b, err)
		c.StartAll()
		c.AwaitHealed()
		list, returns := withhold.Open(withhold.Config{Bundle: c.Authority.Bundle}), new(recordedReturns)
		require.NoError(b, list.Take(parts))
		require.NoError(b, list.CatchUp(ctx, c.Operator))
		require.NoError(b, list.HandBack(ctx, returns, list.Version()))
		b.StartTimer()
		b.ReportMetric(float64(handBackUntilOpen(b, c, sites, returns.all)), "refusals")
	}
}

func handBackUntilOpen(b *testing.B, c *origintest.Cluster, sites []*trust.Credential, returns []originapi.Return) int64 {
	ctx, cancel := context.WithCancel(b.Context())
	var refusals atomic.Int64
	var group errgroup.Group
	for _, site := range sites {
		client := c.Client(site, 0, 1, 2)
		group.Go(func() error {
			for left := slices.Clone(returns); len(left) > 0 && ctx.Err() == nil; {
				if client.Return(ctx, left[0]) == nil {
					left = left[1:]
				} else if ctx.Err() == nil {
					refusals.Add(1)
					time.Sleep(time.Second)
				}
			}
			return nil
		})
	}
	for tablet := c.Client(c.Authority.Bundle, 0); ; time.Sleep(100 * time.Millisecond) {
		if _, err := tablet.Lookup(ctx, "n0", "nonce"); err == nil {
			break
		}
	}
	cancel()
	require.NoError(b, group.Wait())
	return refusals.Load()
}
