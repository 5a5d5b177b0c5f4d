//go:build linux

package outside

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// safe is the operator's copy of the keys. The other stays as the devices were given it.
	safe = "safe"
	// chunkSeconds is how long a chunk plays, so a player that is one chunk ahead stalls if the next takes longer.
	// One that asks without a pause is further ahead, and the tablet keeps it waiting for just that long on purpose.
	chunkSeconds = 4
	// lastStep ends one rotation.
	lastStep = 3
	// playsPerStep keeps the load on after a quick step, since a tablet paces its players.
	playsPerStep = 34
)

// TestRotation rotates the keys while tablets play and titles are published. At each step every origin
// node is killed, and so is an access point. One access point and one tablet are off throughout.
func TestRotation(t *testing.T) {
	p := built(t, given)
	if p.dir != "" {
		p.dir = filepath.Join(p.dir, "rotation")
	}
	path := recordRun(t, p, (*town).rotate)
	requireKept(t, path)
	r, err := loadRecord(path)
	require.NoError(t, err)
	var waits []float64
	for _, played := range r.Plays {
		require.Empty(t, played.Err, "%+v", played)
		require.Less(t, played.took()-played.Starved, max(played.Buffered, chunkSeconds), "a stall: %+v", played)
		waits = append(waits, played.took())
	}
	require.Greater(t, len(waits), 100)
	t.Log("players' waits for a chunk: ", spread(waits))
	waits = nil
	for _, opened := range r.Openings {
		require.Equal(t, http.StatusOK, opened.Status, "%+v", opened)
		waits = append(waits, opened.took())
	}
	t.Log("and for a title to open: ", spread(waits))
}

func (t *town) rotate(ctx context.Context, progress func(string)) error {
	err := t.build(ctx)
	if err != nil {
		return err
	}
	old, err := trust.LoadAuthority(t.path("keys", trust.AuthorityFile))
	if err != nil {
		return err
	}
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	loading, unload := context.WithCancel(ctx)
	defer unload()
	asleep := t.aps[len(t.aps)-1]
	woken := t.during(asleep, killed)
	t.aps = t.aps[:len(t.aps)-1] // No vehicle passes it.
	err = errors.Join(asleep.kill(), t.openSafe(ctx, &clients), t.startPassengers(loading, &clients))
	err = errors.Join(err, t.await(ctx, func(s *fleetapi.Status) bool { return s.Fleet.Down == 1 }))
	if err != nil {
		return err
	}
	for step := trust.Step(1); step <= lastStep; step++ {
		err = t.takeStep(ctx, t.aps[step])
		if err == nil {
			err = t.awaitPlays(ctx, int(step)*playsPerStep)
		}
		if err != nil {
			return err
		}
		progress("the nodes' keys are " + step.String())
	}
	t.must(roles, "tablets follow the keys", func() error { return t.awaitTablets(ctx) })
	t.must(roles, "the old key is refused everywhere", func() error { return t.awaitRefusal(ctx, old, &clients) })
	unload()

	t.must(roles, "an access point and a tablet that were off catch up", func() error {
		return errors.Join(asleep.start(), t.playFrom(ctx, asleep, &clients))
	})
	woken()
	t.aps = append(t.aps, asleep)
	t.must(roles, "every access point shows what the new key signed", func() error { return t.awaitNewSignatures(ctx) })
	return t.takeInventory(ctx, t.recover(ctx))
}

// openSafe copies the keys, and has the test's own clients follow them as a daemon would.
func (t *town) openSafe(ctx context.Context, group *sync.WaitGroup) error {
	probe, err := trust.LoadTabletBundle(t.path(bundleFile))
	if err != nil {
		return err
	}
	t.bundle = probe
	for _, bundle := range []*trust.Bundle{probe, t.operator.AsBundle()} {
		client := originapi.New(strings.Split(t.peers(), ","), bundle, originapi.Options{})
		group.Go(func() {
			trust.NewFollower(bundle, "", client.Close).Follow(ctx, client, trust.Pace{LongestRetry: time.Second})
		})
		group.Go(func() {
			for pause.For(ctx, pollEvery) {
				_ = client.Greet(ctx) // The next may find a node.
			}
		})
	}
	return os.CopyFS(t.path(safe), os.DirFS(t.path("keys")))
}

