package bus

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/offer/ap"
	"velmora.example/roadside.git/internal/offer/serve"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/tablet"
)

const (
	chunkTime  = 4 * time.Second
	filmChunks = 20
	lastResort = 2
)

// rungBytes are for 1.5 and 0.75 Mbps, and a last resort.
var rungBytes = []int{750_000, 375_000, 100_000}

// A street has an origin, and one site that holds all its films. A bus reaches them by a radio of 150 Mbps and a modem of 12.
type street struct {
	testing.TB
	*origintest.Cluster
	// shrink divides the chunks and the rates alike, for tests that would otherwise spend their time on ciphers.
	shrink       int
	films        []*title.Manifest
	air          *pipe
	radio, modem *link
}

func newStreet(t testing.TB, films, shrink int) *street {
	s := &street{TB: t, Cluster: origintest.New(t, 1), shrink: shrink}
	s.Configs[0].Mount = fleet.Config{}.Mount
	s.StartAll()
	operator := fleetapi.NewClient(s.Operator)
	require.NoError(t, operator.Hold(t.Context(), fleetapi.Hold{Held: true}))
	var sizes []int
	for _, size := range rungBytes {
		sizes = append(sizes, size/shrink)
	}
	for i := range films {
		film, err := publish.SyntheticLadder(fmt.Sprint("film", i), 1, filmChunks, sizes, chunkTime.Seconds())
		require.NoError(t, err)
		film.EndWithLastResort()
		_, err = publish.Send(t.Context(), s.Operator, film, 1, nil)
		require.NoError(t, err)
		s.films = append(s.films, film.Manifest)
	}
	s.air = &pipe{rate: s.rate(150)}
	s.radio = newLink(t, s.startSite(operator), 0, 4*time.Millisecond)
	s.modem = newLink(t, s.Addresses[0], s.rate(12), 60*time.Millisecond)
	_, err := operator.Wait(t.Context(), func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
	require.NoError(t, err)
	require.NoError(t, operator.Hold(t.Context(), fleetapi.Hold{}))
	_, err = operator.Wait(t.Context(), func(s *fleetapi.Status) bool { return s.Settled && s.Active != nil && s.Unplaced == 0 })
	require.NoError(t, err)
	return s
}

func (s *street) rate(megabits float64) float64 { return megabits * mbps / float64(s.shrink) }

func (s *street) startSite(operator *fleetapi.Client) (address string) {
	require.NoError(s, operator.Register(s.Context(), []fleetapi.Site{{Name: "quay"}}))
	tokens, err := operator.Tokens(s.Context(), []string{"quay"})
	require.NoError(s, err)
	credential, err := s.Operator.Enrol(s.Context(), s.Authority.Bundle, trust.Token(tokens[0].Token))
	require.NoError(s, err)
	listener, began := listen(s), time.Now()
	site, err := ap.New(ap.Config{
		Dir: s.TempDir(), Credential: credential, Origins: s.Addresses, Listener: listener, Address: listener.Addr().String(), Quota: 4e9 / int64(s.shrink),
		Links:       serve.Config{RadioRate: s.air.rate, LinkRate: s.air.rate, BackhaulRate: s.rate(1000)},
		WrapHandler: s.air.pacing, RadioBusy: func(string) time.Duration { return time.Since(began) }, PromptBlobs: s.shrink > 1,
		Log: slog.New(slog.NewTextHandler(s.Output(), &slog.HandlerOptions{Level: slog.LevelError})),
	})
	require.NoError(s, err)
	s.run(site.Run)
	return listener.Addr().String()
}

func (s *street) run(daemon func(context.Context) error) {
	ended := make(chan error, 1)
	go func() { ended <- daemon(s.Context()) }()
	s.Cleanup(func() { require.NoError(s, <-ended) })
}

// startTablet gives the address for its players.
func (s *street) startTablet() string {
	physics := tablet.DefaultPhysics()
	physics.ChunkBytes /= int64(s.shrink)
	physics.RadioLinkMbps /= float64(s.shrink)
	physics.RadioAPMbps /= float64(s.shrink)
	physics.CellularLinkMbps /= float64(s.shrink)
	device, err := tablet.New(tablet.Config{
		Bundle: s.Authority.Bundle, Physics: physics, Locator: tablet.Gateway{Address: s.radio.address}, Origins: []string{s.modem.address},
	})
	require.NoError(s, err)
	s.run(device.Run)
	listener, server := listen(s), &http.Server{Handler: device.Handler(), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	s.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String()
}

// drive has the bus in range for the first 15 s of each 33.
func (s *street) drive(ctx context.Context) {
	for {
		for _, stretch := range []time.Duration{15 * time.Second, 18 * time.Second} {
			select {
			case <-time.After(stretch):
				s.radio.lost.Store(!s.radio.lost.Load())
			case <-ctx.Done():
				s.radio.lost.Store(false)
				return
			}
		}
	}
}
