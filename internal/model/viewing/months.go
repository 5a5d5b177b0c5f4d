package viewing

import (
	"strings"
	"time"
)

// Where two clocks disagree, nothing says which is right. So time counts in a month only if the tablet and the origin
// agree on it. Other time is kept apart under a period that names both, the tablet's first, as in 2030-01/2030-03.

const (
	// clockSlack is how far apart two clocks may be, and agree. So much may be filed across the end of a month.
	clockSlack = 5 * time.Minute
	// apartPrefix, and the origin's month, name a book of time that is kept apart.
	apartPrefix = "?/"
	// UnsurePrefix goes before the period of time that may have been counted before, as in unsure/2030-01.
	UnsurePrefix = "unsure/"
)

// ClocksAgree compares the readings of two clocks at one moment.
func ClocksAgree(a, b time.Time) bool { return a.Round(0).Sub(b.Round(0)).Abs() <= clockSlack }

// periodOf gives the period for time that a tablet says was watched in a month. The tablet's clock is as in a Claim.
func periodOf(named string, tabletsClock int64, now time.Time) string {
	present, sent := MonthOf(now), time.Unix(tabletsClock, 0)
	switch {
	case named < FirstMonth: // The tablet's clock had not been set.
		return present
	case named == present, ClocksAgree(sent, now) && named <= MonthOf(sent):
		return named
	}
	return named + "/" + present
}

// IsListedIn reports whether a period belongs to a month's export. One of two months belongs to the origin's alone,
// since the other's may have been paid for already.
func IsListedIn(period, month string) bool {
	return period == month || strings.HasSuffix(period, "/"+month)
}

// Totals are stored in books, each of which is a Seconds. A month's own book is by title. Each of the origin's months
// has one more for what it kept apart, by period and title, so that tablets can't make books at will.

// apartIn gives the book, and the name in it, of time that is kept apart.
func apartIn(now time.Time, period, title string) (book, name string) {
	return apartPrefix + MonthOf(now), period + " " + title
}

// IsApart reports a book of time that was kept apart. Its titles may be none that the catalogue has had.
func IsApart(book string) bool { return strings.HasPrefix(book, apartPrefix) }

// ReadName gives the period and the title that a name in a book stands for.
func ReadName(book, name string) (period, title string) {
	if !IsApart(book) {
		return book, name
	}
	period, title, _ = strings.Cut(name, " ")
	return period, title
}

// AddBook adds a book to totals that are by period.
func AddBook(totals map[string]Seconds, book string, names Seconds) {
	for name, seconds := range names {
		period, title := ReadName(book, name)
		if totals[period] == nil {
			totals[period] = Seconds{}
		}
		totals[period][title] += seconds
	}
}
