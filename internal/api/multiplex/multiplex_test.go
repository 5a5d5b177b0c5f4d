package multiplex

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A pair is a client and a server, joined in memory.
type pair struct {
	*Client
	t      *testing.T
	server *Server
}

func newPair(t *testing.T, handler http.HandlerFunc) pair {
	near, far := net.Pipe()
	p := pair{Client: NewClient(near), t: t, server: &Server{Conn: far, Handler: handler, Alive: func() {}}}
	go p.server.Serve(context.Background())
	t.Cleanup(func() { require.NoError(t, near.Close()) })
	return p
}

func (p pair) ask(ctx context.Context, target string, body []byte) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://site"+target, bytes.NewReader(body))
	require.NoError(p.t, err)
	r.Header.Set("Asked", "yes")
	return p.RoundTrip(r)
}

func (p pair) read(target string, body []byte) (http.Header, []byte, error) {
	answer, err := p.ask(p.t.Context(), target, body)
	if err != nil {
		return nil, nil, err
	}
	defer answer.Body.Close()
	got, err := io.ReadAll(answer.Body)
	return answer.Header, got, err
}

func echo(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Heard", r.Header.Get("Asked")+r.URL.Query().Get("n"))
	_, _ = io.Copy(w, r.Body)
}

func flushThenWait(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).Flush()
	<-r.Context().Done()
}

func TestCallsOfAnySizeRunSideBySideAndKeepTheirBytes(t *testing.T) {
	p := newPair(t, echo)
	var calls sync.WaitGroup
	sizes := []int{0, 1, inlineBytes, inlineBytes + 1, mostPayload, partsAhead * mostPayload, mostData + 1, 300_000}
	for n := range 3 * mostCalls {
		calls.Go(func() {
			body := make([]byte, sizes[n%len(sizes)])
			_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(body)
			header, got, err := p.read("/?n="+strconv.Itoa(n), body)
			require.NoError(t, err)
			require.Equal(t, "yes"+strconv.Itoa(n), header.Get("Heard"))
			require.True(t, bytes.Equal(body, got), "call %d", n)
		})
	}
	calls.Wait()
}

func TestAnAnswerThatEndsShortIsAnErrorAndHasItsTrailer(t *testing.T) {
	p := newPair(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", "4")
		w.Header().Set("Trailer", "Why")
		_, _ = io.WriteString(w, "ab")
		w.Header().Set("Why", "busy")
	})
	answer, err := p.ask(t.Context(), "/", nil)
	require.NoError(t, err)
	defer answer.Body.Close()
	got, err := io.ReadAll(answer.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Equal(t, "ab", string(got))
	require.Empty(t, answer.Header.Get("Why"))
	require.Equal(t, "busy", answer.Trailer.Get("Why"))
}

func TestNoBrokenAnswerPassesForAWholeOne(t *testing.T) {
	for name, breakOff := range map[string]func(*Server){
		"a panic":           func(*Server) { panic(http.ErrAbortHandler) },
		"a lost connection": func(s *Server) { hangUp(s.Conn) },
	} {
		var p pair
		p = newPair(t, func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write(make([]byte, 2*mostData))
			breakOff(p.server)
		})
		_, _, err := p.read("/", nil)
		require.Error(t, err, name)
	}
}

func TestAnAbandonedCallEndsItsHandlerAndFreesItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int32
		p := newPair(t, func(w http.ResponseWriter, r *http.Request) {
			running.Add(1)
			defer running.Add(-1)
			flushThenWait(w, r)
		})
		for n := range 3 * mostCalls {
			ctx, cancel := context.WithCancel(t.Context())
			answer, err := p.ask(ctx, "/", nil)
			require.NoError(t, err)
			if n%2 == 0 {
				cancel()
				_, err = io.ReadAll(answer.Body)
				require.ErrorIs(t, err, context.Canceled)
			}
			require.NoError(t, answer.Body.Close())
			cancel()
		}
		synctest.Wait()
		require.Zero(t, running.Load())
		require.NoError(t, p.Err())
	})
}

