package ap

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/bidding"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/withheld"
)

// plain makes a request as curl would.
func (s *site) plain(who trust.Dialer, method, path, body string, header http.Header) (*http.Response, []byte) {
	transport := wire.NewTransport(who.APTLS(""), s.origin.network.dial)
	defer transport.CloseIdleConnections()
	r, err := http.NewRequestWithContext(s.t.Context(), method, "https://"+s.config.Address+path, strings.NewReader(body))
	require.NoError(s.t, err)
	if header != nil {
		r.Header = header
	}
	resp, err := transport.RoundTrip(r)
	require.NoError(s.t, err)
	defer resp.Body.Close()
	b, err := io.ReadAll(resp.Body)
	require.NoError(s.t, err)
	return resp, b
}

func TestFillsOffersAndServesThenDoesSoWithoutTheOrigin(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f, other := o.site(2), o.publish("a", 1, 20, 150_000), o.publish("b", 1, 1, 100)
		record := o.place(2, 1, o.part(duty.Origin, f))

		o.silent.Store(true)
		s.stop()
		s.start()
		v := s.visit(1, nil)
		w, offer := v.look(f)
		require.Equal(t, int32(2), w.AP)
		require.Equal(t, record, w.Record, "a tablet that is behind is given the record")
		require.Equal(t, 20, offer.Placed.Len())
		for i := range offer.Placed.All() {
			require.True(t, v.mustGet(f, i))
		}
		v.look(other)
		_, _, err := v.get(request(other.chunk(0), false))
		requireRefusal(t, bidding.NotHeld, err)
		require.Error(t, s.ready(t.Context()))
	})
}

func TestRangeRequestGetsExactlyItsBytes(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 1, 200_000)
		v := s.visit(1, o.place(0, 1, o.part(duty.Origin, f)))
		r := request(f.chunk(0), false)
		for _, r.From = range []int64{1, 65_535, 65_536, 199_999} {
			b, _, err := v.get(r)
			require.NoError(t, err)
			require.Equal(t, f.chunks[0][r.From:], b)
		}
		r.From = 200_000
		_, _, err := v.get(r)
		requireRefusal(t, bidding.Malformed, err)

		path := fmt.Sprint(apapi.PathChunks, f.id, "/0")
		resp, b := s.plain(s.config.Credential.Bundle, http.MethodGet, path, "", http.Header{"Range": {"bytes=10-70000"}})
		require.Equal(t, "bytes 10-70000/200000", resp.Header.Get("Content-Range"))
		require.Equal(t, f.chunks[0][10:70_001], b)
	})
}

func TestPendingCopiesAreNotOfferedUntilATabletBringsTheRecord(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, before, after := o.site(0), o.publish("a", 1, 5, 1000), o.publish("b", 1, 5, 1000)
		active, pending := o.part(duty.Origin, before), o.part(duty.Origin, after)
		first, second := o.place(0, 1, active), o.record(2, pending)
		o.order(0, duty.Order{Record: *first, Active: active, Pending: pending})
		eventually(t, func() bool { return o.settled(0) })
		old := s.visit(1, first)
		_, offer := old.look(after)
		require.Zero(t, offer.Placed.Len())
		_, _, err := old.get(request(after.chunk(0), false))
		requireRefusal(t, bidding.NotHeld, err)

		o.silent.Store(true)
		forged := *second
		forged.Number.Serial++
		_, err = old.Hello(t.Context(), apapi.Hello{Record: &forged})
		require.ErrorContains(t, err, "signature")

		news := s.visit(2, second)
		eventually(t, func() bool {
			w, offer := news.look(after)
			return w.Number == second.Number && offer.Placed.Len() == 5
		})
		require.True(t, news.mustGet(after, 4))
		w, offer := old.look(before)
		require.Equal(t, second, w.Record)
		require.Zero(t, offer.Placed.Len())
		eventually(t, func() bool { return s.store.Usage().Used == 5000 })
	})
}

func TestAccessPointThatCannotSwitchServesNoPlacedCopies(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 5, 1000)
		first := o.place(0, 1, o.part(duty.Origin, f))
		v := s.visit(1, o.record(2, duty.Part{Digest: [32]byte{1}}))
		w, offer := v.look(f)
		require.Equal(t, apapi.Standing{Number: first.Number}, w.Standing)
		require.Zero(t, offer.Placed.Len())
		_, _, err := v.get(request(f.chunk(0), false))
		requireRefusal(t, bidding.NotHeld, err)
		require.True(t, s.visit(2, first).mustGet(f, 0))
	})
}

func TestASwitchWithdrawsTheSendsOfCopiesThatItDrops(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0, radioOf(1000))
		dropped, next := o.publish("a", 1, 1, 30_000), o.publish("b", 1, 1, 1000)
		r := request(dropped.chunk(0), false)
		r.Within, r.Stay = 600, 600
		delivery, err := s.visit(1, o.place(0, 1, o.part(duty.Origin, dropped))).ask(r)
		require.NoError(t, err)
		defer delivery.Close()
		o.place(0, 2, o.part(duty.Origin, next))
		_, err = io.ReadAll(delivery)
		requireRefusal(t, bidding.NotHeld, err)
	})
}

func TestReencodedTitleNeverMixesWithTheOldVersion(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, v1, v2 := o.site(0), o.publish("a", 1, 3, 1000), o.publish("a", 2, 3, 1000)
		v := s.visit(1, o.place(0, 1, o.part(duty.Origin, v1)))
		_, offer := v.look(v2)
		require.Zero(t, offer.Placed.Len())
		s.knows(v2)
		b, _, err := v.get(request(v2.chunk(1), true))
		require.NoError(t, err)
		require.Equal(t, v2.chunks[1], b)
		v.mustGet(v1, 1)
	})
}

