package origin

import (
	"context"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// readsPacks is the first protocol number whose nodes read packs.
const readsPacks = 2

// buryEvery, times a node's number, lets the first node that is up do most of the work.
const buryEvery = 2 * time.Second

// buryPurged keeps purged titles from filling etcd, until ctx ends.
func (s *service) buryPurged(ctx context.Context) {
	for pause.For(ctx, time.Duration(s.config.Number)*buryEvery) {
		_ = s.catalogue.ForgetOldPurges(ctx, catalogue.KeptPurges) // The next round tries again.
		for due := s.catalogue.BurialDue(); due; {
			more, err := s.catalogue.Bury(ctx)
			if err != nil && ctx.Err() == nil {
				s.config.Log.Warn("can't forget purged titles yet", "error", err)
			}
			due = more && err == nil
		}
	}
}

// allSpeak reports whether every node answers with at least a protocol number.
func (s *service) allSpeak(ctx context.Context, least int) bool {
	return !slices.ContainsFunc(s.Nodes(ctx), func(node originapi.Node) bool { return node.Protocol < least })
}
