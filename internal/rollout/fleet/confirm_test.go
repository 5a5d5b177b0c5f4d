package fleet_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/api/withhold"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/base/version"
	"velmora.example/roadside.git/internal/keep/origin/origintest"
	"velmora.example/roadside.git/internal/model/withheld"
	"velmora.example/roadside.git/internal/rollout/fleet"
)

// purgeAt withdraws and purges a new title through one node, and gives its count of the sites that have not confirmed.
func (r *rig) purgeAt(node int, name string) (unconfirmed string) {
	r.Publish(origintest.Draft(name, 1, 1, 10))
	entry, err := r.Operator.Withdraw(r.t.Context(), name)
	require.NoError(r.t, err)
	operator := r.Client(r.Credential("operator", "ana"), node)
	change, err := json.Marshal(originapi.Change{Name: name, Changes: entry.Changes})
	require.NoError(r.t, err)
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodPost, operator.URLs[0]+originapi.PathPurge, bytes.NewReader(change))
	require.NoError(r.t, err)
	request.Header.Set("Content-Type", wire.TypeJSON)
	answer, err := operator.HTTP.Do(request) //nolint:bodyclose // Decode closes it.
	require.NoError(r.t, err)
	var body map[string]any
	require.NoError(r.t, wire.JSON.Decode(answer, 1<<20, &body))
	require.NotContains(r.t, body, "unconfirmed", "another copy of the command would get another answer")
	return answer.Header.Get(originapi.HeaderUnconfirmed)
}

// lateBody holds up what a stream brings, as a node does that is cut off from the others.
type lateBody struct {
	io.ReadCloser
	wait func()
}

func (b lateBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.wait()
	return n, err
}

func TestAPurgeIsAcknowledgedOnlyOnceTheSitesThatAreUpHaveIt(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 3, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "late"}, {Name: "never seen"}}))
		r.enrol("late")
		r.sites[0].stop()
		var isLate atomic.Bool
		r.sites[0].config.WrapTransport = func(next http.RoundTripper) http.RoundTripper {
			return roundTripper(func(request *http.Request) (*http.Response, error) {
				response, err := next.RoundTrip(request)
				if err == nil && request.URL.Path == fleetapi.PathStream {
					response.Body = lateBody{response.Body, func() {
						for isLate.Load() && pause.For(request.Context(), 10*time.Millisecond) {
							continue
						}
					}}
				}
				return response, err
			})
		}
		r.powerUp(0)
		status := r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 && leaderOf(s) >= 0 })
		for name, node := range map[string]int{"at the leader": leaderOf(&status), "at a follower": (leaderOf(&status) + 1) % 3} {
			isLate.Store(true)
			time.AfterFunc(2*time.Second, func() { isLate.Store(false) })
			require.Equal(t, "0", r.purgeAt(node, name))

			welcome, err := r.visit(r.sites[0].config.Address, r.Authority.Bundle).Hello(t.Context(), apapi.Hello{})
			require.NoError(t, err)
			lacked, err := r.Client(r.sites[0].config.Credential, node).Withheld(t.Context(), welcome.List)
			require.NoError(t, err)
			require.Empty(t, lacked, name)
		}
	})
}

func TestAPurgeNamesTheSitesThatAreDownOrKeepNoList(t *testing.T) {
	t.Parallel()
	r := newOrigin(t, 1, fleet.Config{})
	require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "sound"}, {Name: "dark"}, {Name: "of the last release"}}))
	r.enrol("sound")
	r.enrol("dark")
	client := r.Client(r.credential("of the last release"))
	stream, err := fleetapi.OpenStream(t.Context(), client.HTTP, client.URLs[0]+fleetapi.PathStream+"?address=:1", origintest.Patience, func() {})
	require.NoError(t, err)
	defer stream.Close()
	go func() {
		for stream.Send(&fleetapi.Beat{}) == nil && stream.Receive(1<<20, new(fleetapi.News)) == nil && pause.For(t.Context(), time.Second) {
			continue
		}
	}()
	r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 3 })
	r.sites[1].stop()
	require.Equal(t, "2", r.purgeAt(0, "film"))
	names, err := r.Operator.Unconfirmed(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"dark", "of the last release"}, names)
}

// A site that the leader has yet to give up keeps the answer back for as long as a client waits for a silent node.
func TestTheWaitForASiteThatIsOffOutlastsNoClientsPatience(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "slow"}}))
		r.claim("slow", func() fleetapi.Beat { return fleetapi.Beat{List: new(withheld.Version)} })
		r.revoke("tablet", "lost")
		far := originapi.New(r.Addresses, r.Credential("operator", "ana"), originapi.Options{})
		defer far.Close()
		next := far.HTTP.Transport
		far.HTTP.Transport = roundTripper(func(request *http.Request) (*http.Response, error) {
			time.Sleep(20 * time.Millisecond)
			return next.RoundTrip(request)
		})
		names, err := far.Unconfirmed(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{"slow"}, names)
	})
}

// claim keeps a site's stream up, with beats of the test's own.
func (r *rig) claim(site string, beat func() fleetapi.Beat) {
	client := r.Client(r.credential(site))
	stream, err := fleetapi.OpenStream(r.t.Context(), client.HTTP, client.URLs[0]+fleetapi.PathStream+"?address=:1", origintest.Patience, func() {})
	require.NoError(r.t, err)
	r.t.Cleanup(stream.Close)
	go func() {
		for running := true; running; running = pause.For(r.t.Context(), time.Second) {
			next := beat()
			next.Protocol = version.Protocol
			if stream.Send(&next) != nil || stream.Receive(1<<20, new(fleetapi.News)) != nil {
				return
			}
		}
	}()
	r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
}

