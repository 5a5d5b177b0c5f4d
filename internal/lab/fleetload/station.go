package fleetload

import (
	"crypto/sha256"
	"fmt"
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
	began  time.Time
	crowd  *Crowd
	index  int32
	origin *originapi.Client
	agent  *agent.Agent

	mu     sync.Mutex
	report duty.Report
	// shares has the encoded shares of its last order.
	shares map[placement.Digest][]byte
	// ways are what its tablets keep from one guide to the next, as told under waysNumber.
	ways       [][]int32
	waysNumber placement.Number
	// unrenewed counts the tablets that have had no guide since the placement changed.
	unrenewed int64
}

func (s *station) State() (duty.Report, flow.Load, fleetapi.Service) {
	s.mu.Lock()
	defer s.mu.Unlock()
	uptime := time.Since(s.began).Seconds()
	load := flow.Load{Crowd: 10 * rand.Float32(), Radio: rand.Float32(), Backhaul: rand.Float32(), BackhaulRate: float32(s.report.Idle)}
	return s.report, load, fleetapi.Service{
		Tablets: load.Crowd, Asked: 100, Late: 10 * rand.Float32(), Radio: load.Radio, Backhaul: load.Backhaul,
		Run: s.report.Incarnation, Uptime: uptime, Sent: int64(1e6 * uptime),
	}
}

func (*station) Lacks(order *duty.Order) (digests []placement.Digest) {
	for _, part := range []duty.Part{order.Active, order.Pending, order.Ahead} {
		if part.Patch != nil {
			part.Share = part.Patch.Share
		}
		if digest, err := placement.TableOf(part.Share); err == nil {
			digests = append(digests, digest)
		}
	}
	return digests
}

func (s *station) Tables() (digests []placement.Digest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, share := range s.shares {
		digest, _ := placement.TableOf(share) // It has had its digest.
		digests = append(digests, digest)
	}
	return digests
}

// sharesOf pieces an order's shares together, and checks them. It needs s.mu.
func (s *station) sharesOf(order *duty.Order) (map[placement.Digest][]byte, error) {
	shares := map[placement.Digest][]byte{}
	for _, part := range []duty.Part{order.Active, order.Pending, order.Ahead} {
		share := part.Share
		switch {
		case part.Digest == placement.Digest{}:
			continue
		case s.shares[part.Digest] != nil:
			share = s.shares[part.Digest]
		case part.Patch != nil && part.Patch.Base == placement.Digest{}:
			share = part.Patch.Share
		case part.Patch != nil:
			share, _ = placement.ApplySharePatch(part.Patch.Share, s.shares[part.Patch.Base]) // Its digest shows a failure.
		}
		if sha256.Sum256(share) != part.Digest {
			return nil, fmt.Errorf("share %s doesn't match its digest", part.Digest)
		}
		shares[part.Digest] = share
	}
	return shares, nil
}

func (s *station) Order(order *duty.Order, _ ...*placement.TableFile) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := &s.report
	if order.Seq.Less(r.Seq) {
		return nil
	}
	shares, err := s.sharesOf(order)
	if err != nil {
		return err
	}
	s.shares = shares
	if r.Serving.Less(order.Record.Number) {
		r.Serving, s.unrenewed = order.Record.Number, s.crowd.tablets.each.Load()
		s.crowd.switched(r.Serving, time.Now())
	}
	r.Seq, r.Active, r.Pending, r.Ahead = order.Seq, order.Active.Digest, order.Pending.Digest, order.Ahead.Digest
	s.agent.Changed()
	return nil
}