func TestOverloadedRadioRefusesWithAReasonAndKeepsQueuedRequestsAlive(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0, radioOf(10_000))
		f := o.publish("a", 1, 3, 15_000)
		record := o.place(0, 1, o.part(duty.Origin, f))
		first, err := s.visit(1, record).ask(request(f.chunk(0), false))
		require.NoError(t, err)
		defer first.Close()
		hurried := request(f.chunk(1), false)
		hurried.Within = 1
		_, err = s.visit(2, record).ask(hurried)
		requireRefusal(t, bidding.RadioBusy, err)
		s.visit(3, record).mustGet(f, 2) // It waits for longer than apapi.Patience.
	})
}

func TestVerdictDoesNotWaitForTheFirstPiece(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(2, radioOf(50)), o.publish("a", 1, 1, smallestPiece)
		record := o.place(2, 1, o.part(duty.Origin, f))
		r := request(f.chunk(0), false)
		r.Within, r.Stay = 600, 600

		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // The piece takes a minute.
		defer cancel()
		delivery, err := s.visit(1, record).Chunk(ctx, apapi.Ask{Tablet: 1, Record: record, Request: r})
		require.NoError(t, err)
		require.NoError(t, delivery.Close())
	})
}

func TestBlobsAndLookupsPassThroughAndContactsAreReported(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, f := o.site(0), o.publish("a", 1, 1, 2*promptBytes)
		v, hash := s.visit(7, nil), o.store(originapi.PathBlobs, f.chunks[0])
		v.look(f)
		answer, err := v.Lookup(t.Context(), "a&b", "n")
		require.NoError(t, err)
		require.Regexp(t, "^holder=[0-9a-f]{32}&name=a%26b&nonce=n$", string(answer))
		_, err = v.Blob(t.Context(), title.Hash{1})
		require.Equal(t, http.StatusNotFound, wire.Status(err))
		_, err = v.Blob(t.Context(), hash)
		require.NoError(t, err)

		o.with(func() { clear(o.objects) })
		rest, err := v.OpenBlob(t.Context(), hash, 70_000)
		require.NoError(t, err)
		b, err := io.ReadAll(rest)
		require.NoError(t, err)
		require.Equal(t, f.chunks[0][70_000:], b)

		v.Close()
		eventually(t, func() (reported bool) {
			o.with(func() { reported = len(o.contacts) == 1 && o.contacts[0].Trip == 7 })
			return reported
		})
	})
}

func TestBadRequestsGetClearErrors(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s := o.site(0)
		tablet, operator := s.config.Credential.Bundle, o.issue(trust.RoleOperator, "olga")
		for _, c := range []struct {
			who                trust.Dialer
			method, path, body string
			header             http.Header
			status             int
			says               string
		}{
			{tablet, "POST", apapi.PathHello, "junk", nil, 400, "not the expected"},
			{tablet, "POST", apapi.PathHello, strings.Repeat("x", 9000), nil, 413, "limit"},
			{tablet, "GET", apapi.PathChunks + "1/-1", "", nil, 400, "decimal"},
			{tablet, "GET", apapi.PathChunks + "1/1", "", http.Header{"Range": {"bytes=-5"}}, 416, "bytes=FIRST"},
			{tablet, "GET", apapi.PathChunks + "1/1", "", http.Header{"Roadside-Ask": {"!"}}, 400, "Roadside-Ask"},
			{tablet, "GET", apapi.PathBlobs + "xyz", "", nil, 400, "SHA-256"},
			{tablet.Public(), "GET", apapi.PathPeerChunks + "1/1", "", nil, 401, "credential"},
			{tablet, "GET", apapi.PathPeerChunks + "1/1", "", nil, 403, "may not"},
			{operator, "POST", apapi.PathPeerStage, "", nil, 403, "may not"},
			{s.config.Credential, "GET", "/metrics", "", nil, 403, "may not"},
			{operator, "GET", "/metrics", "", nil, 200, "roadside_ap_quota_bytes 1e+07"},
			{tablet, "GET", "/readyz", "", nil, 200, "ready"},
		} {
			resp, body := s.plain(c.who, c.method, c.path, c.body, c.header)
			require.Equal(t, c.status, resp.StatusCode, c.path)
			require.Contains(t, string(body), c.says)
		}
		_, err := New(s.config)
		require.ErrorContains(t, err, "another access point is using it")
	})
}

func TestAnotherClustersTabletSwitchesNoSite(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, o *testOrigin) {
		s, before, after := o.site(0), o.publish("a", 1, 5, 1000), o.publish("b", 1, 5, 1000)
		active, pending := o.part(duty.Origin, before), o.part(duty.Origin, after)
		first, second := o.place(0, 1, active), o.record(2, pending)
		o.order(0, duty.Order{Record: *first, Active: active, Pending: pending})
		eventually(t, func() bool { return o.settled(0) })
		o.silent.Store(true)
		numberFor := func(cluster withheld.Cluster) uint64 {
			hello := apapi.Hello{Record: second, List: withheld.Version{Cluster: cluster}}
			_, err := s.visit(1, nil).Hello(t.Context(), hello)
			require.NoError(t, err)
			time.Sleep(time.Second)
			welcome, err := s.visit(1, nil).Hello(t.Context(), hello)
			require.NoError(t, err)
			return welcome.Number.Serial
		}
		require.Equal(t, first.Number.Serial, numberFor(withheld.ClusterOf("another")))
		require.Equal(t, second.Number.Serial, numberFor(s.list.Cluster()))
	})
}
