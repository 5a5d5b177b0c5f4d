package fleet_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/lab/fleetload"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// beat sends one beat as an access point, and waits for its answer.
func (r *rig) beat(credential *trust.Credential, address string, beat *fleetapi.Beat) error {
	client := r.Client(credential)
	stream, err := fleetapi.OpenStream(r.t.Context(), client.HTTP, client.URLs[0]+fleetapi.PathStream+"?address="+address, origintest.Patience, func() {})
	if err != nil {
		return err
	}
	defer stream.Close()
	return errors.Join(stream.Send(beat), stream.Receive(1<<20, &fleetapi.News{}))
}

func TestPlansLearnFromReports(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 1, fleet.Config{Learn: 200 * time.Millisecond, Replan: 2 * time.Second})
		usual := r.copiesOf("film 5")
		copies, err := r.client.Copies(t.Context(), "film 5")
		require.NoError(t, err)
		var track chunk.TrackID
		_, err = fmt.Sscan(copies.Tracks[0].Track, &track)
		require.NoError(t, err)

		// No vehicle in the loaded history has gone from one of these to the other.
		from := int32(len(r.sites))
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "from"}, {Name: "to"}}))
		leaving, arriving := &fleetapi.Beat{}, &fleetapi.Beat{}
		for trip := range uint64(fleetapi.MaxObserved) {
			leaving.Contacts = append(leaving.Contacts, fleetapi.Contact{Trip: trip, Enter: 100, Leave: 90})
			arriving.Contacts = append(arriving.Contacts, fleetapi.Contact{Trip: trip, Enter: 40, Leave: 30})
			arriving.Views = append(arriving.Views, apapi.View{Track: track, Chunks: chunks})
		}
		first, second := r.credential("from"), r.credential("to")
		require.NoError(t, r.beat(first, ":1", leaving))
		for range 8 {
			require.NoError(t, r.beat(second, ":1", arriving))
			arriving.Contacts = nil
		}
		r.Await(func() error {
			if turn := r.model(r.outlook()).Draw(flow.None, from, 0.5); turn.To != from+1 || turn.Stay != 10 {
				return fmt.Errorf("the model has %+v", turn)
			}
			return nil
		})
		r.Await(func() error {
			if now := r.copiesOf("film 5"); now <= usual*5/4 {
				return fmt.Errorf("the title that everyone watches has %d copies, and had %d", now, usual)
			}
			return nil
		})
	})
}

func TestGuardsAndBadInput(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newOrigin(t, 1, fleet.Config{}), t.Context()
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{{Name: "a"}}))
		listed, listErr := r.client.APs(ctx)
		require.NoError(t, listErr)
		require.Equal(t, fleetapi.HealthNew, listed[0].Health, "so that `aps tokens` finds it at once")
		street := r.credential("a")

		for _, who := range []trust.Dialer{street, r.Authority.Bundle, r.Authority.Bundle.Public()} {
			intruder := fleetapi.NewClient(r.Client(who))
			_, status := intruder.Status(ctx)
			_, tokens := intruder.Tokens(ctx, []string{"a"})
			summary := r.Client(who).Call(ctx, wire.CBOR, http.MethodPost, "/v1/fleet/summary", struct{}{}, nil)
			for _, err := range []error{status, tokens, summary, intruder.Retire(ctx, []string{"a"}), intruder.Hold(ctx, fleetapi.Hold{Held: true})} {
				require.Contains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, wire.Status(err))
			}
		}
		require.Equal(t, http.StatusForbidden, wire.Status(r.beat(r.Credential(trust.RoleOperator, "a"), ":1", &fleetapi.Beat{})))
		require.ErrorContains(t, r.beat(r.Credential(trust.RoleAP, "stranger"), ":1", &fleetapi.Beat{}), "not registered")
		require.ErrorContains(t, r.beat(street, "nowhere", &fleetapi.Beat{}), "not a host:port")
		huge := &fleetapi.Beat{}
		huge.Report.Verified = make([]byte, 2<<20)
		require.Error(t, r.beat(street, ":1", huge))

		nan := float32(math.NaN())
		wild := &fleetapi.Beat{Load: flow.Load{Crowd: nan, Radio: 7, Backhaul: -1}, Contacts: []fleetapi.Contact{{Enter: nan}}}
		wild.Service = fleetapi.Service{Tablets: nan, Asked: -1, Late: 9, Radio: 7, Backhaul: -1}
		require.NoError(t, r.beat(street, ":1", wild))
		require.Equal(t, fleetapi.Load{Radio: 1}, r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 }).Fleet.Load)

		require.ErrorContains(t, r.client.Register(ctx, []fleetapi.Site{{Name: "b"}, {Name: "c", Lat: 91}}), "not on the globe")
		require.ErrorContains(t, r.client.Register(ctx, []fleetapi.Site{{Name: "b"}, {Name: "b"}}), "listed twice")
		require.ErrorContains(t, r.client.Retire(ctx, []string{"a", "b"}), `registered as "b"`)
		require.ErrorContains(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "x", Views: -1}}), "forecast")
		_, err := r.client.Rollback(ctx, fleetapi.Rollback{To: "1.2x"})
		require.ErrorContains(t, err, "not a placement's number")
		_, err = r.client.Copies(ctx, "x")
		require.Equal(t, http.StatusNotFound, wire.Status(err))
		status, err := r.client.Status(ctx)
		require.NoError(t, err)
		require.Equal(t, 1, status.Fleet.Total)
		require.Zero(t, status.Fleet.Retired)

		require.NoError(t, r.Operator.NoteBackup(t.Context(), "nightly", time.Now())) // A folder has its age from its first run.
		response, err := r.Operator.Do(ctx, originapi.Request{Method: http.MethodGet, Path: originapi.PathMetrics})
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		requireAlertsKnown(t, string(metrics))
	})
}

func TestACrowdOutlivesTheOrigin(t *testing.T) {
	t.Parallel()
	r, town := newOrigin(t, 3, fleet.Config{}), citygen.Town()
	town.APs = fleetapi.PageSize + 44
	city, _, err := citygen.Generate(town)
	require.NoError(t, err)
	r.load(city, false)
	r.hold(true)
	require.NoError(t, fleetload.Publish(t.Context(), r.Operator, city))
	sample, aps := r.runCrowdApart(), city.APs

	everyone := func(s *fleetapi.Status) bool {
		require.Zero(t, s.Fleet.Down)
		return s.Settled && s.Fleet.Up == len(aps)
	}
	r.await(everyone)
	r.hold(false)
	before := r.await(everyone)
	require.Equal(t, len(aps), sample(before.Active).Switched)

	r.Stop(0, 1, 2)
	r.StartAll()
	after := r.await(everyone)
	require.Equal(t, before.Active.Digest, after.Active.Digest)
	require.NotEqual(t, placement.Digest{}, r.outlook().Model)
}
