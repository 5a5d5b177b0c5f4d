package cut

import (
	"slices"
	"strings"
)

// styleSheet has the WebVTT tags for each style of an ASS script, by its name.
type styleSheet map[string][]string

func readStyles(script string) styleSheet {
	styles := styleSheet{}
	var columns []string
	for line := range strings.Lines(script) {
		switch kind, rest, _ := strings.Cut(strings.TrimSpace(line), ":"); kind {
		case "Format":
			columns = strings.Split(strings.ToLower(strings.ReplaceAll(rest, " ", "")), ",")
		case "Style":
			styles.add(columns, strings.Split(rest, ","))
		}
	}
	return styles
}

func (s styleSheet) add(columns, values []string) {
	cell := func(column string) string {
		if at := slices.Index(columns, column); at >= 0 && at < len(values) {
			return values[at]
		}
		return ""
	}
	var tags []string
	for _, column := range []string{"bold", "italic", "underline"} {
		if isOn(cell(column)) {
			tags = append(tags, column[:1])
		}
	}
	s[styleName(cell("name"))] = tags
}

func (s styleSheet) tagsOr(name string, otherwise []string) []string {
	if tags, found := s[styleName(name)]; found {
		return tags
	}
	return otherwise
}

// styleName drops the star that old scripts put before a name.
func styleName(cell string) string { return strings.TrimLeft(strings.TrimSpace(cell), "*") }

func isOn(value string) bool { return strings.Trim(value, "0 ") != "" }
