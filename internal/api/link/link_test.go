package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A rig is a listener that does a TLS handshake with each caller.
type rig struct {
	*listener
	t       *testing.T
	client  *tls.Config
	greeted chan *tls.Conn
}

func newRig(t *testing.T, address string, options Options) *rig {
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	inner, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { inner.Close() })
	r := &rig{listener: Listen(inner, options).(*listener), t: t, client: &tls.Config{InsecureSkipVerify: true}, greeted: make(chan *tls.Conn, 1)}
	go func() {
		for conn, err := r.Accept(); err == nil; conn, err = r.Accept() {
			go func() {
				if secure := tls.Server(conn, lender.TLS); secure.Handshake() == nil {
					r.greeted <- secure
				} else {
					conn.Close()
				}
			}()
		}
	}()
	return r
}

func (r *rig) connect(dial DialFunc, config *tls.Config, address string) (client, server *tls.Conn) {
	conn, err := dial(r.t.Context(), "tcp", address)
	require.NoError(r.t, err)
	client = tls.Client(conn, config)
	require.NoError(r.t, client.Handshake())
	server = <-r.greeted
	r.t.Cleanup(func() { _, _ = conn.Close(), server.NetConn().Close() })
	return client, server
}

func (r *rig) pair() (client, server *tls.Conn) {
	return r.connect(Dialer(new(net.Dialer).DialContext), Offer(r.client), r.Addr().String())
}

func (c *Conn) ask(lanes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.grow(lanes)
}

func (c *Conn) usable() (lanes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.lanes {
		if l != nil && l.usable {
			lanes++
		}
	}
	return lanes
}

// pass sends new bytes in writes of all sizes, and checks what reads of all sizes get.
func pass(t *testing.T, from, to net.Conn, size int) {
	t.Helper()
	sent, got := make([]byte, size), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(sent)
	go func() {
		dice := rand.New(rand.NewPCG(1, 1))
		for rest := sent; len(rest) > 0; {
			n, err := from.Write(rest[:min(len(rest), 1+dice.IntN(1<<dice.IntN(18)))])
			if rest = rest[n:]; err != nil {
				return
			}
		}
	}()
	dice := rand.New(rand.NewPCG(2, 2))
	for rest := got; len(rest) > 0; {
		n, err := to.Read(rest[:min(len(rest), 1+dice.IntN(1<<dice.IntN(18)))])
		require.NoError(t, err)
		rest = rest[n:]
	}
	require.True(t, bytes.Equal(sent, got))
}

// openLanes passes bytes both ways until a sender has so many lanes.
func openLanes(t *testing.T, from, to net.Conn, lanes int) {
	t.Helper()
	for began := time.Now(); Under(from).usable() < lanes; {
		require.Less(t, time.Since(began), time.Minute)
		Under(from).ask(lanes)
		pass(t, from, to, 200_000)
		pass(t, to, from, 1)
	}
}

// dribbler reads a few bytes at a time, and counts them.
type dribbler struct {
	net.Conn
	came int
}

func (d *dribbler) Read(p []byte) (int, error) {
	n, err := d.Conn.Read(p[:min(len(p), 1+d.came%7000, 1+d.came%3*9000)])
	d.came += n
	return n, err
}

func TestBytesKeepTheirOrderOverLanesToTheEnd(t *testing.T) {
	t.Parallel()
	r := newRig(t, "127.0.0.1:0", Options{})
	dribbling := Dialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return &dribbler{Conn: conn}, err
	})
	client, server := r.connect(dribbling, Offer(r.client), r.Addr().String())
	openLanes(t, server, client, mostLanes)
	pass(t, server, client, 20<<20)
	used := 0
	for _, lane := range Under(client).Lanes() {
		used += min(lane.(*dribbler).came, 1)
	}
	require.Greater(t, used, 1)

	go func() {
		_, _ = server.Write(make([]byte, 1<<20))
		_ = server.Close()
	}()
	rest, err := io.Copy(io.Discard, client)
	require.NoError(t, err)
	require.EqualValues(t, 1<<20, rest)
	require.Eventually(t, func() bool { return r.mayInvite(r.options.MostLanes) }, time.Minute, time.Millisecond, "its lanes' places are free")
}

