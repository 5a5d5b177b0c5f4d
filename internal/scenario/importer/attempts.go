package importer

import (
	"regexp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/table"
)

var failureStems = []string{"fail", "reject", "denied", "refused", "unsuccess"}

// noFailure matches the words that have such a stem and are no failure.
var noFailure = regexp.MustCompile(`(?i)(^|\PL)(not?|without)\PL*(fail|reject|denied|refused)|fail(ed)?\PL*over`)

// eventKey gives the key of an event's words, without those.
func eventKey(words string) string { return table.HeadingKey(noFailure.ReplaceAllString(words, " ")) }

func hasStem(key string, stems []string) bool {
	return slices.ContainsFunc(stems, func(stem string) bool { return strings.Contains(key, stem) })
}

// plainLeaving matches up to a word that is a leaving wherever it stands, as after the name of an interface.
const plainLeaving = `.*?(?:disassociated|deauthenticated|disconnected|connectionlost)`

var (
	firstLeaving = `(?:client|station|sta|session|user)?(?:` + strings.Join(leavingStems, "|") + `)`
	// reasonedLeaving matches a key that has a leaving, and goes on to a failure.
	reasonedLeaving = regexp.MustCompile(`^(` + firstLeaving + `|` + plainLeaving + `).*(?:` + strings.Join(failureStems, "|") + `).*`)
)

// withoutReason takes out of an event's key a failure that only says why a client left.
func withoutReason(key string) string {
	return reasonedLeaving.ReplaceAllString(key, "$1")
}

// failures reports, for each row of a log, whether any of its words says that it failed.
// A failure that only says why a client left does not count.
func (j *job) failures(words *labels, rows int) []bool {
	failed, known := make([]bool, rows), map[string]bool{}
	for _, column := range words.columns {
		for i, word := range column {
			if _, seen := known[word]; !seen {
				key := eventKey(j.aps.withoutNames(word))
				known[word] = hasStem(key, failureStems) && !hasStem(key, leavingStems)
			}
			failed[i] = failed[i] || known[word]
		}
	}
	return failed
}
