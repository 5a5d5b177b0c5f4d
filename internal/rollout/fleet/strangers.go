package fleet

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
)

// strangerMemory is several times an agent's longest pause between attempts.
const strangerMemory = 40 * time.Second

// strangers are the access points that have a good credential and are not registered, with when each
// last called. Only these keys can have enrolled them, so they show that the origin has lost records.
type strangers map[string]time.Time

// turnAway notes a stranger for the leader.
func (o *office) turnAway(name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.outbox.Strangers) < maxOutbox {
		o.outbox.Strangers = append(o.outbox.Strangers, name)
	}
}

// problem forgets those that have been registered or have stopped calling, and describes the rest.
func (s strangers) problem(now time.Time, registered map[string]int32) string {
	maps.DeleteFunc(s, func(name string, called time.Time) bool {
		_, known := registered[name]
		return known || now.Sub(called) > strangerMemory
	})
	if len(s) == 0 {
		return ""
	}
	refused := fmt.Sprintf("refusing %s that these keys enrolled, such as %q, as not registered. ",
		english.Plural(len(s), "access point", ""), slices.Min(slices.Collect(maps.Keys(s))))
	if len(registered) == 0 {
		return refused + "The origin was probably started on an empty folder: check its disk and --data, or restore a backup"
	}
	return refused + "The origin's records may be older than the fleet: register what is missing with `roadside aps add`"
}
