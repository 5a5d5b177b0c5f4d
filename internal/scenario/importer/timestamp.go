package importer

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/base/table"
)

// The orders of a date that has its year last.
const (
	dayFirst   = "dmy"
	monthFirst = "mdy"
)

// year2001 is the least number that counts from 1970.
const year2001 = 1e9

// layouts leaves out times without seconds: a spreadsheet has rounded them.
var layouts = func() (all []string) {
	zones := []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " Z07", " Z0700 MST", " MST"}
	for _, date := range []string{"2006-1-2T", "2006-1-2 ", "2006/1/2 ", "2006.1.2 ", "2.1.2006 ", "Jan _2 2006 ", "2 Jan 2006 ", "2-Jan-2006 ", "Mon 2 Jan 2006 "} {
		for _, zone := range zones {
			all = append(all, date+"15:04:05"+zone, date+"3:04:05 PM"+zone)
		}
	}
	return append(all, "20060102T150405", "20060102T150405Z0700", "20060102 150405", "20060102 15:04:05", "2006-1-2 150405", time.ANSIC, time.UnixDate)
}()

var (
	yearLast    = regexp.MustCompile(`^(\d\d?)[/-](\d\d?)[/-](\d{4}) `)
	pointedDate = regexp.MustCompile(`^(\d\d?)\.(\d\d?)\.(\d{4})`)
	timeOfDay   = regexp.MustCompile(`^(\d\d?:\d\d.*|\d{1,6}(\.\d+)?)$`)
	onlyNumber  = regexp.MustCompile(`^[-+]?[\d.,]+([eE][-+]?\d+)?$`)
)

// clock reads the timestamps of one file, as seconds since 1970 in the local time of its first.
type clock struct {
	// date is the column that gives the day to a time that has none.
	date int
	// order is dayFirst or monthFirst, once the user or a date has shown which.
	order  string
	layout string // the last that fitted
	zones
	// headed has the zones of the headings of a time and its date.
	headed map[[2]string]zone
	small  smallNumbers
	// longestBare is the time of day with the most digits, of those that are a number beside a date.
	longestBare string
}

// given reports whether a row has a time. Databases write zeros for none.
func (c *clock) given(row *table.Row, column int) bool {
	return row.Given(column) && !strings.HasPrefix(row.Text(column), "0000-00-00")
}

// dated reports whether a time takes its day from the date's column.
func (c *clock) dated(row *table.Row, column int) bool {
	return c.hasDate(row, column) && timeOfDay.MatchString(row.Text(column))
}

func (c *clock) hasDate(row *table.Row, column int) bool {
	return row.Has(c.date) && row.Heading(c.date) != row.Heading(column)
}

// countsFromMidnight reports a number with a unit, beside a date, that is too small to count from 1970.
func (c *clock) countsFromMidnight(row *table.Row, column int) bool {
	return c.hasDate(row, column) && row.SecondsInUnit(column) != 0 && onlyNumber.MatchString(row.Text(column)) && row.Number(column) < year2001
}

// readAfterMidnight lets a day's service run on into the next.
func readAfterMidnight(row *table.Row, column int) time.Duration {
	seconds := row.Number(column) * row.SecondsInUnit(column)
	if seconds < 0 || seconds >= 2*daySeconds {
		row.Stop(column, "is not a time after its date's midnight: if it counts from another start, leave out the column of dates")
	}
	return time.Duration(math.Round(seconds*1000)) * time.Millisecond
}

