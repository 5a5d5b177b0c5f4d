package apapi

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
)

func TestARestEndsWhenANeedArises(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var need Need
		rested := func(ctx context.Context) time.Duration {
			began := time.Now()
			require.True(t, Rest(ctx, time.Millisecond, time.Minute))
			return time.Since(began)
		}
		ctx := need.Within(t.Context())
		require.Equal(t, time.Millisecond, rested(t.Context()))
		require.Equal(t, time.Minute, rested(ctx))
		time.AfterFunc(time.Second, func() { need.Renew(time.Hour) })
		require.Equal(t, time.Second, rested(ctx))
		need.Renew(0)
		require.Equal(t, time.Millisecond, rested(ctx), "a short need ends no longer one")
		time.Sleep(time.Hour)
		require.Equal(t, time.Minute, rested(ctx))
	})
}

// countedPings is a carrier that counts them.
type countedPings struct {
	carrier
	count *atomic.Int64
}

func (c countedPings) Ping() error {
	c.count.Add(1)
	return c.carrier.Ping()
}

func TestWithoutANeedATabletPulsesSeldomAndSaysHelloAsOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stay = 10 * time.Second
		var pings atomic.Int64
		client, err := dialTo(t, trust.RoleAP, new(atomic.Bool), http.NotFound)
		require.NoError(t, err)
		var counted carrier = countedPings{*client.carrier.Load(), &pings}
		client.carrier.Store(&counted)
		for lasts, want := range map[time.Duration]int64{0: 10, stay: 100} {
			var need Need
			need.Renew(lasts)
			ctx, cancel := context.WithTimeout(need.Within(t.Context()), stay+ShortestPulse/2)
			hellos := 0
			client.Attend(ctx, func() { hellos++ })
			cancel()
			require.Equal(t, 10, hellos)
			require.Equal(t, want, pings.Swap(0))
		}
	})
}

func TestTheNextAccessPointIsNotKeptWaitingForTheLastOnesFailedHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		var need Need
		var dials atomic.Int32
		cfg := Config{Address: "gateway:1", Trust: authority.Bundle, Dial: func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			near, far := net.Pipe()
			return near, far.Close()
		}}
		go Visit(need.Within(t.Context()), cfg, func(*Client) {})
		time.Sleep(time.Minute)
		before := dials.Load()
		require.Less(t, before, int32(50))
		need.Moved()
		time.Sleep(leastRedial + time.Millisecond)
		require.GreaterOrEqual(t, dials.Load(), before+2, "one at once, and the next after the shortest pause")
	})
}
