package publish

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/base/table"
)

// ParseLicence reads the times from and until which a title may be watched. Each is a time with its zone, or a
// day in UTC, all of which counts. "none" takes a limit away, and "" leaves the title's as it is.
func ParseLicence(from, until string) (l originapi.Licence, err error) {
	const day = 24 * time.Hour
	l.From, err = parseLimit(from, 0)
	if err != nil {
		return l, err
	}
	l.Until, err = parseLimit(until, day)
	if err != nil {
		return l, err
	}
	return l, l.ApplyTo(new(originapi.Title))
}

// readLicence reads a list's dates.
func readLicence(row *table.Row, from, until int) originapi.Licence {
	checkLimit(row, from)
	checkLimit(row, until)
	licence, err := ParseLicence(row.Label(from), row.Label(until))
	if err != nil {
		row.Fail(until, "can't be used: %v", err)
	}
	return licence
}

// plainRemarks are those that a heading of dates may have in brackets, since they say what is done anyway.
// Any other may change what the dates mean, as "(MM.DD.YYYY)", "(PST)" and "(exclusive)" do.
var plainRemarks = []string{"", "date", "optional", "inclusive", "utc", "gmt", "iso", "iso8601", "yyyymmdd", "ddmmyyyy", "ttmmjjjj", "dmy", "daymonthyear"}

func checkLimit(row *table.Row, column int) {
	heading, cell := row.Heading(column), row.Label(column)
	remark := heading[strings.IndexAny(heading+"(", "(["):]
	limit, err := parseLimit(cell, 0)
	_, errIfLonger := parseLimit(cell+"0", 0)
	mayGoOn := cell == "" || errIfLonger == nil
	isDate := limit != nil && !limit.IsZero()
	switch {
	case err != nil:
		row.Fail(column, "can't be used: %v", err)
	case row.EndsWithin(column) && mayGoOn:
		row.Fail(column, "may lack its end, since %s, or write the day in full, or none for no limit", cutShort)
	case isDate && !slices.Contains(plainRemarks, table.HeadingKey(remark)):
		row.Fail(column, "would be read as a whole day in UTC, with the day first if it has points, or as a time with its zone: if that is right, take %.40q out of the heading", remark)
	}
}

// dayLayouts are the ways in which spreadsheets save a day, but for those that can be read in two ways, as 01/02/2027 can.
var dayLayouts = []string{"2006-1-2", "2006/1/2", "2.1.2006", "2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006"}

func parseLimit(text string, intoDay time.Duration) (*time.Time, error) {
	switch strings.ToLower(text) {
	case "":
		return nil, nil
	case "none":
		return &time.Time{}, nil
	}
	for _, layout := range dayLayouts {
		date, err := time.Parse(layout, text)
		if err == nil {
			return writable(date.Add(intoDay)), nil
		}
	}
	at, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1)) // Databases write a space.
	if err != nil {
		return nil, fmt.Errorf("%.40q is not a day such as 2027-03-01, a time such as 2027-03-01T00:00:00+01:00, or none", text)
	}
	return writable(at.UTC()), nil
}

// writable keeps a time within the year 9999, whose last day is how rights databases say "no end".
func writable(at time.Time) *time.Time {
	last := time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
	if at.After(last) {
		return &last
	}
	return &at
}
