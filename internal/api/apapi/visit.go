package apapi

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	// leastRedial is the least time from one try at an access point to the next.
	leastRedial = 200 * time.Millisecond
	// One that has no time for handshakes is left alone for twice as long after each, up to longestRedial.
	longestRedial = 3200 * time.Millisecond
)

// errNotLetIn marks a failure after the access point's machine had answered.
var errNotLetIn = errors.New("the handshake failed")

// Visit connects to whoever answers at an address, again and again until ctx ends. It closes each client once stay
// has returned.
func Visit(ctx context.Context, cfg Config, stay func(*Client)) {
	backoff := leastRedial
	for ctx.Err() == nil {
		began, moved := time.Now(), nextMove(ctx)
		client, err := Dial(ctx, cfg)
		if err != nil {
			slog.Debug("no access point answers", "address", cfg.Address, "error", err)
		}
		for client != nil {
			stay(client)
			client.Close()
			client = client.successor.Swap(nil)
		}
		wait := leastRedial - time.Since(began)
		if errors.Is(err, errNotLetIn) {
			wait = backoff/2 + rand.N(backoff/2)
			backoff = min(2*backoff, longestRedial)
		} else {
			backoff = leastRedial
		}
		if !pause.Unless(ctx, wait, moved) {
			backoff = leastRedial
		}
	}
}
