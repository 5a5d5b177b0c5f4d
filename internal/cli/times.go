package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// parseEventTime reads a time as any command prints it. It refuses a local one that a change of the clocks skips or repeats,
// unless the zone's abbreviation after it says which is meant.
func parseEventTime(text string, zone *time.Location) (time.Time, error) {
	if text == "now" {
		return time.Now(), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err == nil {
		return at, nil
	}
	written, abbreviation, err := parseWallTime(text)
	if err != nil || abbreviation == "UTC" {
		return written, err
	}
	at = time.Date(written.Year(), written.Month(), written.Day(), written.Hour(), written.Minute(), written.Second(), 0, zone)
	var readings []time.Time
	for _, t := range []time.Time{at.Add(-time.Hour), at, at.Add(time.Hour)} {
		if t.Format(time.DateTime) == written.Format(time.DateTime) && (abbreviation == "" || abbreviation == t.Format("MST")) {
			readings = append(readings, t)
		}
	}
	switch {
	case len(readings) == 1:
		return readings[0], nil
	case abbreviation != "":
		return at, fmt.Errorf("%s is not the time that %s then has: give that zone, or an offset as in %s", abbreviation, zone, at.Format(time.RFC3339))
	}
	return at, fmt.Errorf("the clocks change then: give the offset too, as in %s", at.Format(time.RFC3339))
}

// parseWallTime gives a date and a time of day as if in UTC, and any word after them.
func parseWallTime(text string) (written time.Time, abbreviation string, err error) {
	if date := len(time.DateOnly); len(text) > date && text[date] == 'T' {
		text = text[:date] + " " + text[date+1:]
	}
	words := strings.Fields(text)
	if len(words) == 3 {
		words, abbreviation = words[:2], words[2]
	}
	for _, layout := range []string{eventTime, time.DateTime} {
		written, err = time.Parse(layout, strings.Join(words, " "))
		if err == nil {
			return written, abbreviation, nil
		}
	}
	return written, "", errors.New(`give now, a local time such as "2027-05-01 19:00", or 2027-05-01T19:00:00+01:00`)
}
