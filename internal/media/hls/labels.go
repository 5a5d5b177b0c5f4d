package hls

import (
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/language"
)

// Labels has the names that a group's members have been given.
type Labels map[string]bool

// Next gives the NAME and LANGUAGE attributes of the next member. No two have the same name.
func (taken Labels) Next(name, spoken string) string {
	for taken[name] {
		name = fmt.Sprintf("%s %d", name, len(taken)+1)
	}
	taken[name] = true
	text := `NAME="` + name + `"`
	if Language(spoken) != "" {
		text += `,LANGUAGE="` + Language(spoken) + `"`
	}
	return text
}

// Quotable makes text fit between the quotes of an attribute, which has no escapes, and in which {$name} would be a variable.
func Quotable(text string) string {
	words := strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) })
	return strings.NewReplacer(`"`, "'", "{$", "{ $").Replace(strings.Join(words, " "))
}

// Language gives the tag that players match on, such as "pt" for "por", or "".
func Language(code string) string {
	tag, err := language.Parse(code)
	if err != nil || tag == language.Und {
		return ""
	}
	return tag.String()
}

// These follow the other attributes of a sound that is not the film's own, so that no player takes it for a dub.
const (
	Described  = `,CHARACTERISTICS="public.accessibility.describes-video"`
	Commentary = `,CHARACTERISTICS="public.auxiliary-content"`
)
