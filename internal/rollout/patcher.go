package rollout

import (
	"velmora.example/roadside.git/internal/base/memo"
	"velmora.example/roadside.git/internal/model/placement"
)

// A Patcher tells access points a snapshot by how it differs from what they have. It compares each
// pair of track tables once, for the whole fleet. It is safe for concurrent use.
type Patcher struct {
	tables memo.Map[tablePair, []byte]
	gains  memo.Map[tablePair, *placement.Gains]
}

// tablePair has a zero from for nothing.
type tablePair struct{ from, to placement.Digest }

// Table gives the smallest patch for a table on any of the bases, of which the zero one stands for nothing.
// It gives nil if the snapshot lacks the table, or all of those.
func (p *Patcher) Table(s *Snapshot, want placement.Digest, bases []placement.Digest) (smallest []byte) {
	table := s.Table(want)
	for _, digest := range bases {
		base := s.Table(digest)
		known := base != nil || digest == placement.Digest{}
		if table == nil || !known {
			continue
		}
		patch := p.tables.Get(tablePair{digest, want}, func() []byte {
			p.tables.Forget(s.isPast)
			return table.PatchFrom(base)
		})
		if smallest == nil || len(patch) < len(smallest) {
			smallest = patch
		}
	}
	return smallest
}

func (p *Patcher) gainsBetween(s *Snapshot, from, to *placement.Table) *placement.Gains {
	return p.gains.Get(tablePair{from.Digest(), to.Digest()}, func() *placement.Gains {
		p.gains.Forget(s.isPast)
		return placement.NewGains(from, to)
	})
}

func (s *Snapshot) isPast(pair tablePair) bool { return s.Table(pair.to) == nil }
