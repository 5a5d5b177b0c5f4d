package delayline_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/lab/delayline"
	"velmora.example/roadside.git/internal/lab/netns/netnstest"
)

func TestALineDelaysAndLimitsAConnection(t *testing.T) {
	netnstest.Run(t, func() {
		const size, rate, trip = 300_000, 500e3, 100 * time.Millisecond
		line, err := delayline.Open(t.Context(), 0, delayline.Conditions{Rate: rate, RoundTrip: trip, Queue: time.Second})
		require.NoError(t, err)
		defer line.Close()
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", line.Near.String()+":0")
		require.NoError(t, err)
		defer listener.Close()

		began := time.Now()
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", line.Across(listener.Addr().String()))
		require.NoError(t, err)
		defer client.Close()
		require.GreaterOrEqual(t, time.Since(began), trip)
		server, err := listener.Accept()
		require.NoError(t, err)
		go func() {
			_, _ = server.Write(make([]byte, size))
			_ = server.Close()
		}()
		got, err := io.Copy(io.Discard, client)
		require.NoError(t, err)
		require.EqualValues(t, size, got)
		require.Greater(t, time.Since(began).Seconds(), 2*trip.Seconds()+size/rate)
	})
}
