package origin

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// buryEvery, times a node's number, lets the first node that is up do most of the work.
const buryEvery = 2 * time.Second

// buryPurged keeps purged titles from filling etcd, until ctx ends.
func (m *remover) buryPurged(ctx context.Context) {
	for pause.For(ctx, time.Duration(m.config.Number)*buryEvery) {
		_ = m.catalogue.ForgetOldPurges(ctx, catalogue.KeptPurges) // The next round tries again.
		for due := m.catalogue.BurialDue(); due; {
			more, err := m.catalogue.Bury(ctx)
			if err != nil && ctx.Err() == nil {
				m.config.Log.Warn("can't forget purged titles yet", "error", err)
			}
			due = more && err == nil
		}
	}
}
