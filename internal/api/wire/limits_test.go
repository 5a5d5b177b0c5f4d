package wire

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"velmora.example/roadside.git/internal/api/trust"
)

const answerBytes = 1 << 20

var testLimits = Limits{Connections: 16, Requests: 8, Memory: 8 * answerBytes, Stall: DefaultStall}

// A rig is a server in virtual time. Its connections are pipes, which hold no bytes.
type rig struct {
	t         *testing.T
	authority *trust.Authority
	// config is what the next clients dial with.
	config   *tls.Config
	arrivals chan net.Conn
	closed   chan struct{}
	dialled  []net.Conn
	// running counts the handlers that have not returned.
	running atomic.Int32
}

func (r *rig) Accept() (net.Conn, error) {
	select {
	case conn := <-r.arrivals:
		return conn, nil
	case <-r.closed:
		return nil, net.ErrClosed
	}
}

func (r *rig) Close() error   { close(r.closed); return nil }
func (r *rig) Addr() net.Addr { return &net.TCPAddr{} }

func withRig(t *testing.T, limits Limits, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := trust.NewAuthority()
		require.NoError(t, err)
		credential, err := authority.Issue(trust.RoleAP, "server")
		require.NoError(t, err)
		r := &rig{t: t, authority: authority, config: authority.Bundle.APTLS(""), arrivals: make(chan net.Conn), closed: make(chan struct{})}
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- limits.Serve(ctx, r, credential.ServerTLS(), http.HandlerFunc(r.answer)) }()
		defer func() {
			// The server says goodbye with a lock held, and virtual time stands still for a lock.
			for _, conn := range r.dialled {
				conn.Close()
			}
			stop()
			require.NoError(t, <-ended)
			time.Sleep(time.Minute)
		}()
		test(r)
	})
}

func (r *rig) answer(w http.ResponseWriter, request *http.Request) {
	r.running.Add(1)
	defer r.running.Add(-1)
	size := 1
	switch request.URL.Path {
	case "/large":
		size = answerBytes
	case "/huge":
		size = 4 * answerBytes
	case "/body":
		_, _ = io.Copy(io.Discard, request.Body)
	case "/later":
		time.Sleep(10 * DefaultStall)
	case "/busy":
		<-request.Context().Done()
	}
	w.Header().Set("Content-Length", fmt.Sprint(size))
	_, _ = w.Write(make([]byte, size))
}

type fromHost struct {
	net.Conn
	address net.Addr
	closed  *atomic.Bool
}

func (c fromHost) RemoteAddr() net.Addr { return c.address }

func (c fromHost) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

type client struct {
	*tls.Conn
	// dropped is set once the server has hung up.
	dropped *atomic.Bool
	// address is kept only by the server's end of the connection.
	address weak.Pointer[net.TCPAddr]
}

// dial leaves the handshake to the first write.
func (r *rig) dial(host, protocol string) client {
	ours, theirs := net.Pipe()
	r.dialled = append(r.dialled, ours)
	config := r.config.Clone()
	config.NextProtos = []string{protocol}
	address := net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(host), 1))
	c := client{tls.Client(ours, config), new(atomic.Bool), weak.Make(address)}
	r.arrivals <- fromHost{theirs, address, c.dropped}
	return c
}

// ask sends an HTTP/1.1 request, with a body's length but no body.
func (r *rig) ask(host, path string, length int) client {
	c := r.dial(host, "http/1.1")
	_, _ = fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", path, length)
	synctest.Wait()
	return c
}

