package catalogue

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"velmora.example/roadside.git/internal/trust"
)

// The one row of keySteps, and that of restorations.
const (
	keyStepName     = "step"
	restorationName = "last"
)

// restoration says where the keys were at the last restore. It is zero if there has been none.
type restoration struct {
	Era  uint32
	Step trust.Step
	// TrustedFrom is the step before which a tablet's record is not enough to renew it. It is 0 unless a
	// backup was so old that revocations from after it may have been pruned.
	TrustedFrom trust.Step
}

// restoration works the row out, if RecordKeyStep has yet to write this era's. It needs the lock.
func (c *Catalogue) restoration(authority *trust.Authority) restoration {
	last, era := c.restorations.rows[restorationName].value, c.now().Era
	if era == last.Era || era == trust.FirstEra {
		return last
	}
	backedUp := c.keySteps.rows[keyStepName].value
	last.Era, last.Step = era, max(authority.Bundle.Step(), backedUp)
	if backedUp.Outlived(last.Step) {
		last.TrustedFrom = backedUp + 2 // A node may have been a step ahead of the backup.
	}
	return last
}

// KeyStep gives the furthest step of the keys that a node has served with.
func (c *Catalogue) KeyStep() trust.Step {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.keySteps.rows[keyStepName].value
}

// RecordKeyStep raises KeyStep to the authority's, and logs that. In a new era it also notes the restoration.
func (c *Catalogue) RecordKeyStep(ctx context.Context, authority *trust.Authority) error {
	step := authority.Bundle.Step()
	return c.Update(ctx, func() error {
		c.mu.RLock()
		known, noted := c.keySteps.rows[keyStepName].value, c.restorations.rows[restorationName].value
		restored := c.restoration(authority)
		unchanged := []clientv3.Cmp{c.keySteps.unchanged(keyStepName), c.restorations.unchanged(restorationName)}
		c.mu.RUnlock()
		var ops []clientv3.Op
		if restored != noted {
			ops = append(ops, c.restorations.put(restorationName, restored))
		}
		if step > known {
			ops = append(ops, c.keySteps.put(keyStepName, step), c.logged(ctx, "keys", step.String()))
		}
		if len(ops) == 0 {
			return nil
		}
		return c.write(ctx, unchanged, ops...)
	})
}
