package fleetload

import (
	"math/rand/v2"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/placement"
	"velmora.example/roadside.git/internal/offer/agent"
)

// station stands in for an access point whose disk fills and syncs in no time.
type station struct {
	crowd  *Crowd
	index  int32
	origin *originapi.Client
	agent  *agent.Agent

	mu     sync.Mutex
	report duty.Report
	tables map[placement.Digest]bool
	// ways are what its tablets keep from one guide to the next, as told under waysNumber.
	ways       [][]int32
	waysNumber placement.Number
	// unrenewed counts the tablets that have had no guide since the placement changed.
	unrenewed int64
}

func (s *station) State() (duty.Report, flow.Load, fleetapi.Service) {
	s.mu.Lock()
	defer s.mu.Unlock()
	load := flow.Load{Crowd: 10 * rand.Float32(), Radio: rand.Float32(), Backhaul: rand.Float32(), BackhaulRate: float32(s.report.Idle)}
	return s.report, load, fleetapi.Service{Tablets: load.Crowd, Asked: 100, Late: 10 * rand.Float32(), Radio: load.Radio, Backhaul: load.Backhaul}
}

func (s *station) Lacks(order *duty.Order) (digests []placement.Digest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, part := range []duty.Part{order.Active, order.Pending, order.Ahead} {
		if digest, err := placement.TableOf(part.Share); err == nil && !s.tables[digest] {
			digests = append(digests, digest)
		}
	}
	return digests
}

// Tables names none, since Lacks never asks for one twice.
func (*station) Tables() []placement.Digest { return nil }

func (s *station) Order(order *duty.Order, tables ...*placement.TableFile) error {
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
		r.Serving, s.unrenewed = order.Record.Number, s.crowd.tablets.each.Load()
		s.crowd.switched(r.Serving, time.Now())
	}
	r.Seq, r.Active, r.Pending, r.Ahead = order.Seq, order.Active.Digest, order.Pending.Digest, order.Ahead.Digest
	s.agent.Changed()
	return nil
}
