package publish

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/table"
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

// months matches their names, short or long, in English and the languages nearest to it.
const months = `(jan(uary?|uari|v|vier|eiro)?|jän(ner)?|ene(ro)?|gen(naio)?|f[eé][bv](ruary?|ruari|r|rier|rero|ereiro|braio)?|` +
	`m[aä]r(ch|s|z|zo|ço)?|mrz|maart|mrt|a[pbv]r(il|ile)?|ma[yi]o?|mag(gio)?|mei|ju[nl](e|y|i|io|ho)?|jui(n|l|ll|llet)|giu(gno)?|lug(lio)?|` +
	`aug(ust|ustus)?|ago(sto)?|ao[uû]t?|se[pt]t?(i?emb(er|re|ro))?|o[ckut]t(o|u|ob(er|re)|ubr[eo])?|nov(i?emb(er|re|ro))?|d[eéi][czs](i?emb(er|re|ro))?)`

// afterDay matches what stands between a day and its month, as in "1st of March" and "1 de marzo".
const afterDay = `(st|nd|rd|th|er|º)?\W*(de |of )?`

var (
	// aDate matches a day in any order, with a month in figures or in the words of any language.
	aDate = regexp.MustCompile(`(?i)\b(\d{4}[-/.]\d\d?[-/.]\d|\d\d?[-/.]\d\d?[-/.]\d\d|\d\d?-\pL{3}-\d\d\b|(19|2\d)\d\d[01]\d[0-3]\d\b)|` +
		`\b\d\d?(st|nd|rd|th)?\W*(de )?\pL{3,}\W*(de )?(19|2\d)\d\d\b|\pL{3,}\.? \d\d?(st|nd|rd|th)?,? (19|2\d)\d\d\b`)
	// aShortDate matches a whole cell that has a month in words and a year in two figures.
	aShortDate = regexp.MustCompile(`(?i)^(\d\d?(st|nd|rd|th)?\W*(de )?\pL{3,}\W*(de )?|\pL{3,}\.? \d\d?(st|nd|rd|th)?, |` + months + `[-/])\d\d$`)
	// partOfADate matches what is a date only by its heading: a year or a spreadsheet's count of days, two numbers
	// such as 3/20, or a number beside a month or a quarter.
	partOfADate = regexp.MustCompile(`(?i)(19|2\d)\d\d|\d{5}|^\PL*\d{4}\PL*$|\d\W+\pL{3,}\W+\d{4}|\d[-/.]\d|\d` + afterDay + months + `(\PL|$)|\b(` + months + `|q[1-4])\W*\d`)
	// aDayAndMonth takes any word that begins as a month does for one, but not under aPlace, as in "Available in".
	aPlace       = regexp.MustCompile(`(?i)\Win\W*$`)
	aDayAndMonth = regexp.MustCompile(`(?i)^\d\d?` + afterDay + months + `\pL*\PL*$`)
	// aPictureOrClock matches a size such as 2160p, and a time of day or within a film.
	aPictureOrClock = regexp.MustCompile(`(?i)\b\d+[pi]\b|\b\d\d?(:\d\d)+(\.\d+)?\b`)
	// aDeadline matches a heading that is surely of a time. There, aNumberAndWord is a date in some language.
	aDeadline      = regexp.MustCompile(`(?i)expir|until|embargo|date\W*$`)
	aNumberAndWord = regexp.MustCompile(`(?i)^(\d\d?` + afterDay + `\pL{3,}\.?|\pL{3,}\W*\d\d?)$`)
	// aLength and aSound match what has the form of a date and is none: "1 hour 32", and "5.1" under "Available audio".
	aLength       = regexp.MustCompile(`(?i)^\d+ ?(hours?|hrs?|heures?|horas?|ore|uur|std|stunden?|min\pL*)\W*\d\d$`)
	aSound        = regexp.MustCompile(`(?i)[\d.]+ ?k?(hz|bps|bit)|\d\.[012](\.[246])?(\D|$)`)
	aSoundHeading = regexp.MustCompile(`(?i)availab.*(audio|sound|channels)\W*$`)
	// aBound matches the heading of a licence's first or last day, however its cells are written.
	aBound = regexp.MustCompile(`(?i)(^|\PL)(from|to|till?)(date|\PL|$)|until|start|begin|(^|\PL)end(s|date|\PL|$)|expir|embargo|valid|availab|` +
		`licen[cs]e(from|to|end)|(rights|window)(from|to|end)(s|date|\PL|$)`)
	// wordStart matches where a word begins within a heading such as "RightsEnd" or "VODEnd".
	wordStart = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\p{Lu})(\p{Lu}\p{Ll})`)
	// aRecord matches the heading of a day on which something was done to the files.
	aRecord = regexp.MustCompile(`(?i)created|modified|updated|delivered|received|added`)
	// mayGoOn matches the beginnings of a date that can be read as they are: nothing, and a day with one digit of two.
	mayGoOn = regexp.MustCompile(`^$|[-/][1-3]$`)
	// placesMonth matches a heading that says where its month is written, as "From (MM.DD.YYYY)" does, and
	// dayFirst one that puts it after the day.
	placesMonth = regexp.MustCompile(`(?i)[(\[](.*\PL)?(m+(d+y*)?|mo[ni]\pL*|m[eê]s|u\.?s\.?a?|american?)\PL`)
	dayFirst    = regexp.MustCompile(`(?i)\PL(d+|t+|j+|day|tag|jour|d[ií]a)\W+m`)
)

// readLicence reads a list's dates. It fails a row with another cell that may be one of them, since a date that is
// left out would let the title be watched when it must not be.
func readLicence(row *table.Row, from, until int) originapi.Licence {
	hasBoth := row.Heading(from) != "" && row.Heading(until) != ""
	for heading, cell := range row.Unused() {
		isDate := aDate.MatchString(cell) || aShortDate.MatchString(cell) && !aLength.MatchString(cell)
		isBound := aBound.MatchString(heading) || aBound.MatchString(wordStart.ReplaceAllString(heading, "$1$3 $2$4"))
		named := isBound && (isDate || isPartOfADate(heading, cell))
		if named || isDate && !hasBoth && !aRecord.MatchString(heading) {
			row.FailUnused(heading, cell, "may be a licence date: head its column from or until if it is, and take the column out if it is not")
		}
	}
	for _, column := range []int{from, until} {
		_, err := parseLimit(row.Label(column), 0)
		switch {
		case err != nil:
			row.Fail(column, "can't be used: %v", err)
		case row.EndsWithin(column) && mayGoOn.MatchString(row.Label(column)):
			row.Fail(column, "may lack its end, since %s, or write the day in full, or none for no limit", cutShort)
		case isMonthFirst(row.Heading(column)) && strings.Count(row.Label(column), ".") == 2:
			row.Fail(column, "would be read with the day first: write days as 2027-03-01")
		}
	}
	licence, err := ParseLicence(row.Label(from), row.Label(until))
	if err != nil {
		row.Fail(until, "can't be used: %v", err)
	}
	return licence
}

// isPartOfADate judges a cell under the heading of a licence's first or last day.
func isPartOfADate(heading, cell string) bool {
	if aSoundHeading.MatchString(heading) {
		cell = aSound.ReplaceAllString(cell, "")
	}
	cell = strings.TrimSpace(aPictureOrClock.ReplaceAllString(cell, ""))
	return partOfADate.MatchString(cell) || !aPlace.MatchString(heading) && aDayAndMonth.MatchString(cell) ||
		aDeadline.MatchString(heading) && aNumberAndWord.MatchString(cell)
}

func isMonthFirst(heading string) bool {
	return placesMonth.MatchString(heading) && !dayFirst.MatchString(heading)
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
