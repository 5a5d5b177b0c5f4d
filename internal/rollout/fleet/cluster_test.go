package fleet_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/plan"
	"velmora.example/roadside.git/internal/rollout"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

func TestPublishingLeadsToAPlacement(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 1, fleet.Config{Keep: 100 * time.Millisecond})
		first := r.settle()
		require.Equal(t, titles, first.Titles)
		require.Zero(t, first.Unplaced)
		require.Equal(t, len(r.sites), first.Fleet.Switched)
		placed := r.requireServed(first)
		require.Greater(t, placed.Share(0).Bytes(), int64(quota/2))

		r.Await(func() error {
			if r.stateOf(0) != flow.Lit {
				return errors.New("no load in the bulletin")
			}
			return nil
		})
		outlook := r.outlook()
		require.NoError(t, fleetapi.VerifyRecord(r.Authority.Bundle, outlook.Record))
		require.Equal(t, placed.Number, outlook.Record.Number)
		require.EqualValues(t, len(r.sites), r.model(outlook).APs())

		// More plans than a rollback can go back to, so that the first is collected.
		for i := range 6 {
			r.publish("film 0", uint64(100+i))
			status := r.settle()
			require.Zero(t, status.Unplaced)
			require.NotEqual(t, first.Active.Number, status.Active.Number)
			r.requireServed(status)
		}
		r.Await(func() error {
			if _, err := r.Client(r.Authority.Bundle, 0).Blob(t.Context(), digestOf(t, first.Active)); wire.Status(err) != http.StatusNotFound {
				return fmt.Errorf("the first placement is still there: %w", err)
			}
			return nil
		})
		_, err := r.Operator.Withdraw(t.Context(), "film 1")
		require.NoError(t, err)
		status := r.settle()
		require.Len(t, r.requireServed(status).Table.Entries(), titles-1)
		for _, earlier := range status.Earlier {
			r.download(&earlier)
		}
	})
}

func (r *rig) model(outlook fleetapi.Outlook) *flow.Model {
	encoded, err := r.Operator.Blob(r.t.Context(), title.Hash(outlook.Model))
	require.NoError(r.t, err)
	model, err := flow.DecodeModel(encoded)
	require.NoError(r.t, err)
	return model
}

func TestAHeldReleaseAndItsRollback(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newTown(t, 1, fleet.Config{}), t.Context()
		before := r.settle()
		r.hold(true)
		for i := range titles {
			r.publish(fmt.Sprint("film ", i), uint64(100+i))
		}
		held := r.settle()
		require.Equal(t, before.Active.Number, held.Active.Number)
		require.Equal(t, titles, held.Unplaced)

		preview, err := r.client.Replan(ctx, fleetapi.Replan{DryRun: true})
		require.NoError(t, err)
		require.Less(t, preview.MissAfter, preview.MissBefore)
		require.Positive(t, preview.Bytes)
		require.Positive(t, preview.Seconds)
		require.Greater(t, len(preview.Links), 1)
		require.InDelta(t, rollout.DefaultDeadlineSeconds, preview.DeadlineSeconds, 1)
		require.Zero(t, preview.DeferredBytes)

		err = r.client.Hold(ctx, fleetapi.Hold{SingleSwitch: true})
		require.ErrorContains(t, err, plan.ErrNoRoom.Error())
		still := r.settle()
		require.True(t, still.Held)
		require.Equal(t, before.Active.Number, still.Active.Number)

		r.hold(false)
		after := r.settle()
		require.Zero(t, after.Unplaced)
		require.Equal(t, "release", after.Active.Reason)
		r.requireServed(after)

		usual := r.copiesOf("film 3")
		require.NoError(t, r.client.SetForecasts(ctx, []fleetapi.Forecast{{Title: "film 3", Views: 1000}}))
		_, err = r.client.Replan(ctx, fleetapi.Replan{})
		require.NoError(t, err)
		r.settle()
		boosted := r.copiesOf("film 3")
		require.Greater(t, boosted, usual)

		_, err = r.client.Rollback(ctx, fleetapi.Rollback{To: after.Active.Number})
		require.NoError(t, err)
		back := r.settle()
		require.Equal(t, "rollback", back.Active.Reason)
		require.True(t, r.download(after.Active).Number.Less(r.requireServed(back).Number))
		require.Equal(t, usual, r.copiesOf("film 3"))
	})
}

