package multiplex

import (
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// sendCalls has a client that reads nothing begin so many calls, and returns once the server has done what it can.
func sendCalls(t *testing.T, count uint32, head requestHead, handler http.HandlerFunc) (*Server, net.Conn) {
	near, far := net.Pipe()
	t.Cleanup(func() { require.NoError(t, near.Close()) })
	server := &Server{Conn: far, Handler: handler}
	go server.Serve(t.Context())
	var calls frames
	for call := range count {
		require.NoError(t, calls.addValue(kindRequest, call, head))
	}
	go func() { _ = calls.send(near) }()
	synctest.Wait()
	return server, near
}

func TestAConnectionWithOneCallTooManyLeavesNoHandlerBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int32
		head := requestHead{Method: http.MethodPost, Target: "/", Length: 1000}
		_, client := sendCalls(t, mostCalls+1, head, func(_ http.ResponseWriter, r *http.Request) {
			running.Add(1)
			defer running.Add(-1)
			_, _ = io.Copy(io.Discard, r.Body)
		})
		require.NoError(t, client.Close())
		synctest.Wait()
		require.Zero(t, running.Load())
	})
}

func TestAHeaderThatWouldSwellInMemoryReachesNoHandler(t *testing.T) {
	manyNames := http.Header{}
	for n := range 2000 {
		manyNames[strconv.Itoa(n)] = nil
	}
	for _, header := range []http.Header{{"X": make([]string, 16_000)}, manyNames} {
		synctest.Test(t, func(t *testing.T) {
			var started atomic.Int32
			head := requestHead{Method: http.MethodGet, Target: "/", Header: header}
			sendCalls(t, 1, head, func(http.ResponseWriter, *http.Request) { started.Add(1) })
			require.Zero(t, started.Load())
		})
	}
}

func TestRefusedCallsDoNotEachWaitForAClientThatReadsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		head := requestHead{Method: http.MethodGet, Target: "/"}
		server, _ := sendCalls(t, mostCalls, head, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
		require.Len(t, server.places, 1)
	})
}
