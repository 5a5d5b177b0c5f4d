package tablet

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"time"

	"velmora.example/roadside.git/internal/pause"
	"velmora.example/roadside.git/internal/viewing"
)

// viewingFile, in the spool, has the viewing time that the origin has not yet saved.
const viewingFile = "viewing"

const (
	// meterEvery is the most viewing that a power cut loses.
	meterEvery = 10 * time.Second
	// claimEvery is the time between claims while a film plays, or a receipt is awaited. A city's viewers
	// then send 200 a second. One more follows the end of a view.
	claimEvery = 5 * time.Minute
	// claimRetry follows a claim that did not arrive.
	claimRetry = 30 * time.Second
)

// claimant counts viewing time by title. The tablet's lock guards it.
type claimant struct {
	meter viewing.Meter
	// changed is set while the spool lacks something.
	changed bool
}

func (c *claimant) add(title string, seconds float64) {
	if seconds > 0 {
		c.meter.Add(viewing.Entry{Month: viewing.MonthOf(time.Now()), Title: title, Seconds: seconds})
		c.changed = true
	}
}

func (t *Tablet) recallViewing() {
	t.claimant.meter.Claim.Meter = rand.Uint64()
	if t.cfg.Spool == "" {
		return
	}
	var saved viewing.Meter
	err := t.load(viewingFile, &saved)
	switch {
	case err == nil:
		t.claimant.meter = saved
	case !errors.Is(err, fs.ErrNotExist):
		slog.Warn("viewing time that the origin had not yet saved is lost", "error", err)
	}
}

// claimViewing saves the meter and sends its claims, until the tablet stops.
func (t *Tablet) claimViewing() {
	defer t.saveMeter()
	var due, notBefore time.Time
	for pause.For(t.life, meterEvery) {
		t.mu.Lock()
		c := &t.claimant
		ended := len(c.meter.Open) > 0 && len(t.streams) == 0
		sending := (ended || time.Now().After(due)) && time.Now().After(notBefore)
		if sending && len(c.meter.Open) > 0 {
			c.meter.Close()
			c.changed = true
		}
		t.mu.Unlock()

		saved := t.saveMeter()
		if !sending || saved == nil || len(saved.Claim.Statements) == 0 {
			continue
		}
		notBefore = time.Now().Add(claimRetry)
		if t.sendClaim(&saved.Claim) == nil {
			due = time.Now().Add(claimEvery)
		} else {
			due = notBefore
		}
	}
}

// saveMeter gives the meter as the spool has it, or nil if it can't be saved. A statement that is sent
// unsaved could come again, after a restart, with more time under the same number.
func (t *Tablet) saveMeter() *viewing.Meter {
	t.mu.Lock()
	meter, changed := t.claimant.meter.Clone(), t.claimant.changed
	t.claimant.changed = false
	t.mu.Unlock()
	if !changed {
		return meter
	}
	err := t.saveOverChunks(func() error { return t.save(viewingFile, meter) })
	if err == nil {
		return meter
	}
	slog.Debug("can't save the viewing time", "error", err)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.claimant.changed = true
	return nil
}

// sendClaim tries the access point in range, and then cellular.
func (t *Tablet) sendClaim(claim *viewing.Claim) error {
	t.mu.Lock()
	r, cellular := t.radio, t.hasCellular()
	t.mu.Unlock()
	receipt, err := viewing.Receipt{}, errNoAccessPoint
	if r != nil {
		ctx, cancel := context.WithTimeout(r.ctx, answerWithin)
		defer cancel()
		receipt, err = r.client.ClaimViewing(ctx, claim)
	}
	if err != nil && cellular {
		ctx, cancel := context.WithTimeout(t.life, meterEvery)
		defer cancel()
		receipt, err = t.origin.ClaimViewing(ctx, claim)
	}
	if err != nil {
		slog.Debug("can't send the viewing time", "error", err)
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.claimant.meter.Settle(receipt) // If this is not saved, the origin gives the same receipt again.
	return nil
}
