package ap

import (
	"context"
	"net/http"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/offer/relay"
)

// The origin is tested only while somebody needs it. A whole city that asked after a lost one would keep it down.

// outOfTouch reports a link that may have failed unseen, since it was idle: the heartbeats have
// stopped, and nothing else has been answered lately. It has the link tested.
func (u *upstream) outOfTouch() bool {
	if u.connected() {
		return false
	}
	b := u.backhaul
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.origin != relay.Up || time.Since(b.heard) < touchTime {
		return false
	}
	b.alarm.raise()
	return true
}

// quiet gives the time since the origin last answered.
func (b *backhaul) quiet() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.heard)
}

// testBackhaul asks whether the origin serves, after each alarm and until it does.
// Meanwhile nothing new is relayed from it, so tablets get a no at once for what no neighbour holds.
func (u *upstream) testBackhaul(ctx context.Context) {
	b := u.backhaul
	for b.alarm.wait(ctx) {
		b.packets.doubted.Store(true)
		slow := make(chan struct{})
		timer := time.AfterFunc(b.path.allowTrips(promptTest), func() {
			b.change(func() { b.origin = max(b.origin, relay.Suspect) })
			b.doubted.raise()
			close(slow)
		})
		err := u.reachOrigin(ctx)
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
			u.log.Info("the backhaul changed", "up", err == nil, "error", err)
		}
		b.change(func() { b.origin, b.shutOut = health, wire.CredentialRefused(err) })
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
func (u *upstream) reachOrigin(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, testWait)
	defer cancel()
	resp, err := u.origin.Do(ctx, originapi.Request{Method: http.MethodGet, Path: originapi.PathChunks + "none", Wait: u.backhaul.path.allowTrips(testWait / 3)})
	if err == nil {
		_ = resp.Body.Close()
	} else if status := wire.Status(err); status != http.StatusBadRequest && status != http.StatusNotFound {
		return err
	}
	u.backhaul.life.note()
	u.backhaul.change(func() { u.backhaul.heard = time.Now() })
	return nil
}
