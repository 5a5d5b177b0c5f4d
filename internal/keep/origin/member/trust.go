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
func (own *selfRecord) takeTrust() error {
	if own.trustTaken {
		return nil
	}
	s := own.saved()
	if s.TrustSpent && !own.trustDisk {
		err := own.save(func(s *state) { s.TrustSpent, s.TrustWords = false, nil })
		if err != nil {
			return err
		}
	}
	own.trustTaken = true
	renewed := own.trustWord != "" && !slices.Contains(s.TrustWords, own.trustWord)
	own.trustIgnored = own.trustDisk && s.TrustSpent && !renewed
	switch {
	case own.trustIgnored:
		own.log.Warn(trustSpent)
	case own.trustDisk:
		own.mu.Lock()
		defer own.mu.Unlock()
		own.trustedFrom = time.Now().Add(absenceWait)
	}
	return nil
}

const trustSpent = "--trust-disk is ignored, since an earlier start has used it; to give it anew, add the date and time, as in --trust-disk=2027-01-08T12:30"

// spendTrust is for a node that has a majority.
func (own *selfRecord) spendTrust(s *state) {
	s.TrustSpent = own.trustDisk
	if own.trustWord != "" && !slices.Contains(s.TrustWords, own.trustWord) {
		s.TrustWords = append(slices.Clip(s.TrustWords), own.trustWord)
	}
}

func (own *selfRecord) endTrust() {
	own.mu.Lock()
	defer own.mu.Unlock()
	own.trustedFrom = time.Time{}
}