func TestAReleaseWithADeadline(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newTown(t, 1, fleet.Config{Deadline: 3 * time.Hour}), t.Context()
		r.settle()
		r.hold(true)
		r.starve(true)
		r.publish("late", 99)
		preview, err := r.client.Replan(ctx, fleetapi.Replan{DryRun: true})
		require.NoError(t, err)
		require.InDelta(t, 3*3600, preview.DeadlineSeconds, 1)
		for _, seconds := range []float64{-1, 5, 1e12} {
			err = r.client.Hold(ctx, fleetapi.Hold{DeadlineSeconds: seconds})
			require.Equal(t, http.StatusBadRequest, wire.Status(err))
		}
		err = r.client.Hold(ctx, fleetapi.Hold{Held: true, DeadlineSeconds: 600})
		require.Equal(t, http.StatusBadRequest, wire.Status(err))

		require.NoError(t, r.client.Hold(ctx, fleetapi.Hold{DeadlineSeconds: 600}))
		status := r.await(func(s *fleetapi.Status) bool { return s.Rollout != nil })
		require.False(t, status.Held)
		require.WithinDuration(t, time.Now().Add(10*time.Minute), status.Rollout.Deadline, time.Minute)
		r.starve(false)
		require.Zero(t, r.settle().Unplaced)
	})
}

// stall begins a rollout that can't end until the access points are no longer starved.
func (r *rig) stall() fleetapi.Status {
	r.starve(true)
	r.publish("late", 99)
	return r.await(func(s *fleetapi.Status) bool { return s.Rollout != nil && len(s.Rollout.WaitingFor) > 0 })
}

func TestANewLeaderResumesARollout(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 3, fleet.Config{})
		stalled := r.stall()
		require.NotEmpty(t, stalled.Rollout.WaitingFor)
		old := leaderOf(&stalled)
		r.Stop(old)
		resumed := r.await(func(s *fleetapi.Status) bool {
			require.Zero(t, s.Fleet.Down)
			return s.Fleet.Up == len(r.sites)
		})
		require.NotEqual(t, old, leaderOf(&resumed))
		require.Equal(t, stalled.Pending.Digest, resumed.Pending.Digest)
		require.Equal(t, stalled.Active.Digest, resumed.Active.Digest)
		r.starve(false)
		status := r.settle()
		require.Zero(t, status.Unplaced)
		require.False(t, status.Origins[old].Up)
		r.requireServed(status)
	})
}

func TestALeaderThatIsCutOffGivesWay(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 3, fleet.Config{})
		stalled := r.stall()
		old := leaderOf(&stalled)
		r.Isolate(old)
		r.starve(false)
		// The access points of the isolated node must find their way to the majority.
		status := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Fleet.Up == len(r.sites) })
		require.NotEqual(t, old, leaderOf(&status))
		require.Zero(t, status.Unplaced)
		r.requireServed(status)
		r.Reconnect()
		healed := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Origins[old].Up })
		require.Equal(t, status.Active.Digest, healed.Active.Digest)
	})
}

func TestARolloutOutlivesAStraggler(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 3, fleet.Config{})
		stalled := r.stall()
		waiting := stalled.Rollout.WaitingFor[0]
		require.Positive(t, waiting.BytesLeft)
		dead := slices.IndexFunc(r.sites, func(s *site) bool { return s.config.Credential.Name == waiting.Name })
		r.sites[dead].stop()
		r.starve(false)
		status := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Unplaced == 0 })
		require.False(t, r.requireServed(status).Requires(int32(dead)))
		require.NotEqual(t, stalled.Pending.Digest, status.Active.Digest)
	})
}