func TestABodyThatNobodyReadsHoldsUpNoOtherCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/echo" {
				echo(w, r)
				return
			}
			_, _ = w.Write(make([]byte, 3_000_000))
			flushThenWait(w, r)
		})
		unread, err := p.ask(t.Context(), "/", make([]byte, 1<<20))
		require.NoError(t, err)
		defer unread.Body.Close()
		synctest.Wait()
		_, got, err := p.read("/echo", []byte("hello"))
		require.NoError(t, err)
		require.Equal(t, "hello", string(got))
	})
}

func TestDeadlinesEndAReadAndAWriteThatWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures := make(chan error)
		near, far := net.Pipe()
		server := &Server{Conn: far, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			control := http.NewResponseController(w)
			require.NoError(t, control.SetReadDeadline(time.Now().Add(time.Second)))
			_, err := io.ReadAll(r.Body)
			failures <- err
			require.NoError(t, control.SetWriteDeadline(time.Now().Add(time.Second)))
			_, err = w.Write(make([]byte, mostData))
			failures <- err
		})}
		go server.Serve(t.Context())
		var silent frames
		require.NoError(t, silent.addValue(kindRequest, 1, requestHead{Method: http.MethodPost, Target: "/", Length: 1 << 20}))
		require.NoError(t, silent.send(near))
		require.Error(t, <-failures)
		require.Error(t, <-failures)
	})
}

func TestADrainedConnectionClosesAfterItsLastCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPair(t, flushThenWait)
		answer, err := p.ask(t.Context(), "/", nil)
		require.NoError(t, err)
		p.server.Drain()
		synctest.Wait()
		require.NoError(t, p.Err())
		require.NoError(t, answer.Body.Close())
		synctest.Wait()
		require.Error(t, p.Err())
	})
}

func TestAClientThatIgnoresTheLimitsStartsNoMoreHandlers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var started atomic.Int32
		release := make(chan struct{})
		near, far := net.Pipe()
		server := &Server{Conn: far, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			started.Add(1)
			<-release
		})}
		go server.Serve(t.Context())
		var flood frames
		for call := range uint32(10 * mostCalls) {
			require.NoError(t, flood.addValue(kindRequest, call, requestHead{Method: http.MethodGet, Target: "/"}))
			flood.add(kindReset, call, nil)
		}
		go func() { _ = flood.send(near) }()
		synctest.Wait()
		require.EqualValues(t, mostCalls, started.Load())
		require.NoError(t, near.Close())
		close(release)
	})
}

// script is a connection that says some bytes, and takes any.
type script struct {
	net.Conn
	said io.Reader
}

func (s script) Read(p []byte) (int, error) { return s.said.Read(p) }
func (script) Write(p []byte) (int, error)  { return len(p), nil }
func (script) Close() error                 { return nil }

func FuzzEitherEndSurvivesAnyBytes(f *testing.F) {
	var seed frames
	require.NoError(f, seed.addValue(kindRequest, 1, requestHead{Method: http.MethodPost, Target: "/", Length: 1 << 40}))
	for range 2 * partsAhead {
		seed.add(kindData, 1, []byte("part"))
	}
	f.Add(seed.buffer.Bytes())
	f.Add([]byte{byte(kindRequest), 0xff, 0xff, 0xff, 0, 0, 0, 1})
	f.Add([]byte{byte(kindEnd), 0, 0, 1, 0, 0, 0, 1, 0xa0})
	f.Fuzz(func(t *testing.T, said []byte) {
		server := &Server{Conn: script{said: bytes.NewReader(said)}, Handler: http.HandlerFunc(echo), Alive: func() {}}
		server.Serve(t.Context())
		p := pair{Client: NewClient(script{said: bytes.NewReader(said)}), t: t}
		_, _, _ = p.read("/", nil)
		<-p.life.Done()
		require.Error(t, p.Err())
	})
}
