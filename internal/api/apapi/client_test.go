package apapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/bidding"
)

// A mutable connection loses what the server writes once it is muted, as a dead radio would.
type mutable struct {
	net.Conn
	muted *atomic.Bool
}

func (m mutable) Write(p []byte) (int, error) {
	if m.muted.Load() {
		return len(p), nil
	}
	return m.Conn.Write(p)
}

// pipes is a listener in memory, so that a test can run in virtual time.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }
func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// overBoth runs a test in virtual time, with an access point of each protocol. dialTo goes by its name.
func overBoth(t *testing.T, test func(*testing.T)) {
	for _, protocol := range []string{"multiplex", "http2"} {
		t.Run(protocol, func(t *testing.T) { synctest.Test(t, test) })
	}
}

// dialTo connects to a server with the given role that answers requests for chunks with handler.
func dialTo(t *testing.T, role trust.Role, muted *atomic.Bool, handler http.HandlerFunc) (*Client, error) {
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	credential, err := authority.Issue(role, "x")
	require.NoError(t, err)
	mux, listener := http.NewServeMux(), make(pipes, 1)
	mux.Handle(PathChunks+ChunkPattern, handler)
	ended, limits := make(chan error), wire.ServerLimits()
	if !strings.Contains(t.Name(), "/http2") {
		limits.Alive = func() {}
	}
	go func() { ended <- limits.Serve(t.Context(), listener, credential.ServerTLS(), mux) }()
	t.Cleanup(func() { require.NoError(t, <-ended) })
	client, err := Dial(t.Context(), Config{Address: "gateway:1", Trust: authority.Bundle, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		listener <- mutable{far, muted}
		return near, nil
	}})
	if err == nil {
		t.Cleanup(client.Close)
	}
	return client, err
}

func admitThenWait(wait time.Duration) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		request, _ := ReadChunkRequest(r)
		request.Admit(w, Answer{Placed: true}, 4)
		_, _ = io.WriteString(w, "ab")
		_ = http.NewResponseController(w).Flush()
		select {
		case <-time.After(wait):
		case <-r.Context().Done():
		}
		Withdraw(w, bidding.RadioBusy)
	}
}

func TestLiveAccessPointMayBeQuietAndThenWithdraw(t *testing.T) {
	overBoth(t, func(t *testing.T) {
		client, err := dialTo(t, trust.RoleAP, new(atomic.Bool), admitThenWait(time.Minute))
		require.NoError(t, err)
		d, err := client.Chunk(t.Context(), Ask{})
		require.NoError(t, err)
		require.True(t, d.Placed)
		b, err := io.ReadAll(d)
		require.Equal(t, "ab", string(b))
		require.Equal(t, Refusal{bidding.RadioBusy}, err)
		require.NoError(t, client.Err())
	})
}

func TestSilentAccessPointIsGivenUpWithinASecond(t *testing.T) {
	for _, stage := range []string{"handshake", "verdict", "body"} {
		overBoth(t, func(t *testing.T) {
			var muted atomic.Bool
			var since time.Time
			reach := func(s string) {
				if s == stage {
					muted.Store(true)
					since = time.Now()
				}
			}
			reach("handshake")
			client, err := dialTo(t, trust.RoleAP, &muted, admitThenWait(time.Hour))
			var d *Delivery
			if err == nil {
				time.Sleep(5 * time.Second) // Idle time is not silence.
				reach("verdict")
				d, err = client.Chunk(t.Context(), Ask{})
			}
			if err == nil {
				time.Sleep(5 * time.Second)
				reach("body")
				_, err = io.ReadAll(d)
			}
			require.ErrorIs(t, err, ErrSilent, stage)
			require.Less(t, time.Since(since), time.Second, stage)
		})
	}
}

func TestAnIdleTabletGivesASilentAccessPointUpWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var muted atomic.Bool
		client, err := dialTo(t, trust.RoleAP, &muted, http.NotFound)
		require.NoError(t, err)
		const stay = 10 * time.Second
		time.AfterFunc(stay, func() { muted.Store(true) })
		began, hellos := time.Now(), 0
		client.Attend(t.Context(), func() { hellos++ })
		require.ErrorIs(t, client.Err(), ErrSilent)
		require.InDelta(t, stay.Seconds()+0.5, time.Since(began).Seconds(), 0.5)
		require.Equal(t, int(stay/ShortestPulse/pulsesToHello), hellos)
	})
}

func TestASiteThatLetsNobodyInIsAskedEverMoreSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stay = time.Minute
		ctx, cancel := context.WithTimeout(t.Context(), stay)
		defer cancel()
		dials := 0
		turnAway := func(context.Context, string, string) (net.Conn, error) {
			dials++
			near, far := net.Pipe()
			return near, far.Close()
		}
		Visit(ctx, Config{Trust: trust.Unchecked{}, Dial: turnAway}, nil)
		require.InDelta(t, 1.5*float64(stay/longestRedial), dials, 8)
	})
}

func TestRangeAnsweredWithAWholeOrShortChunkIsRejected(t *testing.T) {
	for contentRange, status := range map[string]int{"": 200, "bytes 2-5/10": 206, "bytes 0-3/4": 206} {
		overBoth(t, func(t *testing.T) {
			client, err := dialTo(t, trust.RoleAP, new(atomic.Bool), func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Range", contentRange)
				w.WriteHeader(status)
				_, _ = io.WriteString(w, "abcd")
			})
			require.NoError(t, err)
			_, err = client.Chunk(t.Context(), Ask{Request: bidding.Request{From: 2}})
			require.ErrorContains(t, err, "asked for a chunk from byte 2")
		})
	}
}

func FuzzChunkRequest(f *testing.F) {
	f.Add(encodeHeader(Ask{Tablet: 1, Request: bidding.Request{From: -5, Within: 3}}), "bytes=5-9", "7", "3")
	f.Add("", "bytes=9223372036854775807-", "18446744073709551615", "2147483648")
	f.Add("oA", "bytes=1-2,4-5", "", "-1")
	f.Fuzz(func(t *testing.T, ask, span, track, index string) {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		r.Header = http.Header{headerAsk: {ask}, "Range": {span}}
		r.SetPathValue("track", track)
		r.SetPathValue("index", index)
		request, err := ReadChunkRequest(r)
		if err != nil {
			require.Equal(t, 4, wire.Status(err)/100)
			return
		}
		require.GreaterOrEqual(t, min(request.Request.From, int64(request.Request.Chunk.Index)), int64(0))
		size := request.Request.From + 1
		require.Equal(t, size, request.End(size))
	})
}
