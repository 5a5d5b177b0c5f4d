package originapi

import (
	"fmt"
	"time"
)

// The states that a look-up gives for a live title outside its licence.
const (
	NotYetLicensed   State = "not yet licensed"
	NoLongerLicensed State = "no longer licensed"
)

// Licence changes the times from and until which a title may be watched. A nil one stays as it is, so that
// no republish lifts a limit by an oversight. The zero time is no limit.
type Licence struct {
	From  *time.Time `json:"from,omitempty"`
	Until *time.Time `json:"until,omitempty"`
}

// ApplyTo changes an entry. It fails if the dates that the entry is given leave no time in which to watch it.
func (l Licence) ApplyTo(entry *Title) error {
	if l.From != nil {
		entry.From = *l.From
	}
	if l.Until != nil {
		entry.Until = *l.Until
	}
	if l != (Licence{}) && !entry.Until.IsZero() && !entry.From.Before(entry.Until) {
		return fmt.Errorf("the licence ends before it begins: from %s until %s", entry.From.Format(time.RFC3339), entry.Until.Format(time.RFC3339))
	}
	return nil
}

// IsUnderEmbargoAt reports a title whose first day is yet to come, whatever its State. Its name may be a secret.
func (t Title) IsUnderEmbargoAt(now time.Time) bool { return now.Before(t.From) }

// StateAt is the entry's State, or what its licence makes of that.
func (t Title) StateAt(now time.Time) State {
	switch {
	case t.State != Live:
	case !t.Until.IsZero() && !now.Before(t.Until):
		return NoLongerLicensed
	case now.Before(t.From):
		return NotYetLicensed
	}
	return t.State
}
