package catalogue

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
)

// The row of keySteps that has the furthest step, and the one row of restorations. Each other row of keySteps is
// named by the KeysID of its step.
const (
	keyStepName     = "step"
	restorationName = "last"
)

// restoration says where the keys were at the last restore. It is zero if there has been none.
type restoration struct {
	Era  uint32
	Step trust.Step
	// BackedUp is the step that the backup had.
	BackedUp trust.Step `cbor:",omitempty"`
	// TrustedFrom is the step before which a tablet's record is not enough to renew it. It is 0 unless a
	// backup was so old that revocations from after it may have been pruned.
	TrustedFrom trust.Step
	// UnvouchedBefore is the same for every role, until an operator vouches. It is 0 unless a key has been retired since the
	// backup, and the keys' files lack the revocations that it signed. No device can hand those back.
	UnvouchedBefore trust.Step `cbor:",omitempty"`
}

// restoration works the row out, if RecordKeyStep has yet to write this era's. It needs the lock.
func (c *Credentials) restoration(authority *trust.Authority) restoration {
	last, era := c.restorations.rows[restorationName].value, c.mirror.now().Era
	furthest := c.keySteps.rows[keyStepName].value
	switch {
	case era == trust.FirstEra:
		return last
	case era != last.Era:
		last.Era, last.BackedUp = era, furthest
	case authority.Bundle.Step() <= furthest+1: // Keys that leap further show that it was first started with old ones.
		return last
	}
	last.Step = max(authority.Bundle.Step(), furthest)
	if last.BackedUp.Outlived(last.Step) {
		last.TrustedFrom = max(last.TrustedFrom, last.BackedUp+2) // A node may have been a step ahead of the backup.
	}
	carried := authority.Carried()
	if last.BackedUp.OldestAccepted() < last.Step.OldestAccepted() && (carried == nil || carried.Version.Era >= era) {
		last.UnvouchedBefore = last.Step
	}
	return last
}

// AwaitsVouching reports a restored origin that renews no certificate of a retired authority, since it may have lost its revocation.
func (c *Credentials) AwaitsVouching(authority *trust.Authority) bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.restoration(authority).UnvouchedBefore > 0
}

// Vouch is a command's one step. It takes an operator's word that the revocations since the backup have been repeated.
func (c *Credentials) Vouch(ctx context.Context, authority *trust.Authority) (answer originapi.Vouched, err error) {
	err = CommandOf(ctx).checkGivenIn(c.mirror.Era())
	if err != nil {
		return answer, err
	}
	err = c.mirror.Update(ctx, func() error {
		c.mirror.mu.RLock()
		restored, unchanged := c.restoration(authority), c.restorations.unchanged(restorationName)
		c.mirror.mu.RUnlock()
		answer.WasAwaited, restored.UnvouchedBefore = restored.UnvouchedBefore > 0, 0
		return c.mirror.writeStep(ctx, Step{Last: true, Answer: answer}, []clientv3.Cmp{unchanged},
			c.restorations.put(restorationName, restored), c.log.logged(ctx, "vouch", "for the credentials on record"))
	})
	if err != nil {
		return answer, err
	}
	return answer, c.mirror.Sync(ctx)
}

// CheckKeys fails unless a node's keys are on the one line of steps that the cluster has served with, and at most one
// step behind, as a node is that waits for its turn.
func (c *Credentials) CheckKeys(keys *trust.Bundle) error {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	return c.checkKeys(keys)
}

// KnowsKeys reports whether any keys are on record for CheckKeys to go by.
func (c *Credentials) KnowsKeys() bool {
	c.mirror.mu.RLock()
	defer c.mirror.mu.RUnlock()
	for id := range c.keySteps.rows {
		if id != keyStepName {
			return true
		}
	}
	return false
}

// checkKeys needs the lock.
func (c *Credentials) checkKeys(keys *trust.Bundle) error {
	own, furthest := keys.Step(), c.keySteps.rows[keyStepName].value
	if own+1 < furthest {
		return fmt.Errorf("this node's keys are %v, but the cluster's are %v: give it the latest %s", own, furthest, trust.AuthorityFile)
	}
	for id, step := range c.keySteps.rows {
		if id != keyStepName && step.value <= own && id != keys.KeysIDAt(step.value) {
			return fmt.Errorf("this node's keys are another cluster's, or from a rotation that was begun again: give it this cluster's latest %s", trust.AuthorityFile)
		}
	}
	return nil
}

// RecordKeyStep notes the authority's keys, and logs a step that is new. In a new era it also notes the restoration.
func (c *Credentials) RecordKeyStep(ctx context.Context, authority *trust.Authority) error {
	step := authority.Bundle.Step()
	return c.mirror.Update(ctx, func() error {
		c.mirror.mu.RLock()
		known, noted := c.keySteps.rows[keyStepName].value, c.restorations.rows[restorationName].value
		restored := c.restoration(authority)
		unchanged := []clientv3.Cmp{c.keySteps.unchanged(keyStepName), c.restorations.unchanged(restorationName)}
		var ops []clientv3.Op
		for served := max(step-1, 0); served <= step; served++ {
			id := authority.Bundle.KeysIDAt(served)
			if _, noted := c.keySteps.rows[id]; !noted {
				ops = append(ops, c.keySteps.put(id, served))
			}
		}
		err := c.checkKeys(authority.Bundle)
		c.mirror.mu.RUnlock()
		if err != nil {
			return err
		}
		if restored != noted {
			ops = append(ops, c.restorations.put(restorationName, restored))
		}
		if step > known {
			ops = append(ops, c.keySteps.put(keyStepName, step), c.log.logged(ctx, "keys", step.String()))
		}
		if len(ops) == 0 {
			return nil
		}
		return c.mirror.write(ctx, unchanged, ops...)
	})
}
