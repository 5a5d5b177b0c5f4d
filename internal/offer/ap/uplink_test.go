package ap

import (
	"io"
	"net"
	"sync/atomic"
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

func isMeasured(l neighbour.Link) bool { return l.Uplink > 0 }

func TestUploadsKeepJustWithinASlowUplink(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		const size, actual = 3_000_000, neighbour.UsualUplink / 4
		o.listsLinks.Store(true)
		s := newStreet(o, 2, size, 1)
		held := s.open(1, uplinkOf(actual))
		held.awaitLink(1, isMeasured)
		transport := wire.NewTransport(s.issue(trust.RoleAP, "2").APTLS(""), o.network.dial)
		defer transport.CloseIdleConnections()
		peers, began := apapi.Peers{Transport: transport}, time.Now()
		body, err := peers.Chunk(t.Context(), held.config.Address, s.film.chunk(0))
		require.NoError(t, err)
		defer body.Close()
		_, err = peers.Chunk(t.Context(), held.config.Address, s.film.chunk(1))
		requireRefusal(t, bidding.BackhaulBusy, err)
		_, err = io.Copy(io.Discard, body)
		require.NoError(t, err)
		carried := size / time.Since(began).Seconds()
		require.Greater(t, carried, 0.85*actual)
		require.Less(t, carried, actual, "so no queue forms")

		held.SetBackhaul(actual / 2)
		require.Equal(t, actual/2, held.uploader.uplink.known().Rate(), "it keeps to what is configured too")
	})
}

// followsUplink sets an idle site's uplink to each rate in turn, and gives the longest time that its uploads' pace took to follow.
func followsUplink(t *testing.T, o *testOrigin, rates ...float64) (longest time.Duration) {
	var actual atomic.Value
	actual.Store(float64(neighbour.UsualUplink))
	o.calm.Store(true)
	s := o.site(0, uplinkBy(func() float64 { return actual.Load().(float64) }))
	for _, rate := range rates {
		time.Sleep(5 * time.Second)
		actual.Store(rate)
		began := time.Now()
		require.Eventually(t, func() bool {
			pace := s.uploader.uplink.known().Rate()
			return pace > 0.85*rate && pace < rate
		}, 3*idleRest/2+time.Minute, time.Second, "at %v bytes a second", rate)
		longest = max(longest, time.Since(began))
	}
	return longest
}

func TestThePaceOfUploadsFollowsTheUplinkDownAndUp(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) { followsUplink(t, o, neighbour.UsualUplink/4, neighbour.UsualUplink) })
}

func TestTheOriginStandsInForAThinUplinkAtOnce(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		const chunks, size = 8, 100_000
		o.listsLinks.Store(true)
		s := newStreet(o, chunks, size, 1)
		s.open(1, uplinkOf(neighbour.UsualUplink/10))
		here := s.open(0, farApart)
		here.awaitLink(1, isMeasured)
		here.knows(s.film)
		began := time.Now()
		s.mustRelay(here.visit(1, nil), 0)
		s.place(0, 2, s.partOf(s.shares[1], 1))
		require.Zero(t, here.received(1))
		require.GreaterOrEqual(t, here.received(duty.Origin), int64(chunks*size))
		require.Less(t, time.Since(began), 2*time.Second)
	})
}

func TestAHolderThatTooManyDialAsksToBeSpared(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := newStreet(o, 1, 1000, 1)
		held, credential := s.open(1), s.issue(trust.RoleAP, "2")
		ask := func() error {
			transport := wire.NewTransport(credential.APTLS(""), o.network.dial)
			t.Cleanup(transport.CloseIdleConnections)
			return apapi.Peers{Transport: transport}.Free(t.Context(), held.config.Address, s.film.chunk(1), 0)
		}
		require.NotErrorIs(t, ask(), apapi.ErrSwamped)
		for range 2 * mostKept {
			requireRefusal(t, bidding.NotHeld, ask())
		}
		require.ErrorIs(t, ask(), apapi.ErrSwamped)
		time.Sleep(5 * time.Second)
		require.LessOrEqual(t, held.contacts.neighbours.Load(), int64(mostKept))
		require.Zero(t, held.contacts.count.Load(), "they don't pass for tablets")
		require.NotErrorIs(t, ask(), apapi.ErrSwamped)
	})
}

// thinListener's connections send at a rate.
type thinListener struct {
	net.Listener
	rate float64
}

func (l thinListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return thinConn{conn, func() float64 { return l.rate }}, nil
}

// heldUpHolder opens a site whose uploads go at a rate, and lets it idle. It gives a neighbour's way to take one small chunk.
func heldUpHolder(t *testing.T, o *testOrigin, rate float64, uplink func(*Config)) (held *site, take func()) {
	s, listen := newStreet(o, 1, 100_000, 1), o.network.listen
	o.network.listen = func(t testing.TB) net.Listener { return thinListener{listen(t), rate} }
	held = s.open(1, uplink)
	transport := wire.NewTransport(s.issue(trust.RoleAP, "2").APTLS(""), o.network.dial)
	t.Cleanup(transport.CloseIdleConnections)
	time.Sleep(2 * time.Minute)
	return held, func() {
		body, err := apapi.Peers{Transport: transport}.Chunk(t.Context(), held.config.Address, s.film.chunk(0))
		require.NoError(t, err)
		defer body.Close()
		_, err = io.Copy(io.Discard, body)
		require.NoError(t, err)
		time.Sleep(time.Millisecond) // The upload gives up its place.
	}
}

func TestAnUplinkThatHasSlowedDownIsNoticedAtItsFirstUploads(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		const slow = neighbour.UsualUplink / 4.0
		var actual atomic.Value
		actual.Store(float64(neighbour.UsualUplink))
		held, take := heldUpHolder(t, o, slow/2, uplinkBy(func() float64 { return actual.Load().(float64) }))
		actual.Store(slow / 2) // A burst shares the link with the uploads.
		for began := time.Now(); held.uploader.uplink.known().Rate() >= slow; take() {
			require.Less(t, time.Since(began), 10*time.Second)
		}
	})
}

func TestASlowReaderCostsFewBurstsAndNoPace(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		held, take := heldUpHolder(t, o, neighbour.UsualUplink/20, uplinkOf(neighbour.UsualUplink))
		before := o.bursts.Load()
		for began := time.Now(); time.Since(began) < 5*time.Minute; take() {
			require.Greater(t, held.uploader.uplink.known().Rate(), 0.85*neighbour.UsualUplink)
		}
		require.LessOrEqual(t, o.bursts.Load()-before, int32(5))
	})
}
