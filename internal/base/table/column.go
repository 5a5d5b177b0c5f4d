package table

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Column is a column that the caller wants. A Row's methods take its index among those wanted.
type Column struct {
	// Names lists the headings that the column may have, the preferred one first. Letter case,
	// spaces and punctuation are ignored. If the first ends in a unit, as storage_gb does, a
	// heading may have another unit, and numbers are converted.
	Names    []string
	Optional bool
	// MayRepeat marks one of several candidates for the same thing. The table may have it twice,
	// and then the first counts.
	MayRepeat bool
	// Thousands marks what people type in whole thousands, such as views, in tables of any form.
	Thousands bool
}

// Columns builds columns from a short form: "lon|longitude" has two names, and "storage_gb?" is
// optional.
func Columns(specs ...string) []Column {
	columns := make([]Column, len(specs))
	for i, spec := range specs {
		names, optional := strings.CutSuffix(spec, "?")
		columns[i] = Column{Names: strings.Split(names, "|"), Optional: optional}
	}
	return columns
}

// Candidates makes an optional column of each heading in "a|b|c", for a caller that chooses among
// them by their values.
func Candidates(headings string) (columns []Column) {
	for heading := range strings.SplitSeq(headings, "|") {
		columns = append(columns, Column{Names: []string{heading}, Optional: true, MayRepeat: true})
	}
	return columns
}

// units gives, for each unit that ends a column's name, the size of the units that a heading may have in its place.
var units = map[string]map[string]float64{
	"gb":   {"gb": 1, "tb": 1000, "mb": 0.001, "gib": 1.073741824, "tib": 1099.511627776},
	"mbps": {"mbps": 1, "mbit": 1, "mbits": 1, "gbps": 1000, "gbit": 1000, "gbits": 1000, "kbps": 0.001, "kbit": 0.001, "kbits": 0.001},
	"m":    {"m": 1, "metres": 1, "meters": 1, "km": 1000, "ft": 0.3048, "mi": 1609.344, "miles": 1609.344},
	"kmh":  {"kmh": 1, "kph": 1, "kmph": 1, "mph": 1.609344},
	"s": {
		"s": 1, "sec": 1, "secs": 1, "seconds": 1, "hhmmss": 1, "ms": 0.001, "milliseconds": 0.001,
		"min": 60, "mins": 60, "minutes": 60, "h": 3600, "hours": 3600,
	},
}

// multiplier matches a remark that changes what the numbers under it mean.
var multiplier = regexp.MustCompile(`thousand|million|000|^(k|m|mn)$`)

// stems gives the keys of the column's names without their unit, and the units that may follow them.
func (c Column) stems() (stems []string, sizes map[string]float64) {
	suffix := c.Names[0][strings.LastIndexByte(c.Names[0], '_')+1:]
	sizes = units[suffix]
	for _, name := range c.Names {
		if sizes != nil {
			name = strings.TrimSuffix(name, "_"+suffix)
		}
		stems = append(stems, HeadingKey(name))
	}
	return stems, sizes
}

// find gives the column's place among the headings, and the size of its unit there. An exact name
// comes first. Next comes a name with another unit or, if the column has none, with a remark in brackets.
func (c Column) find(headings, keys []string) (place int, scale float64) {
	for _, name := range c.Names {
		place = slices.Index(keys, HeadingKey(name))
		if place != absent {
			return place, 1
		}
	}
	stems, sizes := c.stems()
	for _, stem := range stems {
		for i, key := range keys {
			unit, hasStem := strings.CutPrefix(key, stem)
			if hasStem && sizes[unit] != 0 {
				return i, sizes[unit]
			}
			bracket := strings.IndexAny(headings[i], "([")
			if hasStem && sizes == nil && bracket > 0 && HeadingKey(headings[i][:bracket]) == stem && !multiplier.MatchString(unit) {
				return i, 1
			}
		}
	}
	return absent, 1
}

// Resembles reports whether a heading looks meant for the column.
func (c Column) Resembles(heading string) bool {
	stems, _ := c.stems()
	for i, stem := range stems {
		if resembles(heading, stem) || resembles(heading, c.Names[i]) {
			return true
		}
	}
	return false
}

// resembles reports whether a user's word contains a name, or is a slip of the keys away from it.
func resembles(word, name string) bool {
	const shortest = 5 // Shorter names turn up in other words by chance.
	word, name = HeadingKey(word), HeadingKey(name)
	if len(name) < shortest {
		return false
	}
	if strings.Contains(word, name) {
		return true
	}
	for word != "" && name != "" && word[0] == name[0] {
		word, name = word[1:], name[1:]
	}
	for word != "" && name != "" && word[len(word)-1] == name[len(name)-1] {
		word, name = word[:len(word)-1], name[:len(name)-1]
	}
	const longestSlip = 2 // two letters that changed places
	return max(len(word), len(name)) <= longestSlip
}

// HeadingKey keeps what counts in a heading, so that "Length (m)" matches length_m.
func HeadingKey(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
}
