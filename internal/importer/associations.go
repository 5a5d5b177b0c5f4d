package importer

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/table"
)

// openStayS is the longest stay assumed for a client that joins and is never seen to leave.
const openStayS = 40

var (
	joinWords  = []string{"associate", "associated", "association", "assoc", "reassociate", "reassoc", "connect", "connected", "join", "roam", "start", "ap-sta-connected"}
	leaveWords = []string{"disassociate", "disassociated", "disassociation", "disassoc", "deauth", "deauthenticated", "disconnect", "disconnected", "leave", "stop", "ap-sta-disconnected"}
)

// An entry is a row of a log: a stay whose end is unknown if it is infinite, or the end of one.
type entry struct {
	leg
	leaving bool
}

// readAssociations reads a log with a row for each stay, or for each joining and leaving. Clients
// get new names, since a log's are often hardware addresses.
func (j *job) readAssociations(path string) (*recording, error) {
	const client, ap, start, end, duration, event = 0, 1, 2, 3, 4, 5
	columns := table.Columns(vehicleHeadings+"|client|client_mac|mac|station|sta", apHeadings,
		"start|start_time|enter_s|associated_at|connected_at|"+timeHeadings,
		"end|end_time|leave_s|stop_time|disassociated_at|disconnected_at?", "duration_s|duration|session_time?", "event|action|event_type?")
	aps := j.apFinder()
	entries := map[string][]entry{}
	var clock clock
	err := table.ReadFile(path, columns, func(row *table.Row) {
		e := entry{leg: leg{from: clock.read(row, start), to: math.Inf(1)}}
		word := strings.ToLower(row.TextOr(event, ""))
		var listed bool
		switch e.ap, listed = aps(row.Text(ap)); {
		case !listed:
			j.count(path, "rows dropped: the access point is not in the list", row.Text(ap))
			return
		case slices.Contains(leaveWords, word):
			e.leaving = true
		case word != "" && !slices.Contains(joinWords, word):
			j.count(path, "rows dropped: the event is neither joining nor leaving", word)
			return
		case row.Has(end):
			if e.to = clock.read(row, end); e.to < e.from {
				row.Fail(end, "is before the start")
			}
		case row.Has(duration):
			e.to = e.from + row.Float(duration, 0, mostAmount)
		}
		name := strings.ToLower(row.Text(client))
		entries[name] = append(entries[name], e)
	})
	if err != nil {
		return nil, err
	}
	r := &recording{file: path}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if stays := j.stays(path, entries[name]); len(stays) > 0 {
			r.vehicles = append(r.vehicles, recorded{name: fmt.Sprint("client", len(r.vehicles)+1), legs: stays})
		}
	}
	return r, nil
}

// apFinder looks access points up by name, in any letter case unless two differ only in that.
func (j *job) apFinder() func(name string) (int32, bool) {
	index := map[string]int32{}
	for i, ap := range j.city.APs {
		index[strings.ToLower(ap.Name)] = int32(i)
	}
	for i, ap := range j.city.APs {
		index[ap.Name] = int32(i)
	}
	return func(name string) (int32, bool) {
		ap, listed := index[name]
		if !listed {
			ap, listed = index[strings.ToLower(name)]
		}
		return ap, listed
	}
}

// stays turns one client's entries into stays that never overlap.
func (j *job) stays(file string, entries []entry) (stays []leg) {
	order := map[bool]int{true: 0, false: 1} // at one instant, leaving comes first
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(order[a.leaving], order[b.leaving]), cmp.Compare(a.to, b.to), cmp.Compare(a.ap, b.ap))
	})
	for _, e := range entries {
		if !e.leaving {
			stays = append(stays, e.leg)
		} else if last := len(stays) - 1; last >= 0 && stays[last].ap == e.ap && math.IsInf(stays[last].to, 1) {
			stays[last].to = e.from
		} else {
			j.count(file, "rows dropped: the client leaves an access point that it is not on", wallClock(e.from))
		}
	}
	for i := range stays {
		stay, next := &stays[i], math.Inf(1)
		if i+1 < len(stays) {
			next = stays[i+1].from
		}
		if math.IsInf(stay.to, 1) {
			stay.to = min(next, stay.from+openStayS)
			j.count(file, fmt.Sprintf("stays have no end: they last until the client's next, and at most %d s", openStayS), wallClock(stay.from))
		} else if stay.to > next {
			stay.to = next
			j.count(file, "stays shortened: the client's next had begun", wallClock(stay.from))
		}
	}
	return slices.DeleteFunc(stays, func(stay leg) bool { return stay.to == stay.from })
}
