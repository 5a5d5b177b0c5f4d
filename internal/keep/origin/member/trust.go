package member

import (
	"time"

	"velmora.example/roadside.git/internal/keep/origin/member/admit"
)

// takeTrust decides, once in a process, whether TrustDisk holds.
func (own *selfRecord) takeTrust() error {
	if own.trustTaken {
		return nil
	}
	s := own.saved()
	if s.TrustSpent && !own.trustDisk {
		err := own.save(func(s *state) { s.UsedTrust = admit.UsedTrust{} })
		if err != nil {
			return err
		}
	}
	own.trustTaken = true
	own.trustIgnored = own.trustDisk && !s.Allows(own.trustWord)
	switch {
	case own.trustIgnored:
		own.log.Warn(admit.TrustIgnored)
	case own.trustDisk:
		own.mu.Lock()
		defer own.mu.Unlock()
		own.trustedFrom = time.Now().Add(admit.AbsenceWait)
	}
	return nil
}

func (own *selfRecord) endTrust() {
	own.mu.Lock()
	defer own.mu.Unlock()
	own.trustedFrom = time.Time{}
}