// askMany opens HTTP/2 streams that it gives no window and no body, and keeps the connection alive.
func (r *rig) askMany(host, path string, streams int) client {
	c := r.dial(host, "h2")
	require.NoError(r.t, c.Handshake())
	go func() { _, _ = io.Copy(io.Discard, c) }()
	var frames, block bytes.Buffer
	frames.WriteString(http2.ClientPreface)
	framer := http2.NewFramer(&frames, nil)
	require.NoError(r.t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	encoder := hpack.NewEncoder(&block)
	for i := range uint32(streams) {
		block.Reset()
		for name, value := range map[string]string{":method": "POST", ":scheme": "https", ":authority": "a", ":path": path} {
			require.NoError(r.t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
		}
		require.NoError(r.t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	}
	_, _ = frames.WriteTo(c)
	synctest.Wait()
	return c
}

// status reads a whole answer, and gives 0 if there is none.
func status(from io.Reader) int {
	resp, err := http.ReadResponse(bufio.NewReader(from), nil)
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	if err != nil {
		return 0
	}
	return resp.StatusCode
}

// slowly takes a number of bytes a second.
type slowly struct {
	io.Reader
	rate int
}

func (s slowly) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p[:min(len(p), s.rate)])
	time.Sleep(time.Duration(n) * time.Second / time.Duration(s.rate))
	return n, err
}

func TestAClientThatStallsIsDropped(t *testing.T) {
	const host = "192.0.2.1"
	for name, stall := range map[string]func(*rig) client{
		"no handshake":   func(r *rig) client { return r.dial(host, "h2") },
		"no reading":     func(r *rig) client { return r.ask(host, "/large", 0) },
		"no body":        func(r *rig) client { return r.ask(host, "/body", 100) },
		"no window":      func(r *rig) client { return r.askMany(host, "/large", 3) },
		"no stream body": func(r *rig) client { return r.askMany(host, "/body", 3) },
		// The handler has returned by the time that these are waited for.
		"no window for a short answer": func(r *rig) client { return r.askMany(host, "/", 3) },
		"no body, and none wanted": func(r *rig) client {
			c := r.ask(host, "/", 100)
			go func() { _, _ = io.Copy(io.Discard, c) }()
			return c
		},
		"a trickle in": func(r *rig) client {
			c := r.ask(host, "/body", answerBytes)
			go func() { _, _ = io.Copy(c, slowly{strings.NewReader(strings.Repeat("x", answerBytes)), 10}) }()
			return c
		},
		"a trickle out": func(r *rig) client {
			c := r.ask(host, "/large", 0)
			go status(slowly{c, 500})
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, testLimits, func(r *rig) {
				c := stall(r)
				time.Sleep(headerWait - time.Second)
				require.False(t, c.dropped.Load())
				time.Sleep(DefaultStall - headerWait + 3*longestSweep)
				require.True(t, c.dropped.Load())
				require.Zero(t, r.running.Load())
			})
		})
	}
}

func TestSlowClientsAndSlowAnswersAreLeftAlone(t *testing.T) {
	const host = "192.0.2.1"
	withRig(t, testLimits, func(r *rig) {
		require.Equal(t, http.StatusOK, status(slowly{r.ask(host, "/large", 0), 4000}))
		require.Equal(t, http.StatusOK, status(r.ask(host, "/later", 0)))
		c := r.ask(host, "/body", answerBytes)
		_, err := io.Copy(c, slowly{strings.NewReader(strings.Repeat("x", answerBytes)), 4000})
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, status(c))
	})
}

func TestAPausedPlayerGetsTheRestOfItsChunk(t *testing.T) {
	withRig(t, PlayerLimits(), func(r *rig) {
		c := r.ask("192.0.2.1", "/large", 0)
		time.Sleep(time.Hour)
		require.Equal(t, http.StatusOK, status(c))
	})
}

func TestACrowdIsBoundedAndLocksNobodyOut(t *testing.T) {
	for name, c := range map[string]struct {
		join func(r *rig, host string)
		most int
	}{
		"silent connections": {func(r *rig, host string) { r.dial(host, "h2") }, 0},
		"stalled answers":    {func(r *rig, host string) { r.ask(host, "/large", 0) }, testLimits.Requests},
		"stalled streams":    {func(r *rig, host string) { r.askMany(host, "/large", 100) }, testLimits.Requests},
		"missing bodies":     {func(r *rig, host string) { r.askMany(host, "/body", 100) }, testLimits.Requests},
		"answers in memory":  {func(r *rig, host string) { r.ask(host, "/huge", 0) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, testLimits, func(r *rig) {
				for i := range 3 * testLimits.Connections {
					c.join(r, fmt.Sprint("192.0.2.", i))
					time.Sleep(briefWait / 10)
					require.LessOrEqual(t, int(r.running.Load()), c.most)
				}
				time.Sleep(briefWait)
				require.Equal(t, http.StatusOK, status(r.ask("192.0.2.1", "/large", 0)))
			})
		})
	}
}

