package agent

import (
	"sync"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/device"
)

// Settings is where an access point keeps what operators have set. Neither method may wait for the disk.
type Settings interface {
	Take(told *fleetapi.Told)
	// InForce gives the stamp of those that it works under.
	InForce() device.Stamp
}

// unusedSettings is for a station that has nothing to set.
type unusedSettings struct {
	mu    sync.Mutex
	stamp device.Stamp
}

func (s *unusedSettings) Take(told *fleetapi.Told) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stamp = told.Own.Stamp
}

func (s *unusedSettings) InForce() device.Stamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stamp
}

// CheckIn passes on a tablet's, and reports whether it could. None waits for the origin, which would take it for new.
func (a *Agent) CheckIn(contact device.Contact) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.Connected() || len(a.checkIns) >= fleetapi.MaxObserved {
		return false
	}
	contact.Tidy()
	a.checkIns = append(a.checkIns, contact)
	return true
}
