//go:build linux

package outside

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/api/apapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
)

// twoHeartbeats is the time that an access point gets to catch up with its disk.
const twoHeartbeats = 4 * time.Second

// stealTablet revokes a tablet while one access point's disk is full. That one and another then
// restart with the origin gone.
func (t *town) stealTablet(ctx context.Context) error {
	stolen, err := t.enrolTablet(ctx, "stolen")
	if err != nil {
		return err
	}
	aps := slices.DeleteFunc(slices.Clone(t.aps), func(n *node) bool { return !n.running() })
	cramped, roomy := aps[0], aps[1]
	t.must(roles, "an enrolled tablet is served everywhere", func() error {
		return until(ctx, func(ctx context.Context, _ int) error {
			return errors.Join(t.originsAnswer(ctx, stolen, 0), apsAnswer(ctx, aps, stolen, 0))
		})
	})
	err = until(ctx, func(ctx context.Context, _ int) error { return cramped.disk.SetFull(ctx, true) })
	if err != nil {
		return err
	}
	leave := squat(ctx, string(cramped.disk))
	t.must(roles, "a revoked tablet is refused everywhere", func() error {
		_, err := t.roadside(ctx, "credentials", "revoke", "tablet", "stolen")
		return errors.Join(err, until(ctx, func(ctx context.Context, _ int) error {
			return errors.Join(t.originsAnswer(ctx, stolen, http.StatusForbidden), apsAnswer(ctx, aps, stolen, http.StatusForbidden))
		}))
	})
	leave()
	err = cramped.disk.SetFull(ctx, false)
	pause.For(ctx, twoHeartbeats)
	err = errors.Join(err, signalAll(t.origins, syscall.SIGSTOP))
	for what, n := range map[string]*node{
		"a restarted access point refuses a revoked tablet":     roomy,
		"so does one whose disk was full when it heard of that": cramped,
	} {
		err = errors.Join(err, n.kill(), n.start())
		t.must(roles, what, func() error {
			up := until(ctx, func(ctx context.Context, _ int) error { return greet(ctx, n, t.bundle, 0) })
			return errors.Join(up, greet(ctx, n, stolen, http.StatusForbidden))
		})
	}
	return errors.Join(err, signalAll(t.origins, syscall.SIGCONT), t.awaitHealed(ctx))
}

func (t *town) enrolTablet(ctx context.Context, name string) (*trust.Bundle, error) {
	var file string
	err := until(ctx, func(ctx context.Context, try int) error {
		token, err := t.roadside(ctx, "credentials", "token", "tablet", name)
		if err != nil {
			return err
		}
		file = t.path("credentials", fmt.Sprint(name, try, ".pem"))
		_, err = t.roadside(ctx, "credentials", "enrol", string(token), file)
		return err
	})
	if err != nil {
		return nil, err
	}
	return trust.LoadTabletBundle(file)
}

// originsAnswer requires this status from each origin node, which is 0 for a success.
func (t *town) originsAnswer(ctx context.Context, tablet *trust.Bundle, want int) (err error) {
	for _, n := range t.origins {
		client := originapi.New([]string{n.address}, tablet, originapi.Options{})
		_, answer := client.Lookup(ctx, lastPublished, originapi.NewNonce())
		client.Close()
		err = errors.Join(err, answered(n, answer, want))
	}
	return err
}

func apsAnswer(ctx context.Context, aps []*node, tablet *trust.Bundle, want int) (err error) {
	for _, n := range aps {
		if n.running() {
			err = errors.Join(err, greet(ctx, n, tablet, want))
		}
	}
	return err
}

func greet(ctx context.Context, ap *node, tablet *trust.Bundle, want int) error {
	client, err := apapi.Dial(ctx, apapi.Config{Address: ap.address, Trust: tablet})
	if err != nil {
		return err
	}
	defer client.Close()
	_, err = client.Hello(ctx, apapi.Hello{})
	return answered(ap, err, want)
}

func answered(n *node, answer error, want int) error {
	if wire.Status(answer) != want || want == 0 && answer != nil {
		return errors.Join(fmt.Errorf("%s has not answered with status %d", n.name, want), answer)
	}
	return nil
}
