package member

import (
	"slices"
	"time"
)

// absenceWait is how long a starting node waits for all its peers before TrustDisk stands in for them.
const absenceWait = 2 * time.Second

// takeTrust decides, once in a process, whether TrustDisk holds. The operator's word is about the disk at one moment,
// and a flag may stay in a unit for years. So it is spent once the node has had a majority with it, until a start
// goes without it. A TrustWord that has not been spent shows that it is given anew.
func (m *Member) takeTrust() error {
	if m.trustTaken {
		return nil
	}
	s := m.saved()
	if s.TrustSpent && !m.TrustDisk {
		err := m.save(func(s *state) { s.TrustSpent, s.TrustWords = false, nil })
		if err != nil {
			return err
		}
	}
	m.trustTaken = true
	renewed := m.TrustWord != "" && !slices.Contains(s.TrustWords, m.TrustWord)
	m.trustIgnored = m.TrustDisk && s.TrustSpent && !renewed
	switch {
	case m.trustIgnored:
		m.Log.Warn(trustSpent)
	case m.TrustDisk:
		m.mu.Lock()
		defer m.mu.Unlock()
		m.trustedFrom = time.Now().Add(absenceWait)
	}
	return nil
}

const trustSpent = "--trust-disk is ignored, since an earlier start has used it; to give it anew, add the date and time, as in --trust-disk=2027-01-08T12:30"

// spendTrust is for a node that has a majority.
func (m *Member) spendTrust(s *state) {
	s.TrustSpent = m.TrustDisk
	if m.TrustWord != "" && !slices.Contains(s.TrustWords, m.TrustWord) {
		s.TrustWords = append(slices.Clip(s.TrustWords), m.TrustWord)
	}
}

func (m *Member) endTrust() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.trustedFrom = time.Time{}
}
