package publish

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/base/table"
	"velmora.example/roadside.git/internal/media/title"
)

// A Length is what a release's list says of how long a film plays. Only that shows some films to be cut short:
// MPEG-TS that stops between two frames, or a playlist that lacks its last segments.
type Length struct {
	text string
	// readings has each thing that the text can mean. 92 and 1:32 may count minutes or seconds, and the film says which.
	readings []lengthReading
	// isGrouped is set where a mark is taken to separate thousands, though it may be decimal.
	isGrouped bool
}

// lengthReading allows for rounding either way, and for a sound that outlasts the picture.
type lengthReading struct{ seconds, slack float64 }

const leastLengthSlack, longestFilmSeconds = 2, 24 * 3600

var lengthColumn = table.Column{
	Names:    []string{"length_s", "length", "duration", "runtime", "running_time", "run_time", "minutes", "seconds"},
	Optional: true,
}

var lengthInWords = regexp.MustCompile(`^(?:pt)?(?:([\d.]+)h(?:ours?|rs?)?)?(?:([\d.]+)m(?:inutes?|ins?)?)?(?:([\d.]+)s(?:econds?|ecs?)?)?$`)

var groupedCount = regexp.MustCompile(`^([1-9]\d{0,2})[.,](\d{3})(?:[.,](\d{3}))?(\D*)$`)

func readLength(row *table.Row, column int, ignored []string) Length {
	if !row.Given(column) || isAmong(ignored, row.Heading(column)) {
		return Length{}
	}
	text := row.Text(column)
	length := Length{text: text, readings: readingsOf(text, row.SecondsInUnit(column))}
	// Of the two ways to read 1,320, only the longer can't pass a film that is cut short.
	if groupedCount.MatchString(text) {
		whole := readingsOf(groupedCount.ReplaceAllString(text, "$1$2$3$4"), row.SecondsInUnit(column))
		if whole = slices.DeleteFunc(whole, func(r lengthReading) bool { return r.seconds > longestFilmSeconds }); len(whole) > 0 {
			length.readings, length.isGrouped = whole, true
		}
	}
	if len(length.readings) == 0 {
		row.Fail(column, "is not a length such as 1:32:10 or 92 min: mend it, or give --ignore-column '%s'", strings.Map(plainInShell, row.Heading(column)))
	}
	return length
}

// readingsOf takes the seconds in the unit that the column's heading names, or 0.
func readingsOf(text string, unit float64) []lengthReading {
	text = strings.ToLower(strings.NewReplacer(" ", "", ",", ".").Replace(text))
	if count, err := strconv.ParseFloat(text, 64); err == nil && count > 0 && !math.IsInf(count, 0) {
		if unit != 0 {
			return []lengthReading{{count * unit, unit}}
		}
		return []lengthReading{{count * 60, 60}, {count, 1}}
	}
	if strings.Contains(text, ":") {
		seconds, ok := table.ClockSeconds(text)
		switch {
		case !ok:
			return nil
		case strings.Count(text, ":") == 1:
			return []lengthReading{{seconds, 60}, {seconds / 60, 1}}
		case math.Mod(seconds, 60) == 0: // A spreadsheet turns 92:10 into 92:10:00.
			return []lengthReading{{seconds, 1}, {seconds / 60, 1}}
		}
		return []lengthReading{{seconds, 1}}
	}
	var sum lengthReading
	for i, part := range lengthInWords.FindStringSubmatch(text) {
		if count, err := strconv.ParseFloat(part, 64); i > 0 && err == nil {
			unit := [...]float64{3600, 60, 1}[i-1]
			sum = lengthReading{sum.seconds + count*unit, min(unit, 60)}
		}
	}
	if sum.seconds == 0 {
		return nil
	}
	return []lengthReading{sum}
}

// check refuses a film that is shorter or longer than is stated, if anything is.
func (l Length) check(m *title.Manifest) error {
	if l.text == "" {
		return nil
	}
	var played time.Duration
	for _, r := range m.Renditions() {
		var all time.Duration
		for _, c := range m.Tracks[r.Track].Chunks {
			all += c.Duration()
		}
		played = max(played, all)
	}
	fits := func(r lengthReading) bool {
		return math.Abs(played.Seconds()-r.seconds) < max(r.slack, leastLengthSlack)
	}
	if slices.ContainsFunc(l.readings, fits) {
		return nil
	}
	stated := strconv.Quote(l.text)
	if l.isGrouped {
		stated += ", whose mark is taken to separate thousands"
	}
	return sourceError{fmt.Errorf("it plays for %v, and the list gives its length as %s: is it cut short, or another film? "+
		"If it is right, mend that cell or empty it", played.Round(time.Second/10), stated)}
}
