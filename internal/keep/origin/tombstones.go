package origin

import (
	"context"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// compactEvery, times a node's number, lets the first node that is up do most of the work.
const compactEvery = 2 * time.Second

// compactPurged keeps purged titles from filling etcd, until ctx ends.
func (m *remover) compactPurged(ctx context.Context) {
	for pause.For(ctx, time.Duration(m.config.Number)*compactEvery) {
		_ = m.catalogue.Withheld.ForgetOldPurges(ctx, catalogue.KeptPurges) // The next round tries again.
		for due := m.catalogue.Library.CompactionDue(); due; {
			more, err := m.catalogue.Library.CompactPurged(ctx)
			if err != nil && ctx.Err() == nil {
				m.config.Log.Warn("can't forget purged titles yet", "error", err)
			}
			due = more && err == nil
		}
	}
}
