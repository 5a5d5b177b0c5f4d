package sim

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/wire/memnet"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/publish"
)

// A tap counts the bytes that a client's connections bring.
type tap struct{ received atomic.Int64 }

type tappedConn struct {
	net.Conn
	tap *tap
}

func (t *tap) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := wire.Dialer(new(net.Dialer))(ctx, network, address)
	return tappedConn{conn, t}, err
}

func (c tappedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.tap.received.Add(int64(n))
	return n, err
}

// The real clients call stand-ins that give the real messages, over TLS with real credentials.
func TestOverheadsAreWithinATenthOfTheRealMessages(t *testing.T) {
	memnet.InVirtualTime(t, measureOverheads)
}

func measureOverheads(t *testing.T) {
	ctx := t.Context()
	authority, err := trust.NewAuthority()
	require.NoError(t, err)
	film, err := publish.Synthetic("a film", 1, 1000, 100, 4)
	require.NoError(t, err)
	number := placement.Number{Era: 1, Serial: 100}

	mux := http.NewServeMux()
	mux.Handle(apapi.PathHello, wire.Endpoint(wire.CBOR, apapi.MaxRequestBytes, func(*http.Request, apapi.Hello) (apapi.Welcome, error) {
		return apapi.Welcome{AP: 1000, Standing: apapi.Standing{Number: number}}, nil
	}))
	mux.Handle(originapi.PathTracks, wire.Query(wire.CBOR, func(*http.Request) (title.Chunk, error) { return film.Manifest.Tracks[0].Chunks[0], nil }))
	mux.HandleFunc(originapi.PathLookup, func(w http.ResponseWriter, _ *http.Request) {
		signed, _ := originapi.Lookup{Name: "a film", Nonce: originapi.NewNonce(), State: originapi.Live}.Sign(authority)
		wire.CBOR.WriteEncoded(w, signed)
	})
	mux.HandleFunc(fleetapi.PathStream, func(w http.ResponseWriter, r *http.Request) {
		link := http.NewResponseController(w)
		for link.EnableFullDuplex() == nil && link.Flush() == nil && fleetapi.ReadFrame(r.Body, 1000, &fleetapi.Beat{}) == nil {
			_ = fleetapi.WriteFrame(w, fleetapi.News{})
		}
	})
	serveAs := func(role trust.Role) string {
		credential, err := authority.Issue(role, "a1000")
		require.NoError(t, err)
		listener, err := wire.Listen(ctx, "127.0.0.1:0")
		require.NoError(t, err)
		ended := make(chan error)
		limits := wire.ServerLimits()
		limits.Alive = func() {}
		go func() { ended <- limits.Serve(ctx, listener, credential.ServerTLS(), mux) }()
		t.Cleanup(func() { require.NoError(t, <-ended) })
		return listener.Addr().String()
	}
	var link tap
	brings := func(call func() error) int64 {
		before := link.received.Load()
		require.NoError(t, call())
		return link.received.Load() - before
	}
	near := func(charged int, sent int64, what string) {
		require.InEpsilon(t, sent, charged, 0.1, what)
	}

	tablet, err := apapi.Dial(ctx, apapi.Config{Address: serveAs(trust.RoleAP), Trust: authority.Bundle, Dial: link.dial})
	require.NoError(t, err)
	defer tablet.Close()
	hello := func() error {
		_, err := tablet.Hello(ctx, apapi.Hello{})
		return err
	}
	require.NoError(t, hello())
	near(handshakeBytes+welcomeBytes, link.received.Load(), "joining")
	near(welcomeBytes, brings(hello), "a tablet's hello")
	pongs := brings(func() error {
		idle, cancel := context.WithCancel(ctx)
		defer cancel()
		before := link.received.Load()
		go tablet.Attend(idle, func() {})
		require.Eventually(t, func() bool { return link.received.Load() > before }, time.Minute, time.Millisecond)
		return nil
	})
	require.Zero(t, pongs%pongBytes, "a tablet's pings brought %d bytes", pongs)

	origin := originapi.New([]string{serveAs(trust.RoleOrigin)}, authority.Bundle, originapi.Options{Dial: link.dial})
	defer origin.Close()
	describe := func() error {
		_, err := origin.Describe(ctx, chunk.ID{})
		return err
	}
	require.NoError(t, describe())
	near(describeBytes, brings(describe), "a chunk's hash")
	near(lookupBytes, brings(func() error {
		_, err := origin.Lookup(ctx, "", "")
		return err
	}), "a look-up")
	stream, err := fleetapi.OpenStream(ctx, origin.HTTP, origin.URLs[0]+fleetapi.PathStream, time.Minute, func() {})
	require.NoError(t, err)
	defer stream.Close()
	near(newsBytes, brings(func() error {
		require.NoError(t, stream.Send(fleetapi.Beat{}))
		return stream.Receive(1000, &fleetapi.News{})
	}), "an access point's heartbeat")

	sparse := chunk.NewSet(1000)
	for i := range int32(8) { // what a disk has of a title, on average
		sparse.Add(i * 97)
	}
	offer, err := wire.CBOR.Marshal(bidding.Offer{Placed: sparse, Spare: sparse})
	require.NoError(t, err)
	near(offerBytes, int64(len(offer)), "an offer")
	manifest, err := film.Manifest.Encode()
	require.NoError(t, err)
	near(hashBytes*1000, int64(len(film.Manifest.Tracks[0].Encode())), "a track")
	near(hashBytes*1000, int64(len(manifest)), "a manifest")
}
