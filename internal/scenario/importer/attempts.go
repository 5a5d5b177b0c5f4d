package importer

import (
	"regexp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/table"
)

var failureStems = []string{"fail", "reject", "denied", "refused"}

// noFailure matches, in a heading's key, what has such a stem and is no failure.
var noFailure = regexp.MustCompile(`(not?|without)(fail|reject|denied|refused)|fail(ed)?over`)

func hasStem(key string, stems []string) bool {
	return slices.ContainsFunc(stems, func(stem string) bool { return strings.Contains(key, stem) })
}

// reasonedLeaving matches a key that begins with a leaving, and goes on to a failure.
var reasonedLeaving = regexp.MustCompile(`^((?:client|station|sta|session|user)?(?:` + strings.Join(leavingStems, "|") + `)).*(?:` + strings.Join(failureStems, "|") + `).*`)

// withoutReason takes out of an event's key the failure that is none, or that only says why a client left.
func withoutReason(key string) string {
	return reasonedLeaving.ReplaceAllString(noFailure.ReplaceAllString(key, ""), "$1")
}

// failures reports, for each row of a log, whether any of its words says that it failed.
// A failure that only says why a client left does not count.
func (j *job) failures(words *labels, rows int) []bool {
	failed, known := make([]bool, rows), map[string]bool{}
	for _, column := range words.columns {
		for i, word := range column {
			if _, seen := known[word]; !seen {
				key := table.HeadingKey(j.aps.withoutNames(word))
				key = noFailure.ReplaceAllString(key, "")
				known[word] = hasStem(key, failureStems) && !hasStem(key, leavingStems)
			}
			failed[i] = failed[i] || known[word]
		}
	}
	return failed
}