func TestOneHostCannotKeepAllTheRoom(t *testing.T) {
	withRig(t, testLimits, func(r *rig) {
		for i := range testLimits.Requests {
			r.ask(fmt.Sprint("2001:db8::", i+1), "/busy", 0)
		}
		require.Equal(t, http.StatusServiceUnavailable, status(r.ask("2001:db8::99", "/", 0)))
		require.Equal(t, http.StatusOK, status(r.ask("192.0.2.1", "/", 0)))
	})
}

func TestOneConnectionCannotKeepAllTheRoomFromItsNeighbour(t *testing.T) {
	withRig(t, testLimits, func(r *rig) {
		r.askMany("192.0.2.1", "/body", testLimits.Requests)
		time.Sleep(time.Millisecond)
		require.Equal(t, http.StatusOK, status(r.ask("192.0.2.1", "/", 0)))
	})
}

func TestOnlyACallerThatMayBeAnAccessPointIsNamedWhenTurnedAway(t *testing.T) {
	limits, named := testLimits, make(chan string, 1)
	limits.Requests, limits.Connections = 1, 3
	limits.TurnedAway = func(host string) { named <- host }
	withRig(t, limits, func(r *rig) {
		r.ask("192.0.2.1", "/busy", 0)
		require.Equal(t, http.StatusServiceUnavailable, status(r.ask("192.0.2.2", "/", 0)))
		require.Empty(t, named, "its request had no access point's credential")

		credential, err := r.authority.Issue(trust.RoleAP, "mast")
		require.NoError(t, err)
		r.config = credential.APTLS("")
		require.Equal(t, http.StatusServiceUnavailable, status(r.ask("192.0.2.3", "/", 0)))
		require.Len(t, named, 1)
		require.Equal(t, "192.0.2.3", <-named)

		r.dial("192.0.2.4", "h2")
		synctest.Wait()
		require.Len(t, named, 1)
		require.Equal(t, "192.0.2.4", <-named, "it was refused before it could say who it is")
	})
}

func TestACallerThatDawdlesBeforeItsRequestIsNotNamedWhenItLosesItsPlace(t *testing.T) {
	oneByte := func(c client) { _, _ = c.NetConn().Write([]byte{22}) } // It begins a hello.
	handshake := func(c client) { _ = c.Handshake() }
	for name, c := range map[string]struct {
		say   func(client)
		wait  time.Duration
		named bool
	}{
		"it says nothing":          {say: func(client) {}, wait: briefWait},
		"it sends part of a hello": {say: oneByte, wait: briefWait},
		"it asks for nothing":      {say: handshake, wait: slowRoundTrip},
		"it may be on a poor link": {say: handshake, wait: slowRoundTrip / 2, named: true},
	} {
		limits, named := testLimits, make(chan string, 1)
		limits.Connections = 1
		limits.TurnedAway = func(host string) { named <- host }
		withRig(t, limits, func(r *rig) {
			c.say(r.dial("192.0.2.1", "http/1.1"))
			time.Sleep(c.wait)
			require.Equal(t, http.StatusOK, status(r.ask("192.0.2.2", "/", 0)))
			require.Equal(t, c.named, len(named) > 0, name)
		})
	}
}

func TestAServerIsFullOnlyWhenItRefusesAHostThatHasNoConnection(t *testing.T) {
	var refusals atomic.Int32
	limits := testLimits
	limits.Connections = 1
	limits.Full = func() { refusals.Add(1) }
	withRig(t, limits, func(r *rig) {
		r.ask("192.0.2.1", "/busy", 0)
		for refused, host := range []string{"192.0.2.1", "192.0.2.2"} {
			r.dial(host, "h2")
			synctest.Wait()
			require.EqualValues(t, refused, refusals.Load())
		}
	})
}