func TestAnUploadGetsLanesOnlyWhereThatIsAllowed(t *testing.T) {
	t.Parallel()
	client, server := newRig(t, "127.0.0.1:0", Options{Uploads: true}).pair()
	openLanes(t, client, server, 4)
	pass(t, client, server, 10<<20)
	pass(t, server, client, 10<<20)

	client, server = newRig(t, "127.0.0.1:0", Options{}).pair()
	pass(t, server, client, 200_000)
	Under(client).ask(4)
	require.Eventually(t, func() bool { return len(Under(client).Lanes()) == 4 }, time.Minute, time.Millisecond)
	for _, lane := range Under(client).Lanes()[1:] {
		_, err := lane.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
	pass(t, client, server, 1<<20)
	pass(t, server, client, 1<<20)
}

func TestAPeerThatDoesNotKnowOfLanesSeesOnlyTLS(t *testing.T) {
	t.Parallel()
	r := newRig(t, "127.0.0.1:0", Options{Uploads: true})
	client, server := r.connect(new(net.Dialer).DialContext, r.client, r.Addr().String())
	Under(server).ask(4)
	pass(t, server, client, 1<<20)
	pass(t, client, server, 1<<20)
	pass(t, server, client, 1<<20)

	earlier := httptest.NewTLSServer(nil)
	defer earlier.Close()
	conn, err := Dialer(new(net.Dialer).DialContext)(t.Context(), "tcp", earlier.Listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	client = tls.Client(conn, Offer(r.client))
	Under(client).ReadAhead(1)
	_, err = io.WriteString(client, "GET / HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	answer, _ := io.ReadAll(client)
	require.Contains(t, string(answer), "404")
}

func TestAListenerBoundsItsLanes(t *testing.T) {
	t.Parallel()
	r := newRig(t, "127.0.0.1:0", Options{MostLanes: 3})
	client, server := r.pair()
	openLanes(t, server, client, 4)
	require.False(t, r.mayInvite(1))
	require.NoError(t, Under(server).Close())
	require.True(t, r.mayInvite(3))
}

func TestAReadGoesOnAfterItsDeadline(t *testing.T) {
	t.Parallel()
	client, server := newRig(t, "127.0.0.1:0", Options{}).pair()
	openLanes(t, server, client, 4)
	for size := range 20 {
		require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Millisecond)))
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.NoError(t, client.SetReadDeadline(time.Time{}))
		pass(t, server, client, 100_000+size)
	}
}

func TestABadFirstRecordEndsOnlyItsOwnConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, "127.0.0.1:0", Options{})
	client, server := r.pair()
	openLanes(t, server, client, 4)
	known := r.enter(Under(server))
	for name, record := range map[string][]byte{
		"an unknown token":       appendRecord(nil, kindJoin, 1, make([]byte, len(token{}))),
		"a short token":          appendRecord(nil, kindJoin, 1, known[:3]),
		"a lane that is taken":   appendRecord(nil, kindJoin, 0, known[:]),
		"a lane not asked for":   appendRecord(nil, kindJoin, 200, known[:]),
		"an aside not asked for": appendRecord(nil, kindJoin, asideNumber, known[:]),
		"a piece":                appendRecord(nil, kindPiece, 0, known[:]),
	} {
		conn, err := net.Dial("tcp", r.Addr().String())
		require.NoError(t, err)
		_, err = conn.Write(record)
		require.NoError(t, err)
		_, err = conn.Read(make([]byte, 1))
		require.Error(t, err, name)
		conn.Close()
	}
	pass(t, server, client, 1<<20)
}

func TestASenderStaysWithinItsReadersCredit(t *testing.T) {
	t.Parallel()
	client, server := newRig(t, "127.0.0.1:0", Options{}).pair()
	go func() { _, _ = io.Copy(io.Discard, server) }()
	Under(client).ReadAhead(32 << 10)
	sender := Under(server)
	written := func() int64 {
		sender.mu.Lock()
		defer sender.mu.Unlock()
		return sender.credit.written
	}
	pass(t, server, client, 1<<20)
	require.Eventually(t, func() bool {
		sender.mu.Lock()
		defer sender.mu.Unlock()
		k := &sender.credit
		return k.limit < 2<<20 && k.heard > k.written
	}, time.Minute, time.Millisecond, "it has heard that the reader has caught up")

	go func() { _, _ = server.Write(make([]byte, 1<<20)) }()
	before := int64(1<<20 + 16<<10)
	time.Sleep(200 * time.Millisecond)
	require.Less(t, written(), before+80<<10)

	Under(client).ReadAhead(0)
	_, err := io.CopyN(io.Discard, client, 1<<20)
	require.NoError(t, err)
}
