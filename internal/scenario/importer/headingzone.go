package importer

import (
	"regexp"
	"strconv"
	"strings"

	"velmora.example/roadside.git/internal/base/table"
)

var (
	headingOffset = regexp.MustCompile(`(?i)(?:UTC|GMT|[(\[]) ?([+-]) ?(\d\d?(?:\.(?:5|75))?)(?:[:.]?(\d\d))?\b`)
	headingUTC    = regexp.MustCompile(`(?i)(^|\PL)(UTC|GMT)\PL|(UTC|GMT)\PL*$|[(\[]Z[)\]]`)
)

// zoneIn reads a heading such as "Time (UTC+1)" or "timestamp_utc". Any other remark leaves times local.
func zoneIn(heading string) zone {
	offset := headingOffset.FindStringSubmatch(heading)
	switch {
	case offset != nil:
		hours, _ := strconv.ParseFloat(offset[1]+offset[2], 64) // Both match as numbers.
		minutes, _ := strconv.Atoi(offset[1] + "0" + offset[3])
		return zone{offset: int(hours*3600) + minutes*60}
	case headingUTC.MatchString(heading) && !saysLocal(heading):
		return zone{}
	}
	return zone{name: noZone}
}

func saysLocal(heading string) bool { return strings.Contains(strings.ToLower(heading), "local") }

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
	if named.name == noZone && !saysLocal(headings[0]) {
		named = zoneIn(headings[1])
	}
	c.headed[headings] = named
	return named
}
