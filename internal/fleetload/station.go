package fleetload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/agent"
	"velmora.example/roadside.git/internal/flow"
	"velmora.example/roadside.git/internal/holder"
	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/placement"
)

// station stands in for an access point whose disk fills and syncs in no time.
type station struct {
	crowd  *Crowd
	origin *originapi.Client
	agent  *agent.Agent

	mu     sync.Mutex
	report holder.Report
	tables map[placement.Digest]bool
}

func (s *station) State() (holder.Report, flow.Load, float32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	load := flow.Load{Crowd: 10 * rand.Float32(), Radio: rand.Float32(), Backhaul: rand.Float32(), Slowness: 1, BackhaulRate: float32(s.report.Idle)}
	return s.report, load, rand.Float32() / 10
}

func (s *station) Lacks(order *holder.Order) (digests []placement.Digest) {
	s.mu.Lock()
	lacking := map[placement.Digest]bool{}
	for _, part := range []holder.Part{order.Active, order.Pending, order.Ahead} {
		if digest, err := placement.TableOf(part.Share); err == nil && !s.tables[digest] && !lacking[digest] {
			lacking[digest], digests = true, append(digests, digest)
		}
	}
	s.mu.Unlock()
	// Each agent downloads its own tables, but one process has no memory for all of them at once.
	_ = s.crowd.downloads.WaitN(context.Background(), len(digests)) // It fails only beyond the burst.
	return digests
}

func (s *station) Order(order *holder.Order, tables ...*placement.Table) error {
	if len(tables) > 0 {
		s.origin.Close() // One process has no descriptors for two connections an agent.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, table := range tables {
		s.tables[table.Digest()] = true
	}
	r := &s.report
	if order.Seq.Less(r.Seq) {
		return nil
	}
	if r.Serving.Less(order.Record.Number) {
		r.Serving = order.Record.Number
		s.crowd.switched(r.Serving, time.Now())
	}
	r.Seq, r.Active, r.Pending, r.Ahead = order.Seq, order.Active.Digest, order.Pending.Digest, order.Ahead.Digest
	s.agent.Changed()
	return nil
}
