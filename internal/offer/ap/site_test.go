package ap

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/lab/shape"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/scenario"
)

var quietLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)

// A site is an access point under test, which can be stopped and started on the same folder.
type site struct {
	*Daemon
	t      testing.TB
	origin *testOrigin
	config Config
	stop   func()

	transfersMu sync.Mutex
	transfers   []Transfer
}

func (o *testOrigin) site(index int, options ...func(*Config)) *site {
	s := &site{t: o.t, origin: o}
	s.config = Config{
		Dir: o.t.TempDir(), Credential: o.issue("ap", strconv.Itoa(index)), Origins: []string{o.address}, Quota: 10e6, Dial: o.network.dial,
		Links: serve.Config{RadioRate: 100e6, LinkRate: 50e6, BackhaulRate: 20e6}, Log: slog.New(slog.DiscardHandler),
		OnTransfer: func(t Transfer) {
			s.transfersMu.Lock()
			defer s.transfersMu.Unlock()
			s.transfers = append(s.transfers, t)
		},
	}
	for _, option := range options {
		option(&s.config)
	}
	s.start()
	o.announce(index, s.config.Address)
	eventually(o.t, func() bool { return s.ready(o.t.Context()) == nil })
	return s
}

// radioOf gives a site a radio that really has the given rate, in bytes a second, and serves one tablet at a time.
func radioOf(rate float64) func(*Config) {
	return func(c *Config) {
		c.Links.RadioRate, c.Links.LinkRate = rate, rate
		radio := []*shape.Pipe{shape.NewRadio(3e6, rate/scenario.Payload)}
		c.WrapHandler = func(next http.Handler) http.Handler {
			return shape.Handler(next, func(r *http.Request) []*shape.Pipe {
				if apapi.IsChunk(r) {
					return radio
				}
				return nil
			})
		}
	}
}

func (s *site) start() { s.startAt(s.origin.network.listen(s.t)) }

func (s *site) startAt(listener net.Listener) {
	s.config.Listener = listener
	s.config.Address = s.config.Listener.Addr().String()
	d, err := New(s.config)
	require.NoError(s.t, err)
	ctx, cancel := context.WithCancel(s.t.Context())
	ended := make(chan error)
	go func() { ended <- d.Run(ctx) }()
	s.Daemon, s.stop = d, sync.OnceFunc(func() {
		cancel()
		if err := <-ended; s.config.Disk == nil {
			require.NoError(s.t, err)
		}
	})
	s.t.Cleanup(s.stop)
}

// received adds up the bytes that came from one source.
func (s *site) received(from int32) (bytes int64) {
	s.transfersMu.Lock()
	defer s.transfersMu.Unlock()
	for _, t := range s.transfers {
		if t.From == from {
			bytes += t.Bytes
		}
	}
	return bytes
}

// A visitor is a tablet in range of a site.
type visitor struct {
	*apapi.Client
	t      testing.TB
	id     bidding.Tablet
	record *placement.Record
	origin *testOrigin
}

func (s *site) visit(id bidding.Tablet, record *placement.Record) *visitor {
	client, err := apapi.Dial(s.t.Context(), apapi.Config{Address: s.config.Address, Trust: s.config.Credential.Bundle, Dial: s.origin.network.dial})
	require.NoError(s.t, err)
	s.t.Cleanup(client.Close)
	return &visitor{client, s.t, id, record, s.origin}
}

// look is that of a view which has just begun.
func (v *visitor) look(f film) (apapi.Welcome, bidding.Offer) {
	return v.lookWith(f, v.origin.pass(time.Now(), f.id))
}

func (v *visitor) lookWith(f film, pass []byte) (apapi.Welcome, bidding.Offer) {
	w, err := v.Hello(v.t.Context(), apapi.Hello{Tablet: v.id, Record: v.record, Looks: []bidding.Look{{Track: f.id}}, Pass: pass})
	require.NoError(v.t, err)
	return w, w.Offers[0]
}

func (v *visitor) ask(r bidding.Request) (*apapi.Delivery, error) {
	return v.Chunk(v.t.Context(), apapi.Ask{Tablet: v.id, Record: v.record, Request: r})
}

func request(id chunk.ID, relay bool) bidding.Request {
	return bidding.Request{Chunk: id, Within: 20, Stay: 20, Worth: 1, Relay: relay}
}

func (v *visitor) get(r bidding.Request) ([]byte, apapi.Answer, error) {
	d, err := v.ask(r)
	if err != nil {
		return nil, apapi.Answer{}, err
	}
	defer d.Close()
	b, err := io.ReadAll(d)
	return b, d.Answer, err
}

// mustGet fetches a chunk that the site holds, checks its bytes, and reports whether it was placed.
func (v *visitor) mustGet(f film, i int32) (placed bool) {
	b, answer, err := v.get(request(f.chunk(i), false))
	require.NoError(v.t, err)
	require.Equal(v.t, f.chunks[i], b)
	return answer.Placed
}

// knows waits until the site has a film's hashes, so that its verdicts are the scheduler's.
func (s *site) knows(f film) {
	_, err := s.tracks.track(s.t.Context(), f.id)
	require.NoError(s.t, err)
}

func requireRefusal(t testing.TB, want bidding.Verdict, err error) {
	t.Helper()
	require.ErrorIs(t, err, apapi.Refusal{Verdict: want})
}
