package importer

import (
	"strings"
	"time"

	"velmora.example/roadside.git/internal/table"
)

// Dates with slashes and the year last are left out: 01/02/2027 is in January or in February, by country.
// Times without seconds are too: a spreadsheet has rounded them.
var (
	dateLayouts = []string{"2006-1-2T", "2006-1-2 ", "2006/1/2 ", "2.1.2006 "}
	zoneLayouts = []string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC"}
)

// clock reads the timestamps of one file, as seconds since 1970 in the local time of its first.
type clock struct {
	layout string // the last that fitted
	offset *int
}

func (c *clock) read(row *table.Row, column int) float64 {
	text := row.Text(column)
	if !strings.ContainsAny(strings.TrimPrefix(text, "-"), ":/-") {
		const milliseconds = 1e11 // as seconds, it would be after the year 5000
		at := row.Float(column, -1e9, 1e14)
		if at > milliseconds {
			at /= 1000
		}
		return at
	}
	at, ok := c.parse(strings.ToUpper(text))
	if !ok {
		row.Fail(column, "is not a time such as 2027-01-31 17:05:09, with the year first and seconds, nor seconds since 1970")
		return 0
	}
	if c.offset == nil {
		_, offset := at.Zone()
		c.offset = &offset
	}
	return float64(at.UnixMilli())/1000 + float64(*c.offset)
}

func (c *clock) parse(text string) (time.Time, bool) {
	if at, err := time.Parse(c.layout, text); err == nil {
		return at, true
	}
	for _, date := range dateLayouts {
		for _, zone := range zoneLayouts {
			c.layout = date + "15:04:05" + zone
			if at, err := time.Parse(c.layout, text); err == nil {
				return at, true
			}
		}
	}
	return time.Time{}, false
}
