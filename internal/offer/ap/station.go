package ap

import (
	"slices"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/base/pause"
	"velmora.example/roadside.git/internal/model/duty"
	"velmora.example/roadside.git/internal/model/flow"
	"velmora.example/roadside.git/internal/model/placement"
)

// station is the daemon as its agent sees it.
type station struct {
	*core
	tracks    *tracks
	service   *service
	health    *diskHealth
	following *following
	busy      func() bool
}

func (s station) State() (duty.Report, flow.Load, fleetapi.Service) {
	s.listVerified()
	s.mu.Lock()
	defer s.mu.Unlock()
	load := s.scheduler.Load(s.now())
	report := s.holder.Report(int64(load.BackhaulRate * max(1-load.Backhaul, float32(s.scheduler.Floor()))))
	report.Rate = int64(load.BackhaulRate)
	report.DiskFails = s.health.diskFault() != nil || s.health.refused != nil
	return report, load, s.service.serviceAt(s.now())
}

// listVerified does the long part of a report without the lock.
func (s station) listVerified() {
	s.mu.Lock()
	list := s.holder.Verified()
	s.mu.Unlock()
	list()
}

func (s station) lackedShares(order *duty.Order) [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holder.Lacks(order)
}

func (s station) Lacks(order *duty.Order) (digests []placement.Digest) {
	for _, share := range s.lackedShares(order) {
		digest, err := placement.TableOf(share)
		if err == nil && !slices.Contains(digests, digest) { // The holder refuses an order with such a share.
			digests = append(digests, digest)
		}
	}
	return digests
}

// Order reads the tables without the lock, since that takes seconds with a large catalogue and a small processor.
func (s station) Order(order *duty.Order, tables ...*placement.TableFile) error {
	var lists []*placement.List
	reading := pause.Background{Needed: s.busy}
	for _, table := range tables {
		more, err := table.ListsYielding(reading.Yield, s.lackedShares(order)...)
		if err != nil {
			return err
		}
		lists = append(lists, more...)
	}
	defer s.saverDue.raise()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holder.Order(order, lists...)
}

func (s station) Tables() []placement.Digest {
	s.mu.Lock()
	defer s.mu.Unlock()
	digests := s.holder.Tables()
	if locator := s.tracks.locator.Load(); locator != nil { // The old map of holders serves until a new one has come.
		digests = append(digests, locator.Digest())
	}
	return digests
}
