package fleet

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

// strangerMemory is several times an agent's longest pause between attempts.
const strangerMemory = 40 * time.Second

// strangers are the access points that have a good credential and are not registered, with when each
// last called. Only these keys can have enrolled them, so they show that the origin has lost records.
type strangers map[string]time.Time

// turnAway notes a caller for the leader, in one of the outbox's lists.
func (o *hub) turnAway(list *[]string, name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(*list) < maxOutbox {
		*list = append(*list, name)
	}
}

// hearForeign keeps those that follow another cluster, until they have a stream.
func (s strangers) hearForeign(news *telemetry, registered *roster) {
	for _, name := range news.Foreigners {
		s[name] = time.Now()
	}
	for ap := range news.Listed {
		if len(s) > 0 && int(ap) < len(registered.members) {
			delete(s, registered.members[ap].Name)
		}
	}
}

// foreignProblem forgets those that have stopped calling, and names the rest.
func (s strangers) foreignProblem(now time.Time) string {
	maps.DeleteFunc(s, func(_ string, called time.Time) bool { return now.Sub(called) > strangerMemory })
	if len(s) == 0 {
		return ""
	}
	var sites fleetapi.Named
	for _, name := range slices.Sorted(maps.Keys(s)) {
		sites.Add(name)
	}
	return "these access points follow another cluster with the same keys, and take no orders from this one: " + sites.String() +
		". Restore that cluster's backup, or restart each with a new --token, which makes it forget what that cluster withheld"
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
