package importer

import (
	"regexp"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/base/table"
)

var (
	headingOffset = regexp.MustCompile(`(?i)(?:UTC|GMT) ?([+-]) ?(\d\d?)(?::?(\d\d))?\b`)
	headingName   = regexp.MustCompile(`[(\[](Z|[A-Z]{1,4}T)[)\]]`)
)

// zoneIn reads a heading such as "Time (UTC+1)", "timestamp_utc" or "time (EST)".
func zoneIn(heading string) zone {
	key := table.HeadingKey(heading)
	offset, name := headingOffset.FindStringSubmatch(heading), headingName.FindStringSubmatch(heading)
	switch {
	case offset != nil:
		east, _ := time.ParseDuration(offset[1] + offset[2] + "h0" + offset[3] + "m") // It matches as one.
		return zone{offset: int(east.Seconds())}
	case strings.HasSuffix(key, "utc") || strings.HasSuffix(key, "gmt") || name != nil && name[1] == "Z":
		return zone{}
	case name != nil:
		return zone{name: name[1]}
	}
	return zone{name: noZone}
}

// headedZone gives the zone that a column's heading names, or else that of the column of dates.
func (c *clock) headedZone(row *table.Row, column int, isDated bool) zone {
	headings := [2]string{row.Heading(column)}
	if isDated {
		headings[1] = row.Heading(c.date)
	}
	if c.headed == nil {
		c.headed = map[[2]string]zone{}
	}
	named, known := c.headed[headings]
	if known {
		return named
	}
	named = zoneIn(headings[0])
	if named.name == noZone {
		named = zoneIn(headings[1])
	}
	c.headed[headings] = named
	return named
}
