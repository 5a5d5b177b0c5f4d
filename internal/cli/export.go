package cli

import "regexp"

// formulaStart matches a text that a spreadsheet would run, and one that looks as asText leaves such a text.
var formulaStart = regexp.MustCompile(`^['\s]*[-=+@]`)

// asText keeps a name from being a formula in a CSV file, by an apostrophe before it.
func asText(name string) string {
	if formulaStart.MatchString(name) {
		return "'" + name
	}
	return name
}
