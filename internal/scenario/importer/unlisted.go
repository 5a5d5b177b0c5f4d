package importer

import (
	"cmp"
	"fmt"
	"regexp"
)

const capitalised = `(\p{Lu}[\pL\pN-]*(?: [\p{Lu}\pN][\pL\pN-]*)*)`

// capitalisedStart is all of a name, in a log that capitalises them.
var capitalisedStart = regexp.MustCompile(`^` + capitalised)

// namePlaces match the words of an event that may be a name.
var namePlaces = []struct {
	pattern *regexp.Regexp
	// isNone reports words that are surely the event's own.
	isNone func(words string) bool
}{
	// Capitalised ones, after a preposition or a word such as "Joined".
	{regexp.MustCompile(`(?i:\b(?:to|at|from|via|on|with) (?:AP )?|\b(?:joined|connected|associated|roamed)[ :(\[-]+)["']?` + capitalised), isEventWord},
	// Any that say what was joined.
	{regexp.MustCompile(`(?i)\b(?:(?:re)?(?:assoc|connect|join|roam)\w* (?:to|at|from|with)|joined) (?:AP ["']|["'])?(\pL[\pL\pN -]*)`), hidesNoName},
	// Those that head the cell.
	{regexp.MustCompile(`^\[?` + capitalised + `[\]:]`), headsAnEvent},
}

var (
	// beginsWithAWholeName matches what withoutNames has left, or a label such as ap12.
	beginsWithAWholeName = regexp.MustCompile(`^(it\b|\S*\d)`)
	eventSubject         = regexp.MustCompile(`(?i)\b(client|station|sta|user|device|session|timeout)\b|assoc|connect|auth|roam|join|login`)
	// nounAndVerb matches the likes of "access point lost".
	nounAndVerb = regexp.MustCompile(`(?i)^(the )?(AP|access point|client|station|sta|device|network) (\pL+|timed out) *$`)
)

func hidesNoName(words string) bool {
	return beginsWithAWholeName.MatchString(words) || nounAndVerb.MatchString(words)
}

func headsAnEvent(words string) bool { return isEventWord(words) || eventSubject.MatchString(words) }

// checkUnlisted fails a text that is another event if some of its words are a name that the list lacks.
// "Roam to Lost Lane" and "Connection to Quay Lost" have one form.
func checkUnlisted(heading, text string) error {
	for _, place := range namePlaces {
		for _, match := range place.pattern.FindAllStringSubmatchIndex(text, -1) {
			from, name := match[2], text[match[2]:match[3]]
			name = cmp.Or(capitalisedStart.FindString(name), name)
			ifNamed := eventOf(heading, text[:from]+"it"+text[from+len(name):])
			if ifNamed <= joining && ifNamed != eventOf(heading, text) && !place.isNone(name) {
				return fmt.Errorf("%q may be a name, or say what happened: give the part that is a name with --place, or in the list of access points", name)
			}
		}
	}
	return nil
}
