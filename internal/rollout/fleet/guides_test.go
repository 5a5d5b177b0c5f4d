package fleet_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/guide"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/rollout/fleet"
	"velmora.example/roadside.git/tablet"
)

func askAt(ap int32, track chunk.TrackID) *guide.Ask {
	return &guide.Ask{Tracks: []chunk.TrackID{track}, Count: chunks, Before: flow.None, From: flow.None, AP: ap}
}

// guide asks one node, on a connection of its own.
func (r *rig) guide(who trust.Dialer, node int, ask any) (answer guide.Answer, err error) {
	client := originapi.New(r.Addresses[node:node+1], who, originapi.Options{})
	defer client.Close()
	err = client.Call(r.t.Context(), wire.CBOR, http.MethodPost, originapi.PathGuide, ask, &answer)
	return answer, err
}

// stateOf gives what the first node tells tablets of an access point.
func (r *rig) stateOf(ap int32) flow.State {
	answer, err := r.guide(r.sites[0].config.Credential, 0, askAt(ap, 0))
	require.NoError(r.t, err)
	return answer.Ways[0].Loads[0].State()
}

func TestAnyNodeGuidesAndAloneToo(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newTown(t, 3, fleet.Config{})
		placed, site := r.download(r.settle().Active), r.sites[0].config.Credential
		track := placed.Table.Entries()[0].Track
		want := chunk.NewSet(chunks)
		placed.Held(1, &chunk.Track{ID: track}, want)
		guides := func(node int) error {
			answer, err := r.guide(site, node, askAt(1, track))
			if err != nil {
				return err
			}
			way := answer.Ways[0]
			if answer.Number != placed.Number || way.Copies[0] != want[0] || way.Loads[0].State() != flow.Lit || len(way.New) < 2 {
				return fmt.Errorf("node %d lacks the placement, the bulletin or the flow model: %+v", node, answer)
			}
			return nil
		}
		r.Await(func() error { return errors.Join(guides(0), guides(1), guides(2)) })

		// A new leader takes 10 s to hear every load, and makes its first bulletin after 2.
		leader := leaderOf(new(r.settle()))
		second, last := (leader+1)%3, (leader+2)%3
		allLit := func() error {
			for ap, s := range r.sites {
				answer, err := r.guide(s.config.Credential, last, askAt(int32(ap), track))
				if err != nil {
					return err
				}
				if answer.Ways[0].Loads[0].State() != flow.Lit {
					return fmt.Errorf("the bulletin lacks access point %d", ap)
				}
			}
			return nil
		}
		r.Await(allLit)
		r.Stop(leader)
		r.await(func(s *fleetapi.Status) bool { return leaderOf(s) != leader })
		for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
			require.NoError(t, allLit())
		}
		r.Stop(second)
		require.NoError(t, guides(last))

		status := func(who trust.Dialer, ask any) int {
			_, err := r.guide(who, last, ask)
			return wire.Status(err)
		}
		require.Equal(t, http.StatusForbidden, status(r.Authority.Bundle, askAt(1, track)), "a tablet would show who it is")
		require.Equal(t, http.StatusBadRequest, status(site, guide.Ask{}))
		require.Equal(t, http.StatusRequestEntityTooLarge, status(site, guide.Ask{Route: make([]int32, guide.MaxAskBytes)}))
		largest := guide.Ask{Tracks: []chunk.TrackID{0}, Count: guide.MaxChunks, AP: flow.None}
		for asked := 0; status(site, largest) != http.StatusTooManyRequests; asked += largest.Work() {
			require.Less(t, asked, 2*guide.WorkBurst, "an access point may ask without end")
		}
		require.Zero(t, status(r.sites[1].config.Credential, askAt(1, track)), "each has its own limit")
	})
}

// ride is a tablet's locator that a test moves by hand.
type ride chan tablet.Contact

