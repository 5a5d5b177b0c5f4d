package ap

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/offer/relay"
)

// The origin is tested only while somebody needs it. A whole city that asked after a lost one would keep it down.

// outOfTouch reports a link that may have failed unseen, since it was idle: the heartbeats have
// stopped, and nothing else has been answered lately. It has the link tested.
func (d *Daemon) outOfTouch() bool {
	if d.connected() {
		return false
	}
	b := d.backhaul
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.origin != relay.Up || time.Since(b.heard) < touchTime {
		return false
	}
	b.alarm.raise()
	return true
}

func (d *Daemon) connected() bool {
	a := d.agent.Load()
	return a != nil && a.Connected()
}

// watchQueue asks after the origin while a relay that only it can supply waits behind others. Those
// may all come from neighbours, and so show nothing of it.
func (d *Daemon) watchQueue(ctx context.Context) {
	b := d.backhaul
	for b.reliedOn.wait(ctx) {
		for pause.For(ctx, answerWait) && d.awaitsOrigin() {
			if b.quiet() > answerWait {
				answered := b.expect()
				answered(d.reachOrigin(ctx))
			}
		}
	}
}

func (d *Daemon) awaitsOrigin() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.scheduler.Queues(func(id chunk.ID) bool { return !d.sources.HasHolder(d.now(), id) })
}

// quiet gives the time since the origin last answered.
func (b *backhaul) quiet() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.heard)
}

// testBackhaul asks whether the origin serves, after each alarm and until it does.
// Meanwhile nothing new is relayed from it, so tablets get a no at once for what no neighbour holds.
func (d *Daemon) testBackhaul(ctx context.Context) {
	b := d.backhaul
	for b.alarm.wait(ctx) {
		slow := make(chan struct{})
		timer := time.AfterFunc(b.path.allowTrips(promptTest), func() {
			b.change(func() { b.origin = max(b.origin, relay.Suspect) })
			b.doubted.raise()
			close(slow)
		})
		err := d.reachOrigin(ctx)
		if !timer.Stop() {
			<-slow
		}
		if ctx.Err() != nil {
			return
		}
		health := relay.Up
		if err != nil {
			health = relay.Down
		}
		if (health == relay.Up) != b.up() {
			d.log.Info("the backhaul changed", "up", err == nil, "error", err)
		}
		b.change(func() { b.origin, b.shutOut = health, refusesCredential(err) })
		if err != nil {
			b.doubted.raise()
		}
		if pause.For(ctx, meterTick/2); err != nil {
			b.alarm.raise()
		}
	}
}

// reachOrigin gives nil if a node would send this access point chunks. It asks for one that can't exist, which
// costs the node nothing: only one that serves, and lets the caller in, gets as far as finding that out. Health says
// too little, since a node that waits for its peers is alive, and readiness too much, since a node without a majority
// still sends chunks.
func (d *Daemon) reachOrigin(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, testWait)
	defer cancel()
	resp, err := d.origin.Do(ctx, originapi.Request{Method: http.MethodGet, Path: originapi.PathChunks + "none", Wait: d.backhaul.path.allowTrips(testWait / 3)})
	if err == nil {
		_ = resp.Body.Close()
	} else if status := wire.Status(err); status != http.StatusBadRequest && status != http.StatusNotFound {
		return err
	}
	d.backhaul.change(func() { d.backhaul.heard = time.Now() })
	return nil
}

func refusesCredential(err error) bool {
	status := wire.Status(err)
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}