func (c *clock) read(row *table.Row, column int) float64 {
	text := row.Text(column)
	const compactDigits = len("20270131170509")
	whole, _, _ := strings.Cut(text, ".")
	var afterMidnight time.Duration
	fromMidnight := c.countsFromMidnight(row, column)
	isDated := fromMidnight || c.dated(row, column)
	switch {
	case fromMidnight:
		text, afterMidnight = row.Text(c.date)+" 00:00:00", readAfterMidnight(row, column)
	case isDated:
		if onlyNumber.MatchString(text) {
			if len(text) > len(c.longestBare) {
				c.longestBare = text
			}
			text = strings.Repeat("0", len("170509")-len(whole)) + text // A spreadsheet drops the zeros before 09:00.
		}
		text = row.Text(c.date) + " " + text
	case !onlyNumber.MatchString(text):
	case len(whole) == compactDigits:
		text = text[:len("20270131")] + " " + text[len("20270131"):]
	default:
		return c.readNumber(row, column)
	}
	if c.order == monthFirst { // With points, the day is otherwise first.
		text = pointedDate.ReplaceAllString(text, "$1/$2/$3")
	}
	at, ok := c.parse(text)
	if !ok {
		at, ok = c.parse(c.rewrite(row, column, text))
	}
	if !ok {
		row.Fail(column, "is not a time such as 2027-01-31 17:05:09, with a date and seconds, nor seconds since 1970")
		return 0
	}
	if !isDated && c.hasDate(row, column) && isSpreadsheetsStart(at) {
		row.Fail(column, "has a spreadsheet's first day, which disagrees with the column of dates: save it as a time alone, such as 17:05:09")
		return 0
	}
	return c.noteParsed(at.Add(afterMidnight), c.headedZone(row, column, isDated))
}

// isSpreadsheetsStart reports a time in the years from which spreadsheets count. They give such a day to a time that has none.
func isSpreadsheetsStart(at time.Time) bool { return at.Year() >= 1899 && at.Year() <= 1904 }

// noteParsed is note for a time that the last layout has given.
func (c *clock) noteParsed(at time.Time, headed zone) float64 {
	name, offset := at.Zone()
	switch {
	case strings.Contains(c.layout, "Z07"):
	case !strings.Contains(c.layout, "MST"):
		return c.note(at.Add(-time.Duration(headed.offset)*time.Second), headed)
	case strings.HasPrefix(name, "GMT"):
		at = at.Add(-time.Duration(offset) * time.Second) // Go reads GMT+1 as the zone, but leaves the time as if in UTC.
	case name != "UTC":
		return c.note(at, zone{name: name})
	}
	return c.note(at, zone{offset: offset})
}

// rewrite drops commas, and puts the year first.
func (c *clock) rewrite(row *table.Row, column int, text string) string {
	text = strings.Join(strings.Fields(strings.ToUpper(strings.ReplaceAll(text, ", ", " "))), " ")
	parts := yearLast.FindStringSubmatch(text)
	if parts == nil {
		return text
	}
	day, _ := strconv.Atoi(parts[1]) // Both match as numbers.
	month, _ := strconv.Atoi(parts[2])
	switch {
	case c.order != "" || day == month:
	case day > 12:
		c.order = dayFirst
	case month > 12:
		c.order = monthFirst
	default:
		row.Stop(column, "is not a time that can be read alone: say whether the day or the month comes first, with --date-order dmy or mdy")
	}
	if c.order == monthFirst {
		day, month = month, day
	}
	return fmt.Sprintf("%s-%d-%d %s", parts[3], month, day, text[len(parts[0]):])
}

func (c *clock) parse(text string) (time.Time, bool) {
	if at, err := time.ParseInLocation(c.layout, text, time.UTC); err == nil && c.layout != "" {
		return at, true
	}
	if yearLast.MatchString(text) {
		return time.Time{}, false
	}
	for _, layout := range layouts {
		if at, err := time.ParseInLocation(layout, text, time.UTC); err == nil {
			c.layout = layout
			return at, true
		}
	}
	return time.Time{}, false
}

// readNumber reads seconds from any start, or a finer count since 1970, which shows by its size.
func (c *clock) readNumber(row *table.Row, column int) float64 {
	const year2100 = 4.1e9
	at := row.Number(column)
	if strings.ContainsAny(row.Text(column), "eE") && at >= year2001 && len(row.Text(column)) < len("1.799769630E+09") {
		row.Stop(column, "has been rounded by a spreadsheet: export the times in full")
	}
	if math.Abs(at) < year2001 {
		if unit := row.SecondsInUnit(column); unit != 0 {
			return at * unit
		}
		if row.Err() == nil {
			c.small.add(row, column, at)
		}
		return at
	}
	for _, perSecond := range []float64{1, 1e3, 1e6, 1e9} {
		if at >= year2001*perSecond && at < year2100*perSecond {
			return c.note(time.UnixMilli(int64(math.Round(at/perSecond*1000))), zone{})
		}
	}
	row.Fail(column, "is not a time such as 2027-01-31 17:05:09, nor seconds or milliseconds since 1970")
	return 0
}

