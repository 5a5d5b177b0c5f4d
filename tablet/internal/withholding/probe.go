package withholding

import (
	"time"

	"velmora.example/roadside.git/internal/model/withheld"
)

// These are for the tests of a whole tablet, which must see or move what the product never does.

// SetLastLevel says when the list was last found to be level with a server's.
func (k *Syncer) SetLastLevel(at time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.named = at
}

// SetLastVouched says when the origin last named a version, and forgets that it has been asked.
func (k *Syncer) SetLastVouched(at time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.vouched, k.origin.asked = at, time.Time{}
}

// HearSiteAgain takes another welcome from the access point in range, and asks it for the list.
func (k *Syncer) HearSiteAgain(theirs withheld.Version, isCutOff bool) {
	k.Welcomed(k.site.Load(), theirs, isCutOff)
	k.askSite(k.site.Load())
}

// IsOriginDue reports that the origin has not been asked unbidden for AskOriginAfter.
func (k *Syncer) IsOriginDue() bool { return k.isDue(k.origin, AskOriginAfter) }

// HasMetStranger reports that another cluster's list was fetched in vain.
func (k *Syncer) HasMetStranger() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.stranger != 0
}
