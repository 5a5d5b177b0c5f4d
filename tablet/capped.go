package tablet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/experience"
)

// capPatience is the seconds for which a capped tablet waits for an access point, before it tells its player.
const capPatience = 2

// refusalPatience leaves a refused look-up time for another try.
const refusalPatience = 500 * time.Millisecond

var errNoAccessPoint = errors.New("no access point is in range")

// hasCellular needs the tablet's lock.
func (t *Tablet) hasCellular() bool { return t.origin != nil && !t.capped }

// followAllowance has the streams plan without cellular once the cap is reached, and with it in a new month.
func (t *Tablet) followAllowance() {
	t.allowance.turnMonth(time.Now(), t.clock.origins())
	refusal := t.allowance.refusal()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.countCellular()
	if t.capped == (refusal != nil) {
		return
	}
	t.capped = refusal != nil
	if t.capped {
		slog.Warn("only the roadside is used from now on", "error", refusal)
	}
	for _, s := range slices.Clone(t.streams) {
		s.restart()
	}
}

// countCellular brings the reporter and the meter up to date, and gives the month's bytes. It needs the tablet's lock.
func (t *Tablet) countCellular() int64 {
	month, fresh := t.allowance.read()
	t.reporter.count(experience.CellularBytes, float64(fresh.Total()))
	t.spending.add(fresh)
	return month
}

// stranded gives an error while the cap is reached and no access point is in range. It needs the tablet's lock.
func (t *Tablet) stranded() error {
	if !t.capped || t.radio != nil {
		return nil
	}
	refusal := t.allowance.refusal()
	if refusal == nil {
		return nil
	}
	return fmt.Errorf("%w, and %w", refusal, errNoAccessPoint)
}

// unlessStranded gives a context that ends, with the cause, if the tablet is refused on every link, or stranded after capPatience.
func (t *Tablet) unlessStranded(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for began := time.Now(); pause.For(ctx, refusalPatience); {
			t.mu.Lock()
			err := t.refusedSince(began)
			if err == nil && time.Since(began) >= capPatience*time.Second {
				err = t.stranded()
			}
			t.mu.Unlock()
			if err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}