// startPassengers starts tablets that hold only a few chunks, so that what they play has just been fetched.
// Each has one player that flicks through titles, and one that watches a single film throughout.
func (t *town) startPassengers(ctx context.Context, group *sync.WaitGroup) error {
	passed := t.aps
	for i := range t.plan.tablets {
		var car vehicle
		rng := t.rng("road", i)
		car.enter(ctx, pick(rng, passed).address)
		group.Go(func() {
			for rest(ctx, rng, time.Second, 3*time.Second) {
				car.enter(ctx, pick(rng, passed).address)
			}
		})
		tablet, err := t.addTablet(ctx, &car, i%3 != 1, group, "--tablet-gb", fmt.Sprint(titleChunks*chunkBytes/1e9))
		if err != nil {
			return err
		}
		group.Go(func() { t.watch(ctx, t.rng("player", i), tablet) })
		o, view, err := t.openFilm(ctx, tablet)
		if err != nil {
			return err
		}
		group.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				t.play(ctx, tablet, o, view, index%titleChunks, new(buffer))
				pause.For(ctx, chunkSeconds*time.Second)
			}
		})
	}
	group.Go(func() {
		for pause.For(ctx, 2*time.Second) {
			_ = t.change(ctx, publish, t.titles[1]) // The judge knows when it may fail.
		}
	})
	return nil
}

// openFilm opens a title that has only its first edition.
func (t *town) openFilm(ctx context.Context, tablet *node) (o opening, view string, err error) {
	o = opening{Tablet: tablet.name, Title: titleName(0), Edition: 1}
	err = until(ctx, func(ctx context.Context, _ int) error {
		resp, body, err := get(ctx, "http://"+tablet.address+"/titles/"+o.Title+"/index.m3u8")
		if err != nil {
			return err
		}
		if resp.StatusCode != http.StatusOK {
			return errors.New(string(body))
		}
		view = strings.TrimSuffix(resp.Request.URL.String(), "index.m3u8")
		return nil
	})
	return o, view, err
}

// takeStep follows docs/security.md, but kills each node. An access point is killed as the fleet hears of the step.
func (t *town) takeStep(ctx context.Context, unlucky *node) error {
	err := until(ctx, func(ctx context.Context, _ int) error {
		_, err := t.roadside(ctx, "keys", "rotate", safe)
		return err
	})
	if err == nil {
		err = t.handOutKeys()
	}
	for i, n := range t.origins {
		ended := t.during(n, killed)
		err = errors.Join(err, n.kill(), n.start(), t.awaitHealed(ctx))
		ended()
		if i == 1 {
			ended = t.during(unlucky, killed)
			err = errors.Join(err, unlucky.kill(), unlucky.start())
			ended()
		}
	}
	return err
}

func (t *town) awaitPlays(ctx context.Context, count int) error {
	return until(ctx, func(context.Context, int) error {
		if len(noted(t.recorder, &t.Plays)) < count {
			return fmt.Errorf("fewer than %d chunks have been played", count)
		}
		return nil
	})
}

func (t *town) handOutKeys() error {
	keys, err := os.ReadFile(t.path(safe, trust.AuthorityFile))
	if err != nil {
		return err
	}
	return os.WriteFile(t.path("keys", trust.AuthorityFile), keys, 0o600)
}

func (t *town) awaitTablets(ctx context.Context) error {
	return until(ctx, func(context.Context, int) error {
		for i := range t.tablets {
			bundle, err := trust.LoadTabletBundle(t.path(bundleFile))
			if err != nil {
				return err
			}
			trust.NewFollower(bundle, t.path("spools", fmt.Sprint("tablet", i), "keys"), nil)
			if bundle.Step() != lastStep || bundle.Behind() {
				return fmt.Errorf("tablet%d has saved %v", i, bundle.Step())
			}
		}
		return nil
	})
}