func TestAPurgeNamesARetiredSiteThatIsSilentUntilItIsRevoked(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "cut off"}}))
		r.enrol("cut off")
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
		r.sites[0].stop()
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Down == 1 })
		require.NoError(t, r.client.Retire(t.Context(), []string{"cut off"}))
		began := time.Now()
		require.Equal(t, "1", r.purgeAt(0, "first"))
		require.Less(t, time.Since(began), 10*time.Second, "it is not waited for")
		require.NoError(t, r.client.Revoke(t.Context(), []string{"cut off"}))
		require.Equal(t, "0", r.purgeAt(0, "second"))
	})
}

func TestAPurgeThatNoLeaderConfirmsFails(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := &rig{t: t, Cluster: origintest.New(t, 3)}
		for i := range r.Configs {
			r.Configs[i].Mount = fleet.Config{}.Mount
			r.Configs[i].WrapHandler = func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
					if request.URL.Path == "/peer/v1/unconfirmed" {
						panic(http.ErrAbortHandler)
					}
					next.ServeHTTP(w, request)
				})
			}
		}
		r.StartAll()
		r.client = fleetapi.NewClient(r.Operator)
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "quay"}}))
		status := r.await(func(s *fleetapi.Status) bool { return leaderOf(s) >= 0 })
		_, err := r.Client(r.Credential("operator", "ana"), (leaderOf(&status)+1)%3).Unconfirmed(t.Context())
		require.ErrorContains(t, err, "can't tell which access points have")
	})
}

func TestAVersionThatTheOriginNeverHadConfirmsNothing(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "ahead"}}))
		parts, err := r.Operator.Withheld(t.Context(), withheld.Version{})
		require.NoError(t, err)
		_, lost := r.subjectsIn(parts)
		lost.Revision += 1000
		r.claim("ahead", func() fleetapi.Beat { return fleetapi.Beat{List: &lost} })
		require.Equal(t, "1", r.purgeAt(0, "film"))
	})
}

func TestASiteConfirmsOnlyWhatItsDiskHas(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "worn"}}))
		r.enrol("worn")
		r.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 })
		require.Equal(t, "0", r.purgeAt(0, "first"))

		file := filepath.Join(r.sites[0].config.Dir, withhold.FileName)
		require.NoError(t, errors.Join(os.Remove(file), os.MkdirAll(filepath.Join(file, "in the way"), 0o700)))
		began := time.Now()
		require.Equal(t, "1", r.purgeAt(0, "second"))
		require.Less(t, time.Since(began), 10*time.Second, "a disk that has failed is not waited for")

		require.NoError(t, os.RemoveAll(file))
		r.Await(func() error {
			names, err := r.Operator.Unconfirmed(t.Context())
			if len(names) > 0 {
				return errors.New("it has not confirmed")
			}
			return err
		})
	})
}

func TestAStreamCarriesOnlyWhatIsNewInTheList(t *testing.T) {
	origintest.InVirtualTime(t, func(t *testing.T) {
		r := newOrigin(t, 1, fleet.Config{})
		require.NoError(t, r.client.Register(t.Context(), []fleetapi.Site{{Name: "corner"}}))
		client := r.Client(r.credential("corner"))
		connect := func() (next func(wants *withheld.Version) ([]string, withheld.Version)) {
			stream, err := fleetapi.OpenStream(t.Context(), client.HTTP, client.URLs[0]+fleetapi.PathStream+"?address=:1", origintest.Patience, func() {})
			require.NoError(t, err)
			t.Cleanup(stream.Close)
			return func(wants *withheld.Version) ([]string, withheld.Version) {
				for ; ; wants = nil {
					var news fleetapi.News
					require.NoError(t, stream.Send(&fleetapi.Beat{Protocol: version.Protocol, WantsList: wants}))
					require.NoError(t, stream.Receive(1<<20, &news))
					require.Nil(t, news.Revocations)
					if subjects, to := r.subjectsIn(news.Withheld); len(subjects) > 0 {
						return subjects, to
					}
				}
			}
		}
		r.revoke("tablet", "a", "b")
		next := connect()
		subjects, first := next(new(withheld.Version))
		require.Equal(t, []string{"tablet/a", "tablet/b"}, subjects)
		r.revoke("tablet", "c")
		subjects, _ = next(nil)
		require.Equal(t, []string{"tablet/c"}, subjects)
		subjects, _ = next(new(withheld.Version))
		require.Len(t, subjects, 3, "it asked for the whole list")
		subjects, _ = connect()(&first)
		require.Equal(t, []string{"tablet/c"}, subjects)
	})
}

func TestASiteOfAnotherClusterIsNamedUntilItIsEnrolledAgain(t *testing.T) {
	t.Parallel()
	c := newCabinet(t)
	c.start(c.add("north"))
	c.awaitReadiness(ready)
	earlier := c.revokeTablet("earlier")
	c.Stop(0)
	c.Configs[0].Dir = t.TempDir()
	c.StartAll()
	c.Await(func() error {
		return c.client.Register(t.Context(), []fleetapi.Site{{Name: "first"}, {Name: "north", StorageGB: 1, BackhaulMbps: 20}})
	})
	status := c.await(func(s *fleetapi.Status) bool { return strings.Contains(s.Problem, "another cluster") })
	require.Contains(t, status.Problem, "north")
	require.Zero(t, status.Fleet.Up)
	c.awaitReadiness("another cluster")
	require.ErrorContains(t, c.refusal(earlier), "revoked")

	c.stop()
	c.start(c.token("north"))
	c.publish("film", 1)
	c.awaitIndex(1)
	c.await(func(s *fleetapi.Status) bool { return s.Fleet.Up == 1 && s.Problem == "" })
	require.ErrorContains(t, c.refusal(c.revokeTablet("later")), "revoked")
	require.NoError(t, c.refusal(earlier))
}
