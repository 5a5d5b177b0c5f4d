package ap

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/neighbour"
)

// hide lists sites at one address that drops all calls, as a carrier's NAT does.
func (s *street) hide(indexes ...int) {
	s.listsLinks.Store(true)
	deaf := s.network.listen(s.t)
	s.t.Cleanup(func() { _ = deaf.Close() })
	for _, index := range indexes {
		s.announce(index, deaf.Addr().String())
	}
}

// awaitLink returns when a site's directory has a link for another that matches.
func (s *site) awaitLink(of int32, matches func(neighbour.Link) bool) (link neighbour.Link) {
	s.t.Helper()
	require.Eventually(s.t, func() bool { link = s.neighbours.link(of); return matches(link) }, 2*time.Minute, 100*time.Millisecond)
	return link
}

func reaches(reach neighbour.Reach) func(neighbour.Link) bool {
	return func(l neighbour.Link) bool { return l.Reach == reach }
}

func TestAHolderThatCannotBeDialledCallsBackAlsoWithoutTheOrigin(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newStreet(o, 4, 100_000, 1)
		s.open(1)
		s.hide(1)
		between := s.open(2)
		require.Equal(t, int32(2), between.awaitLink(1, reaches(neighbour.CallsBack)).Via)
		here := s.open(0, farApart)
		here.awaitLink(0, reaches(neighbour.Dialled))
		for i, asker := range []*site{here, between} {
			asker.knows(s.film)
			s.mustRelay(asker.visit(1, nil), int32(i))
			require.Equal(t, int64(100_000), asker.received(1))
		}

		s.silenceOrigin(here)
		here.hangUp()
		v := here.visit(1, nil)
		v.look(s.film)
		s.mustRelay(v, 2)
		require.Equal(t, int64(200_000), here.received(1))
		require.Zero(t, here.received(duty.Origin))
	})
}

func TestASiteThatCannotBeDialledTakesStagingsAndFindsAnotherGoBetween(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newStreet(o, 4, 100_000)
		hidden := s.open(1)
		s.hide(1)
		first := s.open(2)
		first.awaitLink(1, reaches(neighbour.CallsBack))
		here := s.open(0, farApart)
		first.stop()
		here.awaitLink(1, func(l neighbour.Link) bool { return l.Reach == neighbour.CallsBack && l.Via == 0 })
		v := here.visit(1, nil)
		v.look(s.film)
		staged, err := v.Stage(t.Context(), apapi.Stage{Tablet: 1, Staging: bidding.Staging{AP: 1, Track: s.film.id, Arrive: 60, Wants: []bidding.Want{{Index: 3, Worth: 1}}}})
		require.NoError(t, err)
		require.Equal(t, []int32{3}, staged.Accepted)
		eventually(t, func() bool { return hidden.received(duty.Origin) == 100_000 })
	})
}

func TestSitesThatCannotMeetSaySoAndDoNotWaitForEachOther(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newStreet(o, 2, 100_000, 1)
		s.open(1)
		s.hide(1)
		here := s.open(0, farApart)
		s.hide(0)
		here.awaitLink(0, reaches(neighbour.Alone))
		here.awaitLink(1, reaches(neighbour.Alone))
		here.knows(s.film)
		began := time.Now()
		s.mustRelay(here.visit(1, nil), 0)
		require.Less(t, time.Since(began), 100*time.Millisecond)

		s.open(2) // Now one can be dialled.
		here.awaitLink(1, reaches(neighbour.CallsBack))
		here.awaitLink(2, reaches(neighbour.Dialled))
	})
}

func TestAWitnessDialsOnlyTheCallersOwnEntry(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		witness, other := o.site(0), o.site(1)
		o.announce(2, other.config.Address) // The port of a shared NAT leads to another site.
		time.Sleep(5 * time.Second)
		transport := wire.NewTransport(o.issue(trust.RoleAP, "2").APTLS(""), o.network.dial)
		defer transport.CloseIdleConnections()
		ask := func(me apapi.DialMe) (bool, error) {
			return apapi.Peers{Transport: transport}.DialMe(t.Context(), witness.config.Address, me)
		}
		for _, me := range []apapi.DialMe{{AP: 1, Address: other.config.Address}, {AP: 2, Address: o.address}, {AP: -1}, {AP: 1 << 30}} {
			_, err := ask(me)
			require.Equal(t, 409, wire.Status(err), "%v", me)
		}
		dialled, err := ask(apapi.DialMe{AP: 2, Address: other.config.Address})
		require.NoError(t, err)
		require.False(t, dialled)
	})
}

// A thinConn sends at a rate.
type thinConn struct {
	net.Conn
	rate func() float64
}

func (c thinConn) Write(p []byte) (int, error) {
	if len(p) > 100 { // TLS says goodbye under a mutex, and a wait for that would stop the clock.
		time.Sleep(seconds(float64(len(p)) / c.rate()))
	}
	return c.Conn.Write(p)
}

// uplinkOf gives a site a backhaul of 20 Mbps, whose own connections send at a rate.
func uplinkOf(rate float64) func(*Config) { return uplinkBy(func() float64 { return rate }) }

func uplinkBy(rate func() float64) func(*Config) {
	return func(c *Config) {
		dial := c.Dial
		c.Links.BackhaulRate = neighbour.UsualUplink
		c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return thinConn{conn, rate}, nil
		}
	}
}