// awaitRefusal makes credentials with the old key, for callers that know the new public keys, and for
// an access point that a restarted tablet then meets.
func (t *town) awaitRefusal(ctx context.Context, old *trust.Authority, group *sync.WaitGroup) error {
	for _, role := range []trust.Role{trust.RoleTablet, trust.RoleOperator, trust.RoleOrigin} {
		forged, err := old.Issue(role, "admin")
		if err != nil {
			return err
		}
		forged.Bundle = t.bundle.Public()
		err = until(ctx, func(ctx context.Context, _ int) error {
			caller := forged.AsBundle()
			return errors.Join(t.originsAnswer(ctx, caller, http.StatusUnauthorized), apsAnswer(ctx, t.aps, caller, http.StatusUnauthorized))
		})
		if err != nil {
			return err
		}
	}
	forged, err := old.Issue(trust.RoleAP, "ap0")
	if err != nil {
		return err
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", forged.ServerTLS())
	if err != nil {
		return err
	}
	defer listener.Close()
	var car vehicle
	car.enter(ctx, listener.Addr().String())
	name := fmt.Sprint("tablet", len(t.tablets))
	saved, err := os.ReadFile(t.path("spools", "tablet0", "keys"))
	err = errors.Join(err, os.MkdirAll(t.path("spools", name), 0o700), os.WriteFile(t.path("spools", name, "keys"), saved, 0o600))
	if err != nil {
		return err
	}
	tablet, err := t.addTablet(ctx, &car, false, group)
	if err != nil {
		return err
	}
	conn, err := listener.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	err = conn.(*tls.Conn).HandshakeContext(ctx)
	if err == nil || !strings.Contains(err.Error(), "bad certificate") {
		return errors.Join(errors.New("a tablet did not refuse an access point of the old authority"), err)
	}
	return tablet.kill()
}

// playFrom starts a tablet with the files from before the rotation, and no cellular.
func (t *town) playFrom(ctx context.Context, ap *node, group *sync.WaitGroup) error {
	var car vehicle
	car.enter(ctx, ap.address)
	tablet, err := t.addTablet(ctx, &car, false, group)
	if err != nil {
		return err
	}
	o, view, err := t.openFilm(ctx, tablet)
	if err == nil {
		t.play(ctx, tablet, o, view, 0, new(buffer))
	}
	return err
}

func (t *town) awaitNewSignatures(ctx context.Context) error {
	return until(ctx, func(ctx context.Context, _ int) (err error) {
		for _, n := range t.aps {
			if n.running() {
				err = errors.Join(err, t.checkSignatures(ctx, n))
			}
		}
		return err
	})
}

func (t *town) checkSignatures(ctx context.Context, ap *node) error {
	client, err := apapi.Dial(ctx, apapi.Config{Address: ap.address, Trust: t.bundle})
	if err != nil {
		return err
	}
	defer client.Close()
	welcome, err := client.Hello(ctx, apapi.Hello{})
	switch {
	case err != nil:
		return err
	case t.bundle.Step() != lastStep || welcome.Record == nil:
		return fmt.Errorf("%s shows no placement under the new keys", ap.name)
	}
	_, err = t.revokedAt(ctx, client)
	return errors.Join(err, fleetapi.VerifyRecord(t.bundle, welcome.Record))
}

// rotateAtOnce stops the origin, and takes all three steps. No access point sees the first two.
func (t *town) rotateAtOnce(ctx context.Context) (err error) {
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, end := context.WithCancel(ctx)
	defer end()
	err = t.openSafe(ctx, &clients)
	for _, n := range t.origins {
		defer t.during(n, killed)()
		err = errors.Join(err, n.end(syscall.SIGTERM))
	}
	for range lastStep {
		_, failure := t.roadside(ctx, "keys", "rotate", safe, "--force")
		err = errors.Join(err, failure)
	}
	err = errors.Join(err, t.handOutKeys())
	for _, n := range t.origins {
		err = errors.Join(err, n.start())
	}
	return errors.Join(err, t.awaitNewSignatures(ctx))
}
