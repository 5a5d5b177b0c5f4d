package origin

import (
	"fmt"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// datesAtRisk tells an operator which dates a snapshot brings back. Only devices know of later changes, so
// it names each title that was under embargo at the snapshot's last change.
func datesAtRisk(records []originapi.Record, written, now time.Time) ([]string, error) {
	entries, err := catalogue.TitlesIn(records)
	if err != nil {
		return nil, err
	}
	titles, _ := entries.Titles()
	since := lastChange(records, titles, written)
	if since.IsZero() { // It has never had a title, so it brings back no date.
		return nil, nil
	}
	lines := []string{fmt.Sprintf("every change of dates, withdrawal and purge since %s comes back from the access points, and no view begins until most have been heard. If they are not to come, repeat those changes before roadside reopen", since.UTC().Format(time.RFC3339))}
	for _, entry := range titles {
		if entry.StateAt(since) != originapi.NotYetLicensed {
			continue
		}
		opens := "will be open at once, since its embargo ended at"
		if entry.IsUnderEmbargoAt(now) {
			opens = "opens at"
		}
		lines = append(lines, fmt.Sprintf("%q %s %s", entry.Name, opens, entry.From.UTC().Format(time.RFC3339)))
	}
	return lines, nil
}

// lastChange gives a time before which a snapshot has every change. That of its file is only a bound, since it is
// written at the end of a backup, and may have been copied.
func lastChange(records []originapi.Record, titles []originapi.Title, written time.Time) time.Time {
	last := catalogue.LastActionIn(records)
	if last.IsZero() && len(titles) > 0 {
		last = slices.MaxFunc(titles, func(a, b originapi.Title) int { return a.Published.Compare(b.Published) }).Published
	}
	if last.After(written) {
		return written
	}
	return last
}
