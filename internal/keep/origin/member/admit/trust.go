package admit

import (
	"slices"
	"time"
)

// AbsenceWait is how long a starting node waits for all its peers before --trust-disk stands in for them.
const AbsenceWait = 2 * time.Second

// TrustIgnored is for an operator whose flag does not hold.
const TrustIgnored = "--trust-disk is ignored, since an earlier start has used it; to give it anew, add the date and time, as in --trust-disk=2027-01-08T12:30"

// UsedTrust is what a node remembers of --trust-disk. The operator's word is about the disk at one moment, and a flag may stay
// in a unit for years. So it is spent once the node has had a majority with it, until a start goes without it.
type UsedTrust struct {
	TrustSpent bool `json:"trust_spent,omitempty"`
	// TrustWords has the flag's value at each of those starts.
	TrustWords []string `json:"trust_words,omitempty"`
}

// Allows reports whether the flag holds with a value, which may be empty. One that has not been spent shows that it is given anew.
func (u UsedTrust) Allows(word string) bool {
	return !u.TrustSpent || word != "" && !slices.Contains(u.TrustWords, word)
}

// Spend is for a node that has a majority, and was started with the flag or without it.
func (u *UsedTrust) Spend(isGiven bool, word string) {
	u.TrustSpent = isGiven
	if word != "" && !slices.Contains(u.TrustWords, word) {
		u.TrustWords = append(slices.Clip(u.TrustWords), word)
	}
}
