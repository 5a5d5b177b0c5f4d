package origin

import (
	"fmt"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/keep/origin/catalogue"
)

// datesAtRisk tells an operator which dates a snapshot brings back. Nothing that is left knows of later changes, so
// it names each title that was under embargo when the snapshot was written.
func datesAtRisk(records []originapi.Record, written, now time.Time) ([]string, error) {
	entries, err := catalogue.TitlesIn(records)
	if err != nil {
		return nil, err
	}
	lines := []string{fmt.Sprintf("every change of dates, withdrawal and purge since %s is undone: repeat those before devices reach this origin", written.UTC().Format(time.RFC3339))}
	titles, _ := entries.Titles()
	for _, entry := range titles {
		if entry.StateAt(written) != originapi.NotYetLicensed {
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
