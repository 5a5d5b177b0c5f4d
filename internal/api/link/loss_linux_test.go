package link

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
)

func TestStrayLossesBringAnAsideAndLanes(t *testing.T) {
	netnstest.Run(t, func() {
		line, err := delayline.Open(t.Context(), 0, delayline.Conditions{Rate: 1e7, RoundTrip: 2 * time.Millisecond, Queue: time.Second})
		require.NoError(t, err)
		defer line.Close()
		r := newRig(t, line.Near.String()+":0", Options{})
		client, server := r.connect(Dialer(new(net.Dialer).DialContext), Offer(r.client), line.Across(r.Addr().String()))
		sender, notes := Under(server), make(chan []byte)
		sender.WantAside()
		Under(client).OnAside(func(conn net.Conn) {
			note, _ := io.ReadAll(io.LimitReader(conn, 2))
			notes <- note
		})

		// No one connection fills this: CUBIC for its losses, and BBR for the round trip that it began with.
		line.Set(delayline.Conditions{Rate: 1e7, RoundTrip: 60 * time.Millisecond, Queue: time.Second, Loss: 0.02})
		for began := time.Now(); sender.usable() < fewestLanes || sender.Aside() == nil; {
			require.Less(t, time.Since(began), 2*time.Minute)
			pass(t, server, client, 500_000)
		}
		pass(t, server, client, 2<<20)
		_, err = io.WriteString(sender.Aside(), "no")
		require.NoError(t, err)
		require.Equal(t, "no", string(<-notes))
	})
}

func TestBBRIsKeptFromAPathThatHasGrownLonger(t *testing.T) {
	var c control
	for _, step := range []struct {
		trip      float64
		pathLoses bool
		want      control
	}{{0.012, false, 0}, {0.012, true, byRate}, {0.022, true, byRate}, {0.1, true, byLoss}, {0.022, true, byLoss}, {0.012, true, byRate}} {
		c = c.next(step.trip, 0.01, step.pathLoses)
		require.Equal(t, step.want, c, step)
	}
}