func TestAConnectionHasFewStreams(t *testing.T) {
	withRig(t, ServerLimits(), func(r *rig) {
		r.askMany("192.0.2.1", "/busy", 100)
		require.EqualValues(t, streamsPerConnection, r.running.Load())
	})
}

// A connection takes one descriptor, and a request up to two more.
func TestACrowdLeavesTheProcessAnEighthOfItsDescriptors(t *testing.T) {
	const descriptors = 64
	withRig(t, limitsWithin(descriptors), func(r *rig) {
		var crowd []client
		for i := range 2 * descriptors {
			crowd = append(crowd, r.askMany(fmt.Sprint("192.0.2.", i), "/busy", 3))
			time.Sleep(briefWait)
			open := len(slices.DeleteFunc(slices.Clone(crowd), func(c client) bool { return c.dropped.Load() }))
			require.LessOrEqual(t, open+2*int(r.running.Load()), descriptors*7/8)
		}
		require.GreaterOrEqual(t, int(r.running.Load()), descriptors/16)
	})
}

func TestServerLimitsFollowTheDescriptorLimit(t *testing.T) {
	var was syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: was.Max}))
	few := ServerLimits()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was))
	require.Equal(t, []int{160, 32}, []int{few.Connections, few.Requests})
	unlimited := limitsWithin(math.MaxUint64)
	require.Equal(t, []int{mostConnections, mostRequests}, []int{unlimited.Connections, unlimited.Requests})
}

func TestAConnectionThatEndsInMidRequestIsForgotten(t *testing.T) {
	withRig(t, testLimits, func(r *rig) {
		c := r.askMany("192.0.2.1", "/busy", 3)
		require.NoError(t, c.NetConn().Close())
		time.Sleep(10 * time.Second)
		runtime.GC()
		runtime.GC() // Pools empty only at the second.
		require.Nil(t, c.address.Value())
	})
}

func TestAnIdleConnectionIsClosed(t *testing.T) {
	withRig(t, testLimits, func(r *rig) {
		c := r.askMany("192.0.2.1", "/", 0)
		time.Sleep(idleWait - time.Second)
		require.False(t, c.dropped.Load())
		time.Sleep(2 * longestSweep)
		require.True(t, c.dropped.Load())
	})
}

func TestEachStepOfACallerWaitsForATurnOfItsRank(t *testing.T) {
	for role, want := range map[trust.Role][]rank{
		trust.RoleTablet:   {tabletHandshake, tabletRequest, tabletRequest, tabletRequest, tabletStart},
		trust.RoleAP:       {siteHandshake, siteLetIn, siteLetIn, siteRequest, siteRequest},
		trust.RoleOperator: {staffHandshake, staffHandshake},
	} {
		limits, turns := testLimits, newTurnstile()
		limits.Claim, limits.StartPath, limits.turnstile = func([]byte) trust.Role { return role }, "/start", turns
		withRig(t, limits, func(r *rig) {
			credential, err := r.authority.Issue(role, "caller")
			require.NoError(t, err)
			r.config = credential.APTLS("")
			caller, isServed := r.dial("192.0.2.1", "http/1.1"), new(atomic.Bool)
			go func() {
				answers := bufio.NewReader(caller)
				_ = caller.Handshake() // A failure shows in the first answer.
				for _, path := range []string{"/start", "/", "/start"} {
					go fmt.Fprint(caller, "GET "+path+" HTTP/1.1\r\nHost: origin\r\n\r\n")
					answer, err := http.ReadResponse(answers, nil)
					if err != nil || answer.Body.Close() != nil {
						return
					}
				}
				isServed.Store(true)
			}()
			var waited []rank
			for synctest.Wait(); !isServed.Load(); synctest.Wait() {
				waited = append(waited, rank(slices.IndexFunc(turns.queues[:], func(queue []place) bool { return len(queue) > 0 })))
				turns.beginRound(1)[0].admit()
			}
			require.Equal(t, want, waited, role)
		})
	}
}
