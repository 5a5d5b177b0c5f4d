package meter

import (
	"slices"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/viewing"
	"velmora.example/roadside.git/tablet/internal/spool"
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
func (c *Viewing) keepClaiming(way Uplink, isIdle func() bool) {
	defer func() { _ = c.Save() }() // The spool has all the time already.
	var due, notBefore time.Time
	for pause.For(c.tasks.Life, pause.Chore(claimStep)) {
		c.CountPlayingOn()
		idle := isIdle()
		c.mu.Lock()
		ended := len(c.meter.Open) > 0 && idle
		c.mu.Unlock()
		_ = c.Save() // The next step tries again.
		if !ended && time.Now().Before(due) || time.Now().Before(notBefore) {
			continue
		}
		sent, err := c.SendClaims(way)
		if !sent {
			continue
		}
		notBefore, due = time.Now().Add(claimRetry), time.Now().Add(claimEvery)
		if err != nil {
			due = notBefore
		}
	}
}

// SendClaims sends what each meter has, and reports whether any had anything.
func (c *Viewing) SendClaims(way Uplink) (sent bool, err error) {
	by := claimSender{way, c.spool, &c.mu, true}
	sent, err = by.claimEarlier(c.earlier, c.Save) // This run's file must have the passages first.
	if err != nil {
		return sent, err
	}
	c.mu.Lock()
	settled := c.meter.IsSettled()
	c.mu.Unlock()
	if settled {
		return sent, nil
	}
	err = by.claim(&c.meter)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changed = true
	return true, err
}

// An Uplink takes claims to the origin. mayDial lets them go over cellular, if no access point takes them.
type Uplink interface {
	CanClaim(mayDial bool) bool
	SendClaim(claim *viewing.Claim, mayDial bool) (viewing.Receipt, error)
}

// A claimSender takes meters' claims to the origin, and its receipts back to them.
type claimSender struct {
	way   Uplink
	spool *spool.Store
	// mu guards the meters.
	mu      *sync.Mutex
	mayDial bool
}

// claimEarlier claims for the meters of earlier runs, by their files, and reports whether any had anything.
// It deletes those that are settled, each once mayDelete has given nil.
func (c claimSender) claimEarlier(meters map[string]*viewing.Meter, mayDelete func() error) (sent bool, err error) {
	for name, meter := range meters {
		sent = sent || !meter.IsSettled()
		err = c.claim(meter)
		if err != nil {
			return sent, err
		}
		if meter.IsSettled() && mayDelete() == nil && c.spool.RemoveTwins(name) == nil {
			delete(meters, name)
			c.sayEnded(meter)
		}
	}
	return sent, nil
}

// claim need not save the statements that it makes. If a restart ends a statement at another reading, the origin takes the overlap once.
func (c claimSender) claim(meter *viewing.Meter) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, part := range meter.Unsettled() {
		err := c.claimPart(meter, part)
		if err != nil {
			return err
		}
	}
	return nil
}

// claimPart goes on for as long as a receipt makes room for what did not fit. It gives up the lock meanwhile.
func (c claimSender) claimPart(meter, part *viewing.Meter) error {
	for {
		part.CloseAll()
		claim, isAll := part.Clone().Claim, len(part.Open) == 0
		if !meter.Doubted {
			claim.Clock = time.Now().Unix()
		}
		c.mu.Unlock()
		receipt, err := c.way.SendClaim(&claim, c.mayDial)
		c.mu.Lock()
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
func (c claimSender) sayEnded(meter *viewing.Meter) {
	for _, part := range meter.Parts() {
		if part.HasClosed() {
			_, _ = c.way.SendClaim(&part.Claim, c.mayDial) // Otherwise the origin only remembers it for longer.
		}
	}
}
