package origin_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// hearing is an agent's longest pause before it connects again.
const hearing = 12 * time.Second

// BenchmarkAFleetFollowsAStep has 12,000 holders hear of a step as they reconnect, and times a viewer's
// lookups until the last is renewed. Run it with -benchtime 1x.
func BenchmarkAFleetFollowsAStep(b *testing.B) {
	const fleet = 12_000
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	c, keys := origintest.New(b, 3), b.TempDir()
	start := func() {
		var err error
		c.Authority, err = trust.LoadAuthority(filepath.Join(keys, trust.AuthorityFile))
		require.NoError(b, err)
		for i := range c.Configs {
			c.Configs[i].Authority, c.Configs[i].Log = c.Authority, slog.New(slog.DiscardHandler)
		}
		c.Operator = c.Client(c.Credential(trust.RoleOperator, "test"))
		c.StartAll()
	}
	_, err := trust.Init(keys)
	require.NoError(b, err)
	start()
	holders := enrolFleet(b, c, fleet)
	for b.Loop() {
		b.StopTimer()
		folder, err := trust.OpenFolder(keys)
		require.NoError(b, err)
		_, err = folder.Advance()
		require.NoError(b, err)
		c.Stop(0, 1, 2)
		start()
		b.StartTimer()

		renewing, done := context.WithCancel(b.Context())
		var following sync.WaitGroup
		for i, holder := range holders {
			following.Go(func() {
				time.Sleep(rand.N(hearing))
				followOnce(b.Context(), c.Addresses, holder, trust.TurnOf(int32(i)))
			})
		}
		go func() { following.Wait(); done() }()
		var waits []time.Duration
		for pause.For(renewing, 10*time.Millisecond) {
			began := time.Now()
			_, err := c.Operator.Lookup(b.Context(), "film", "nonce")
			require.NoError(b, err)
			waits = append(waits, time.Since(began))
		}
		slices.Sort(waits)
		b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-lookup-ms")
		b.ReportMetric(waits[len(waits)-1].Seconds()*1e3, "longest-lookup-ms")
	}
}

func enrolFleet(b *testing.B, c *origintest.Cluster, size int) []*trust.Bundle {
	names, holders := make([]string, size), make([]*trust.Bundle, size)
	for i := range names {
		names[i] = fmt.Sprint("ap", i)
	}
	tokens, err := c.Operator.Tokens(b.Context(), trust.RoleAP, names)
	require.NoError(b, err)
	var enrolling errgroup.Group
	enrolling.SetLimit(32)
	for i, token := range tokens {
		enrolling.Go(func() error {
			credential, err := c.Operator.Enrol(b.Context(), c.Authority.Bundle.Public(), token)
			if err == nil {
				holders[i] = credential.AsBundle()
			}
			return err
		})
	}
	require.NoError(b, enrolling.Wait())
	return holders
}

func followOnce(ctx context.Context, addresses []string, holder *trust.Bundle, turn time.Duration) {
	ctx, done := context.WithCancel(ctx)
	defer done()
	client := originapi.New(addresses, holder, originapi.Options{})
	defer client.Close()
	for client.Greet(ctx) != nil && !holder.Behind() && ctx.Err() == nil {
		pause.For(ctx, rand.N(hearing))
	}
	client.Close() // An agent's connection is taken up by its stream.
	trust.NewFollower(holder, "", func() {
		if !holder.Behind() {
			done()
		}
	}).Follow(ctx, client, trust.Pace{Turn: func() time.Duration { return turn }, LongestRetry: trust.SlowRetry})
}