func (moves ride) Locate(ctx context.Context, visit func(context.Context, tablet.Contact)) {
	var visiting sync.WaitGroup
	defer visiting.Wait()
	for leave := func() {}; ctx.Err() == nil; {
		select {
		case contact := <-moves:
			leave()
			visiting.Wait()
			inRange, cancel := context.WithCancel(ctx)
			leave = cancel
			visiting.Go(func() { visit(inRange, contact) })
		case <-ctx.Done():
		}
	}
}

// TestATabletBringsTheNews cuts an access point off before the placement that does without it is even planned.
// Only a proof can then show it that its share still holds.
// It needs the real clock, by which a guide that takes too long to make never reaches the tablet.
func TestATabletBringsTheNews(t *testing.T) {
	t.Parallel()
	const lit, cut = 0, 1
	r, ctx := newTown(t, 1, fleet.Config{}), t.Context()
	r.sites[cut].stop()
	r.sites[cut].config.Origins = []string{r.sites[lit].config.Address} // which is no origin
	r.powerUp(cut)
	var active placement.Number
	r.await(func(s *fleetapi.Status) bool {
		p := r.download(s.Active)
		active = p.Number
		return s.Settled && !p.Requires(cut) && r.stateOf(cut) == flow.Dark
	})
	require.True(t, r.sites[cut].daemon.Number().Less(active))

	moves, physics := make(ride), tablet.DefaultPhysics()
	physics.ChunkBytes = chunkBytes
	physics.TabletGB = 4 * chunkBytes / 1e9 // so that it has more to ask for
	device, err := tablet.New(tablet.Config{Bundle: r.Authority.Bundle, Locator: moves, Physics: physics})
	require.NoError(t, err)
	stopped := make(chan error)
	go func() { stopped <- device.Run(ctx) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	// A tablet that leaves a site calls off its questions, so it stays at each until it has had its answer.
	goTo := func(ap int32, path string, ahead ...int32) (answer func() []byte) {
		link, answer := overhear(t, path)
		moves <- tablet.Contact{Address: r.sites[ap].config.Address, AP: ap, Route: ahead, Link: link}
		return answer
	}
	tries := 0
	r.Await(func() error {
		awaitGuide := goTo(lit, apapi.PathGuide, cut)
		view, err := device.Open(ctx, tablet.Start{Title: fmt.Sprint("film ", tries%titles)}) // It asks about none that it holds.
		require.NoError(t, err)
		defer view.Close()
		tries++
		_, err = view.Chunk(ctx, 0)
		require.NoError(t, err)
		var answer guide.Answer
		err = wire.CBOR.Unmarshal(awaitGuide(), &answer)
		if !slices.ContainsFunc(answer.Proofs, func(p guide.Proof) bool { return p.AP == cut }) {
			return errors.Join(errors.New("the guide has no proof"), err)
		}
		return nil
	})
	require.True(t, r.sites[cut].daemon.Number().Less(active))
	r.Await(func() error {
		awaitWelcome := goTo(cut, apapi.PathHello)
		awaitWelcome()
		if r.sites[cut].daemon.Number().Less(active) {
			return errors.New("it has not switched")
		}
		return nil
	})
}

// overhear gives a tablet's link, and a wait for the body of its first answer at a path. That is nil if the call failed.
func overhear(t *testing.T, path string) (link tablet.Link, await func() []byte) {
	first := make(chan []byte, 1)
	link.Wrap = func(next http.RoundTripper) http.RoundTripper {
		return roundTripper(func(request *http.Request) (*http.Response, error) {
			response, err := next.RoundTrip(request)
			if request.URL.Path != path {
				return response, err
			}
			var body []byte
			if err == nil {
				body, err = io.ReadAll(response.Body)
				_ = response.Body.Close()
			}
			select {
			case first <- body:
			default:
			}
			if err != nil {
				return nil, err
			}
			response.Body = io.NopCloser(bytes.NewReader(body))
			return response, nil
		})
	}
	return link, func() []byte {
		select {
		case body := <-first:
			return body
		case <-time.After(origintest.Patience):
			require.FailNow(t, "the tablet has not asked", path)
			return nil
		}
	}
}
