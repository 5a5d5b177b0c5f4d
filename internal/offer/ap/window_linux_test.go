package ap

import (
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestThePullsOfALongPathShareOneWindow(t *testing.T) {
	const rate, trip = 20 * mbps, 0.25
	b := newBackhaul(rate, nil)
	b.path.connected(trip, true)
	listener := listen(t)
	defer listener.Close()
	open := func(conn *tls.Conn) *window {
		w := &window{backhaul: b}
		httptrace.ContextClientTrace(w.fit(t.Context())).GotConn(httptrace.GotConnInfo{Conn: conn, Reused: true})
		return w
	}
	inFlight := func(w *window) (bytes float64) {
		w.onSocket(func(fd int) {
			limit, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP)
			bytes = float64(limit)
		})
		return bytes
	}

	var pulls []*window
	for range 6 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		pulls = append(pulls, open(tls.Client(conn, nil)))
		var all float64
		for _, w := range pulls {
			w.follow(1, 0, false)
			all += inFlight(w)
		}
		require.Greater(t, all, rate*trip, "they fill the path")
		require.Less(t, all, rate*trip*(1+burstQueue), "and not its queue")
	}
	require.Greater(t, inFlight(open(pulls[1].conn.Load())), inFlight(pulls[0]), "a connection's next request has no share")

	b.contested.Store(true)
	pulls[0].follow(1, rate, false)
	require.Greater(t, inFlight(pulls[0]), rate*trip, "an urgent pull may fill the path alone")
}
