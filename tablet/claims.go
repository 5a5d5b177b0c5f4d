package tablet

import (
	"context"
	"log/slog"
	"time"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/viewing"
)

const (
	// claimStep is how soon a claim follows the end of a view, or a start.
	claimStep = 10 * time.Second
	// claimEvery is the time between claims while a film plays, or a receipt is awaited. A city's viewers
	// then send 200 a second. One more follows the end of a view.
	claimEvery = 5 * time.Minute
	// claimRetry follows a claim that did not arrive.
	claimRetry = 30 * time.Second
)

// keepClaiming sends the meters' claims, until the tablet stops.
func (c *claimant) keepClaiming() {
	t := c.tablet
	defer func() { _ = c.saveMeter() }() // The spool has all the time already.
	var due, notBefore time.Time
	for pause.For(t.life, pause.Chore(claimStep)) {
		t.mu.Lock()
		ended := len(c.meter.Open) > 0 && len(t.streams) == 0
		t.mu.Unlock()
		_ = c.saveMeter() // The next step tries again.
		if !ended && time.Now().Before(due) || time.Now().Before(notBefore) {
			continue
		}
		sent, err := c.sendClaims()
		if !sent {
			continue
		}
		notBefore, due = time.Now().Add(claimRetry), time.Now().Add(claimEvery)
		if err != nil {
			due = notBefore
		}
	}
}

// sendClaims sends what each meter has, and reports whether any had anything.
func (c *claimant) sendClaims() (sent bool, err error) {
	for name, meter := range c.earlier {
		sent = sent || !meter.IsSettled()
		err = c.claim(meter)
		if err != nil {
			return sent, err
		}
		if meter.IsSettled() {
			c.retire(name)
		}
	}
	c.tablet.mu.Lock()
	settled := c.meter.IsSettled()
	c.tablet.mu.Unlock()
	return sent || !settled, c.claim(&c.meter)
}

// claim needs no save first. If a restart ends a statement at another reading, the origin takes the overlap once.
func (c *claimant) claim(meter *viewing.Meter) error {
	t := c.tablet
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, part := range meter.Unsettled() {
		part.Close()
		claim := part.Clone().Claim
		if !meter.Doubted {
			claim.Clock = time.Now().Unix()
		}
		t.mu.Unlock()
		receipt, err := c.sendClaim(&claim)
		t.mu.Lock()
		if err != nil {
			return err
		}
		part.Settle(receipt) // If this is not saved, the origin gives the same receipt again.
		c.changed = c.changed || meter == &c.meter
	}
	return nil
}

// noteOriginsClock takes the time of a look-up that has just been answered.
func (c *claimant) noteOriginsClock(at int64) {
	c.tablet.mu.Lock()
	defer c.tablet.mu.Unlock()
	c.originsClock, c.heardClock = time.Unix(at, 0), time.Now()
}

// isClockConfirmed goes on by the monotonic clock, so it also notices the tablet's being set since.
func (c *claimant) isClockConfirmed() bool {
	return !c.heardClock.IsZero() && viewing.ClocksAgree(time.Now(), c.originsClock.Add(time.Since(c.heardClock)))
}

// retire deletes an earlier run's meter that is settled, and lets the origin forget it.
func (c *claimant) retire(name string) {
	meter := c.earlier[name]
	if c.saveMeter() != nil || c.removeMeter(name) != nil { // This run's file must have the passages first.
		return
	}
	delete(c.earlier, name)
	for _, part := range meter.Parts() {
		if part.HasClosed() {
			_, _ = c.sendClaim(&part.Claim) // Otherwise the origin only remembers it for longer.
		}
	}
}

// sendClaim tries the access point in range, and then cellular. It lets go of nothing on an access point's own word.
func (c *claimant) sendClaim(claim *viewing.Claim) (viewing.Receipt, error) {
	t := c.tablet
	t.mu.Lock()
	r, cellular := t.radio, t.hasCellular()
	t.mu.Unlock()
	receipt, err := viewing.Receipt{}, errNoAccessPoint
	if r != nil {
		ctx, cancel := context.WithTimeout(r.ctx, answerWithin)
		defer cancel()
		receipt, err = r.client.ClaimViewing(ctx, claim)
	}
	if err == nil && len(claim.Statements) > 0 && receipt.Saved >= claim.Statements[0].Number {
		_, err = t.cfg.Bundle.Verify(trust.DomainViewing, trust.Signed{Payload: receipt.Message(claim.Meter), Signature: receipt.Signature})
	}
	if err != nil && cellular {
		ctx, cancel := context.WithTimeout(t.life, claimStep)
		defer cancel()
		receipt, err = t.origin.ClaimViewing(ctx, claim)
	}
	if err != nil {
		slog.Debug("can't send the viewing time", "error", err)
		return viewing.Receipt{}, err
	}
	return receipt, nil
}
