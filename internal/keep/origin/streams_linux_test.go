package origin_test

import (
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
)

// A stream that outlasted a longer partition would carry the votes of a machine that was put back meanwhile.
func TestTheKernelEndsRaftsStreamsAfterFiveSecondsOfSilence(t *testing.T) {
	t.Parallel()
	c := origintest.New(t, 3)
	var open sync.Map
	c.Configs[0].WrapHandler = func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/raft/stream/") {
				open.Store(wire.ConnOf(r), nil)
				defer open.Delete(wire.ConnOf(r))
			}
			next.ServeHTTP(w, r)
		})
	}
	c.StartAll()
	const streams = 4 // two kinds, to each of two peers
	require.Eventually(t, func() bool {
		limited := 0
		for conn := range open.Range {
			if silenceLimit(conn.(net.Conn)) == 5*time.Second {
				limited++
			}
		}
		return limited == streams
	}, origintest.Patience, 10*time.Millisecond)
}

func silenceLimit(conn net.Conn) (limit time.Duration) {
	wire.OnSocket(conn, func(fd int) {
		milliseconds, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT) // A closed one has none.
		limit = time.Duration(milliseconds) * time.Millisecond
	})
	return limit
}
