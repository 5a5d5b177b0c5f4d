package table

import (
	"strconv"
	"strings"
)

// SecondsInUnit gives the length of the unit that ends a column's heading, as in at_s or "Time (ms)", or 0 if none does.
func (r *Row) SecondsInUnit(column int) float64 {
	heading := r.Heading(column)
	unit := HeadingKey(heading[strings.LastIndexAny(heading, "_([ ")+1:])
	if unit == "hhmmss" { // which is no count
		return 0
	}
	return units["s"][unit]
}

// ClockSeconds reads H:MM or H:MM:SS, with any number of hours or with AM or PM, as seconds.
func ClockSeconds(text string) (seconds float64, ok bool) {
	const halfDay = 12 * 3600
	text, morning := strings.CutSuffix(strings.ToUpper(text), "AM")
	text, afternoon := strings.CutSuffix(text, "PM")
	parts := strings.Split(strings.TrimSpace(text), ":")
	if len(parts) < 2 || len(parts) > 3 {
		return 0, false
	}
	for i, part := range parts {
		value, err := strconv.ParseFloat(part, 64)
		if err != nil || !(value >= 0) || i > 0 && value >= 60 {
			return 0, false
		}
		seconds += value * [...]float64{3600, 60, 1}[i]
	}
	if (morning || afternoon) && seconds >= halfDay {
		seconds -= halfDay
	}
	if afternoon {
		seconds += halfDay
	}
	return seconds, true
}