func TestAPowerCutAndItsEnd(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, dark := newTown(t, 1, fleet.Config{Grace: time.Hour}), []int{1, 2, 3}
		before := r.download(r.settle().Active)
		for _, i := range dark {
			r.sites[i].stop()
		}
		cut := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Repair != nil && s.Repair.Stage == "grace" })
		require.Equal(t, len(dark), cut.Fleet.Down)
		require.Equal(t, len(dark), cut.Repair.LostAPs)
		repaired := r.requireServed(cut)
		aps, err := r.client.APs(t.Context())
		require.NoError(t, err)
		for _, i := range dark {
			require.Equal(t, fleetapi.HealthDown, aps[i].Health)
			require.False(t, repaired.Requires(int32(i)))
			require.Equal(t, flow.Dark, r.stateOf(int32(i)))
		}

		r.powerUp(dark...)
		back := r.requireServed(r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Fleet.Up == len(r.sites) }))
		for _, i := range dark {
			require.True(t, back.Requires(int32(i)))
			require.Equal(t, before.Share(int32(i)).Digest(), back.Share(int32(i)).Digest())
		}
	})
}

// refusing is a node that turns one host away all the time.
type refusing struct{ origin.Services }

func (refusing) TurnedAway() []string { return []string{"192.0.2.1"} }

func TestALossIsSeenWhileAClientIsTurnedAway(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := &rig{t: t, Cluster: origintest.New(t, 1)}
		r.Configs[0].Mount = func(ctx context.Context, host *origin.Host) (func(context.Context) error, error) {
			host.Services = refusing{host.Services}
			return fleet.Config{}.Mount(ctx, host)
		}
		r.StartAll()
		r.client = fleetapi.NewClient(r.Operator)
		city, _, err := citygen.Generate(citygen.Town())
		require.NoError(t, err)
		r.load(city, false)
		for _, place := range city.APs {
			r.enrol(place.Name)
		}
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == len(r.sites) })
		r.sites[0].stop()
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Down == 1 })
	})
}

func TestAddingRetiringAndRevoking(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r, ctx := newTown(t, 1, fleet.Config{}), t.Context()
		sites := fleetapi.Sites(r.city)
		added := sites[0]
		added.Name = "<newcomer>"
		require.NoError(t, r.client.Register(ctx, []fleetapi.Site{added}))
		require.NoError(t, r.client.Retire(ctx, []string{sites[0].Name}))
		r.enrol(added.Name)
		status := r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Fleet.Up == len(sites) })
		require.Equal(t, 1, status.Fleet.Retired)
		p := r.requireServed(status)
		require.Zero(t, p.Share(0).Bytes())
		require.Positive(t, p.Share(int32(len(sites))).Bytes())

		// Its stream is open, and must not outlive its credential.
		stolen := r.sites[1].config.Credential
		r.awaitPeerStatus(stolen, 0)
		require.NoError(t, r.client.Revoke(ctx, []string{sites[1].Name}))
		status = r.await(func(s *fleetapi.Status) bool { return s.Settled && s.Fleet.Down == 1 })
		require.False(t, r.requireServed(status).Requires(1))

		// Its peers refuse it too, also after a restart, and once its name has a new credential.
		r.awaitPeerStatus(stolen, http.StatusForbidden)
		r.sites[2].stop()
		r.powerUp(2)
		r.awaitPeerStatus(stolen, http.StatusForbidden)
		tokens, err := r.client.Tokens(ctx, []string{sites[1].Name})
		require.NoError(t, err)
		renewed, err := r.Operator.Enrol(ctx, r.Authority.Bundle, trust.Token(tokens[0].Token))
		require.NoError(t, err)
		r.awaitPeerStatus(renewed, 0)
		r.awaitPeerStatus(stolen, http.StatusForbidden)
	})
}

// awaitPeerStatus waits until the third access point gives a peer's staging and its request for a
// chunk this status. It is 0 if they reach the scheduler and the store.
func (r *rig) awaitPeerStatus(who *trust.Credential, want int) {
	transport := wire.NewTransport(who.APTLS(""), nil)
	defer transport.CloseIdleConnections()
	peers, address := apapi.Peers{Transport: transport}, r.sites[2].config.Address
	r.Await(func() error {
		_, staged := peers.Stage(r.t.Context(), address, apapi.Stage{})
		_, read := peers.Chunk(r.t.Context(), address, chunk.ID{})
		if _, answered := apapi.Refused(read); wire.Status(staged) != want || !answered && (want == 0 || wire.Status(read) != want) || answered && want != 0 {
			return errors.Join(errors.New("other answers"), staged, read)
		}
		return nil
	})
}
