package tablet

import (
	"context"
	"log/slog"
	"slices"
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
		c.countPlayingOn()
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
	t := c.tablet
	by := courier{tablet: t, mayDial: true}
	sent, err = by.claimEarlier(c.earlier, c.saveMeter) // This run's file must have the passages first.
	if err != nil {
		return sent, err
	}
	t.mu.Lock()
	settled := c.meter.IsSettled()
	t.mu.Unlock()
	if settled {
		return sent, nil
	}
	err = by.claim(&c.meter)
	t.mu.Lock()
	defer t.mu.Unlock()
	c.changed = true
	return true, err
}

// A courier takes meters' claims to the origin, and its receipts back to them. The tablet's lock guards the meters.
type courier struct {
	tablet *Tablet
	// mayDial lets claims go over cellular, if no access point takes them.
	mayDial bool
}

// hasWay reports whether a claim could be sent now.
func (c courier) hasWay() bool {
	c.tablet.mu.Lock()
	defer c.tablet.mu.Unlock()
	return c.tablet.radio != nil || c.mayDial && c.tablet.hasCellular()
}

// claimEarlier claims for the meters of earlier runs, by their files, and reports whether any had anything.
// It deletes those that are settled, each once mayDelete has given nil.
func (c courier) claimEarlier(meters map[string]*viewing.Meter, mayDelete func() error) (sent bool, err error) {
	for name, meter := range meters {
		sent = sent || !meter.IsSettled()
		err = c.claim(meter)
		if err != nil {
			return sent, err
		}
		if meter.IsSettled() && mayDelete() == nil && c.tablet.spool.removeTwins(name) == nil {
			delete(meters, name)
			c.sayEnded(meter)
		}
	}
	return sent, nil
}

// claim need not save the statements that it makes. If a restart ends a statement at another reading, the origin takes the overlap once.
func (c courier) claim(meter *viewing.Meter) error {
	c.tablet.mu.Lock()
	defer c.tablet.mu.Unlock()
	for _, part := range meter.Unsettled() {
		err := c.claimPart(meter, part)
		if err != nil {
			return err
		}
	}
	return nil
}

// claimPart goes on for as long as a receipt makes room for what did not fit. It gives up the tablet's lock meanwhile.
func (c courier) claimPart(meter, part *viewing.Meter) error {
	for {
		part.CloseAll()
		claim, isAll := part.Clone().Claim, len(part.Open) == 0
		if !meter.Doubted {
			claim.Clock = time.Now().Unix()
		}
		c.tablet.mu.Unlock()
		receipt, err := c.sendClaim(&claim)
		c.tablet.mu.Lock()
		if err != nil {
			return err
		}
		part.Settle(receipt) // If this is not saved, the origin gives the same receipt again.
		if isAll || !slices.Contains(meter.Unsettled(), part) || receipt.Saved < claim.Statements[0].Number {
			return nil
		}
	}
}

// sayEnded lets the origin forget a meter that is settled.
func (c courier) sayEnded(meter *viewing.Meter) {
	for _, part := range meter.Parts() {
		if part.HasClosed() {
			_, _ = c.sendClaim(&part.Claim) // Otherwise the origin only remembers it for longer.
		}
	}
}

// sendClaim tries the access point in range, and then cellular. It lets go of nothing on an access point's own word.
func (c courier) sendClaim(claim *viewing.Claim) (viewing.Receipt, error) {
	t := c.tablet
	t.mu.Lock()
	r, cellular := t.radio, c.mayDial && t.hasCellular()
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
		slog.Debug("can't send a claim", "error", err)
		return viewing.Receipt{}, err
	}
	return receipt, nil
}
