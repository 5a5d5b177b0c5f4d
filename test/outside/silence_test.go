//go:build linux

package outside

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// longSilence outlasts any wait that could pass for a prompt one.
	longSilence = 5 * time.Second
	// mostSilences is how many in a row a busy machine would have to spoil, to have a sound tablet blamed.
	mostSilences = 12
)

// fallSilent times how long a real tablet stays with a paused access point. Nothing is taken off for starvation,
// which could hide a wait of seconds. A busy machine only adds to the time, so the quickest of several counts.
func (t *town) fallSilent(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ap := t.aps[slices.IndexFunc(t.aps, (*node).running)]
	var car vehicle
	car.enter(ctx, ap.address)
	tablet, err := t.addTablet(ctx, &car, false, &group)
	if err != nil {
		return err
	}
	url := "http://" + tablet.address + "/titles/" + lastPublished + "/index.m3u8"
	for range mostSilences {
		dropped, err := connect(ctx, &car, ap, url)
		if err != nil {
			return err
		}
		h, err := t.awaitHangUp(ctx, ap, url, dropped)
		if note(t.recorder, &t.HangUps, h); err != nil || h.took() <= silence {
			return errors.Join(err, tablet.kill())
		}
	}
	return tablet.kill()
}

// connect returns once a title has opened in a contact that has lost no connection.
func connect(ctx context.Context, car *vehicle, ap *node, url string) (dropped <-chan struct{}, err error) {
	err = until(ctx, func(attempt context.Context, _ int) error {
		if isClosed(car.Load().dropped) {
			car.enter(ctx, ap.address)
		}
		dropped = car.Load().dropped
		resp, _, err := get(attempt, url)
		if err == nil && (resp.StatusCode != http.StatusOK || isClosed(dropped)) {
			err = fmt.Errorf("the tablet has no steady contact: %s", resp.Status)
		}
		return err
	})
	return dropped, err
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (t *town) awaitHangUp(ctx context.Context, ap *node, url string, dropped <-chan struct{}) (h hangUp, err error) {
	defer t.during(ap, paused)()
	if err := ap.signal(syscall.SIGSTOP); err != nil {
		return h, err
	}
	var player sync.WaitGroup
	defer player.Wait()
	ctx, cancel := context.WithTimeout(ctx, longSilence)
	defer cancel()
	h.From = t.now()
	player.Go(func() { _, _, _ = get(ctx, url) }) // It can't open.
	select {
	case <-dropped:
	case <-ctx.Done():
	}
	h.To = t.now()
	return h, ap.signal(syscall.SIGCONT)
}
