package tablet

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/tablet/internal/link"
)

func TestAGatewayIsTriedSeldomUntilSomebodyOpensATitle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		var tries atomic.Int64
		outOfRange := Link{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			tries.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		tablet, err := New(Config{Bundle: authority.Bundle, Physics: DefaultPhysics(), Locator: Gateway{Address: "gateway:7410", Link: outOfRange}})
		require.NoError(t, err)
		go func() { _ = tablet.Run(t.Context()) }()
		const idle = 20 * apapi.Patience
		time.Sleep(idle - time.Millisecond)
		require.LessOrEqual(t, tries.Swap(0), int64(20))

		second, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = tablet.Open(second, Start{Title: "film"})
		require.Error(t, err)
		require.GreaterOrEqual(t, tries.Load(), int64(time.Second/link.AskEvery))
	})
}

func TestAViewNeedsTheNextAccessPointUntilItHoldsTheRest(t *testing.T) {
	w := newWorld(t)
	w.film(3, 4)
	r := w.rider(withCellular(w))
	w.sendOnly(nil)
	v := r.watch(0)
	defer v.Close()
	r.locked(func() { require.True(t, r.loaders[0].lacksAny()) })
	r.goTo(w.ap(&fakeAP{})).until(func() bool { return len(r.loaders[0].pinned) == 3 })
	r.locked(func() { require.False(t, r.loaders[0].lacksAny()) })
}
