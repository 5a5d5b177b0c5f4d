package member

import "time"

// absenceWait is how long a starting node waits for all its peers before TrustDisk stands in for them.
const absenceWait = 2 * time.Second

// takeTrust decides, once in a process, whether TrustDisk holds. The operator's word is about the disk at one
// moment, and a flag may stay in a unit for years. So it holds only if the start before this one went without it.
func (m *Member) takeTrust() error {
	if m.trustTaken {
		return nil
	}
	spent := m.saved().TrustSpent
	if spent != m.TrustDisk {
		err := m.save(func(s *state) { s.TrustSpent = m.TrustDisk })
		if err != nil {
			return err
		}
	}
	m.trustTaken = true
	switch {
	case m.TrustDisk && spent:
		m.Log.Warn(trustSpent)
	case m.TrustDisk:
		m.mu.Lock()
		defer m.mu.Unlock()
		m.trustedFrom = time.Now().Add(absenceWait)
	}
	m.trustIgnored = m.TrustDisk && spent
	return nil
}

const trustSpent = "--trust-disk is ignored, since the last start had it too; to give it anew, start this node once without it"

func (m *Member) endTrust() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.trustedFrom = time.Time{}
}
