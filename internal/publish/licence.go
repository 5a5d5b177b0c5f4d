package publish

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/originapi"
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
	if l.From != nil && l.Until != nil && !l.Until.IsZero() && !l.From.Before(*l.Until) {
		return l, errors.New("the licence ends before it begins")
	}
	return l, err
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
			return new(date.Add(intoDay)), nil
		}
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return nil, fmt.Errorf("%.40q is not a day such as 2027-03-01, a time such as 2027-03-01T00:00:00+01:00, or none", text)
	}
	return new(at.UTC()), nil
}