// smallNumbers watches the times that are too small to count from 1970. They are seconds from some
// start, unless all of them have the look of something else.
type smallNumbers struct {
	first                          string
	count, clocks, dates, daySteps int
	least, most                    float64
}

func (s *smallNumbers) add(row *table.Row, column int, at float64) {
	if s.count == 0 {
		s.first = fmt.Sprintf("line %d: %s %q", row.Line(), row.Heading(column), row.Text(column))
		s.least, s.most = at, at
	}
	s.count++
	s.least, s.most = min(s.least, at), max(s.most, at)
	whole := int(at)
	if whole >= 0 && whole < 24_00_00 && whole%100 < 60 && whole/100%100 < 60 {
		s.clocks++
	}
	if _, err := time.Parse("20060102", strconv.Itoa(whole)); err == nil {
		s.dates++
	}
	const year2000, year2100 = 36_526, 73_051 // in days since 1900
	if at >= year2000 && at < year2100 {
		s.daySteps++
	}
}

// check fails if the file's times look like something else than seconds.
func (c *clock) check(file string) error {
	const (
		oneOClock = 1_00_00
		// A recording of under half a minute is no use as seconds, while one of a month is common.
		mostDays = 31
	)
	if strings.Trim(c.longestBare, "0") != "" && len(c.longestBare) <= len("1705") {
		return fmt.Errorf("%s has only times such as %s, which may be hours and minutes: write them such as 17:05:09", file, c.longestBare)
	}
	s := c.small
	nearlyAll := func(count int) bool { return count == s.count || table.Few(s.count-count, s.count) && s.count >= 100 }
	var looks string
	switch {
	case s.count == 0 || s.least == s.most && s.dates == 0:
	case nearlyAll(s.dates):
		looks = "a date without a time"
	case nearlyAll(s.daySteps) && s.most-s.least <= mostDays:
		looks = "a spreadsheet's count of days"
	case nearlyAll(s.clocks) && s.most >= oneOClock:
		looks = "hours, minutes and seconds without a date"
	}
	if looks == "" {
		return nil
	}
	return fmt.Errorf("%s %s looks like %s: write times such as 2027-01-31 17:05:09 or, if these are seconds, add (s) to the heading", file, s.first, looks)
}

// durationPart matches "2 hrs" in "2 hrs 5 min 3 sec", and "5m" in "2h5m3s".
var durationPart = regexp.MustCompile(`(?i)(\d+(?:\.\d+)?) *(days?|d|hours?|hrs?|h|ms|minutes?|mins?|m|seconds?|secs?|s)[ ,:]*`)

// readDuration reads seconds, H:MM:SS, or numbers with units.
func readDuration(row *table.Row, column int) (seconds float64) {
	text := row.Text(column)
	if onlyNumber.MatchString(text) {
		return row.Float(column, 0, mostAmount)
	}
	if seconds, ok := table.ClockSeconds(text); ok && strings.Count(text, ":") == 2 {
		return seconds
	}
	if durationPart.ReplaceAllString(text, "") != "" {
		row.Fail(column, "is not a length of time such as 75, 0:01:15 or 1m 15s")
	}
	for _, part := range durationPart.FindAllStringSubmatch(text, -1) {
		value, _ := strconv.ParseFloat(part[1], 64) // It matches as a number.
		unit := strings.ToLower(part[2])
		if unit == "ms" {
			seconds += value / 1000
		} else {
			seconds += value * map[byte]float64{'d': daySeconds, 'h': 3600, 'm': 60, 's': 1}[unit[0]]
		}
	}
	return seconds
}
