package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/table"
)

const (
	startHeadings = "start|start_time|enter_s|associated_at|connected_at|acct_start_time|association_time|assoc_time|connect_time|" +
		"session_start|session_start_time|started_at|login_time"
	endHeadings = "end|end_time|leave_s|stop_time|disassociated_at|disconnected_at|acct_stop_time|disassociation_time|disassoc_time|disconnect_time|" +
		"session_end|session_end_time|ended_at|logout_time|stop"
	durationHeadings = "duration_s|duration|session_time|acct_session_time|session_duration|session_length|connected_time|connection_duration"
	eventHeadings    = "event|action|event_type|acct_status_type|event_name|status_type|status|type|message"
)

// An event is what a row of a log says has happened.
type event int8

const (
	// A leaving sorts first, since a client leaves one access point and joins the next in the same second.
	leaving event = iota
	joining
	staying
	// authenticating counts as joining only in a log that has no other word for that.
	authenticating
	unsaid
	otherEvent
)

var leavingStems = []string{
	"disas", "deassoc", "dissoc", "deauth", "disconn", "leave", "leaving", "left", "stop", "ended", "sessionend", "logoff", "logout", "loggedout",
	"offline", "roamout", "roamedout", "roamaway", "roamedaway", "timeout", "timedout",
}

// eventStems are tried in order, since "disassociated" holds "assoc", and "association failed" is no joining.
var eventStems = []struct {
	event event
	stems []string
}{
	{otherEvent, slices.Concat(failureStems, []string{"attempt", "accountingo"})},
	{leaving, leavingStems},
	{staying, []string{"interim", "alive", "update"}},
	{joining, []string{"assoc", "connect", "join", "roam", "start", "login", "logon", "loggedin", "online"}},
	{authenticating, []string{"auth", "accept"}},
}

// shortWords count only as a whole, since they are part of many others.
var shortWords = map[string]event{"up": joining, "in": joining, "enter": joining, "down": leaving, "out": leaving, "exit": leaving, "end": leaving}

func eventOf(heading, word string) event {
	key := table.HeadingKey(word)
	if key == "" {
		return unsaid
	}
	if whole, known := shortWords[key]; known {
		return whole
	}
	radiusCodes := map[string]event{"1": joining, "2": leaving, "3": staying}
	if code, isCode := radiusCodes[key]; isCode && strings.HasSuffix(table.HeadingKey(heading), "statustype") {
		return code
	}
	key = withoutReason(eventKey(word))
	for _, kind := range eventStems {
		if hasStem(key, kind.stems) {
			return kind.event.unlessUndone(word)
		}
	}
	return otherEvent
}

const mostNameWords = 16

var (
	// wordPart splits "ConnectionLost" and "CONNECTION_LOST" alike.
	wordPart   = regexp.MustCompile(`[A-Z]?[a-z]+|[A-Z]+`)
	joinedWord = regexp.MustCompile(`(?i)^(connected|associated|joined|roamed|authenticated)$`)
	// remarked splits a joining from the name or remark that follows it.
	remarked   = regexp.MustCompile(`(?i)^(.*?(?:assoc|connect|join|roam|start|log|online|auth|accept).*?)(?:[ _](?:to|at|from|via|on|with)[ _]|[(\[:,;]| - )(.*)$`)
	beforeName = regexp.MustCompile(`(?i)[ _](?:to|at|from|via|on|with)[ _](?:AP )?["']?$`)
	wordEnd    = regexp.MustCompile(`[ _,;:.=>()\[\]"']|$`)
	// stemEnding matches what makes a word of one of the eventStems.
	stemEnding = regexp.MustCompile(`^(soc)?(iat|ect|enticat|ori[sz]|p)?(e|e?d|s|ing|(at)?ion|ure|ance)?$`)
	// undoingRemark leaves out the words that are common in names and details, unless they are all that it says.
	undoingRemark = regexp.MustCompile(`(?i:\b(lost|loss|closed|dropped|reset|broken|expired|aborted|interrupted|terminat\w*|(un|not )(assoc|connect|join|auth)\w*)\b)|\bdown$|^(?i:no|down|end|close|drop)$`)
	undoing       = regexp.MustCompile(`(?i)^(not?|non|lost|loss|closed?|drop(ped)?|down|end(s|ing)?|reset|broken|expired?|aborted|interrupted|terminat.*|(un|not|non)(assoc|connect|join|auth).*)$`)
)

// withoutNames puts "it" for each access point that a text names, since the words of "Roam to Lost Lane" or
// "Joined Bus Stop 4" would otherwise be read as the event's.
func (d *directory) withoutNames(text string) string {
	var kept string
	for rest := text; rest != ""; {
		name := d.firstName(rest)
		mayBeTheEvent := name == text || isEventWord(name) && !beforeName.MatchString(kept)
		if name != "" && !mayBeTheEvent {
			kept, rest = kept+"it", rest[len(name):]
			continue
		}
		next := wordEnd.FindStringIndex(rest)[1]
		kept, rest = kept+rest[:next], rest[next:]
	}
	return kept
}

// firstName gives the longest listed name that a text begins with, if any.
func (d *directory) firstName(text string) string {
	for _, end := range slices.Backward(wordEnd.FindAllStringIndex(text, mostNameWords)) {
		if _, listed := d.aliases[nameKey(text[:end[0]])]; listed {
			return text[:end[0]]
		}
	}
	return ""
}

// isEventWord reports whether a name is one word such as "Stop", "Stopped" or "Lost", and not "Stopford".
func isEventWord(name string) bool {
	word := strings.ToLower(name)
	isFormOf := func(stem string) bool {
		return strings.HasPrefix(word, stem) && stemEnding.MatchString(word[len(stem):])
	}
	for _, kind := range eventStems {
		if slices.ContainsFunc(kind.stems, isFormOf) {
			return true
		}
	}
	return undoing.MatchString(word)
}

// unlessUndone reads "Connection lost" and "not associated" as the leavings that they are.
// In "Connected to West End" the joining is complete, and the rest is a name.
func (e event) unlessUndone(text string) event {
	if e != joining && e != authenticating {
		return e
	}
	var remark string
	if parts := remarked.FindStringSubmatch(text); parts != nil {
		text, remark = parts[1], strings.Join(wordPart.FindAllString(parts[2], -1), " ")
	}
	for _, word := range wordPart.FindAllString(text, -1) {
		if undoing.MatchString(word) {
			return leaving
		}
		if joinedWord.MatchString(word) {
			return e
		}
	}
	if undoingRemark.MatchString(remark) {
		return leaving
	}
	return e
}

// logRow is a row of a log. Each time is NaN if the row doesn't give it.
type logRow struct {
	failed                   bool
	ap                       int32
	line                     int
	start, end, at, duration float64
}

// readAssociations reads a log with a row for each stay, or for each joining and leaving. Clients
// get new names, since a log's are often hardware addresses.
func (j *job) readAssociations(path string) ([]*recording, error) {
	const ap, anyTime, start, end, at, duration, date = 1, 2, 3, 4, 5, 6, 7
	columns := table.Columns(clientHeadings, apLogHeadings, startHeadings+"|"+timeHeadings+"|"+endHeadings,
		startHeadings+"?", endHeadings+"?", timeHeadings+"?", durationHeadings+"?", "date|start_date?")
	clients := newLabels(&columns, clientHeadings)
	aps := newLabels(&columns, apLogHeadings)
	words := newLabels(&columns, eventHeadings)
	clock := clock{date: date, order: j.DateOrder}
	timeIn := func(row *table.Row, column int) float64 {
		if !clock.given(row, column) {
			return math.NaN()
		}
		return clock.read(row, column)
	}
	var rows []logRow
	err := j.tableReader(path).ReadFile(path, columns, func(row *table.Row) {
		r := logRow{line: row.Line(), start: timeIn(row, start), end: timeIn(row, end), at: math.NaN(), duration: math.NaN()}
		if math.IsNaN(r.end) && (math.IsNaN(r.start) || row.Heading(at) != row.Heading(date)) {
			r.at = timeIn(row, at)
		}
		if row.Given(duration) && (math.IsNaN(r.start) || !(r.end > 0)) {
			r.duration = readDuration(row, duration)
		}
		switch {
		case math.IsNaN(r.start) && math.IsNaN(r.end) && math.IsNaN(r.at):
			row.Fail(anyTime, "gives no time")
		case r.end < r.start && clock.dated(row, end):
			r.end += daySeconds
		case r.end < r.start && math.Abs(r.end) <= daySeconds && r.start > mostAmount: // 0, or 1970, for a stay that goes on
			r.end = math.NaN()
		case r.end < r.start:
			row.Fail(end, "is before the start")
		}
		clients.read(row)
		words.read(row)
		var listed bool
		r.ap, listed = j.aps.find(aps.read(row))
		switch {
		case row.Err() != nil:
		case !listed:
			j.count(path, "rows dropped: the access point is not in the list", row.TextOr(ap, lineName(r.line)))
		default:
			clients.keep()
			words.keep()
			rows = append(rows, r)
		}
	})
	if errors.Is(err, table.ErrPoint) {
		return nil, fmt.Errorf("%w. If its points are decimal, give --decimal-point", err)
	}
	if err = cmp.Or(err, clock.check(path), checkLengths(path, rows)); err != nil {
		return nil, err
	}
	shifts, err := j.localTime(path, &clock)
	if err != nil {
		return nil, err
	}
	r := &recording{file: path, shifts: shifts}
	if len(rows) == 0 {
		return []*recording{r}, nil
	}
	names, err := clients.choose(j, path, "clients", func(names []string) bool { return mostlyFilled(names) && !namesTheAP(names, rows) })
	if err != nil {
		return nil, err
	}
	events, err := j.events(path, words, len(rows))
	if err != nil {
		return nil, err
	}
	for i, failed := range j.failures(words, len(rows)) {
		rows[i].failed = failed
	}
	err = j.checkJoinings(path, rows, events, words)
	if err != nil {
		return nil, err
	}
	entries := j.entriesByClient(path, rows, names, events, words.columns)
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if stays := j.stays(path, entries[name]); len(stays) > 0 {
			r.vehicles = append(r.vehicles, recorded{name: fmt.Sprint("client", len(r.vehicles)+1), legs: stays})
		}
	}
	return []*recording{r}, nil
}

// namesTheAP reports whether a column has one value for each access point, as "mac" has in some logs.
func namesTheAP(names []string, rows []logRow) bool {
	nameAt, apOf := map[int32]string{}, map[string]int32{}
	for i, row := range rows {
		if _, seen := nameAt[row.ap]; !seen {
			nameAt[row.ap] = names[i]
		}
		if _, seen := apOf[names[i]]; !seen {
			apOf[names[i]] = row.ap
		}
		if nameAt[row.ap] != names[i] || apOf[names[i]] != row.ap {
			return false
		}
	}
	return len(nameAt) > 1
}

// events reads the first column that has a known word, or says that it holds events. Others, such as a "type" that holds "tablet", are no events.
func (j *job) events(file string, words *labels, rows int) ([]event, error) {
	for _, name := range j.Places {
		j.aps.addPlace(name)
	}
	events := make([]event, rows)
	for column, heading := range words.headings {
		known := map[string]event{}
		for i, word := range words.columns[column] {
			if _, seen := known[word]; !seen {
				text := j.aps.withoutNames(word)
				if err := checkUnlisted(heading, text); err != nil {
					return nil, fmt.Errorf("%s: in %.120q, %w", file, word, err)
				}
				known[word] = eventOf(heading, text)
			}
			events[i] = known[word]
		}
		if slices.Min(events) < unsaid || strings.HasPrefix(table.HeadingKey(heading), "event") {
			words.columns[0], words.columns[column] = words.columns[column], words.columns[0]
			words.headings[0], words.headings[column] = heading, words.headings[0]
			return settleAuthentications(events), nil
		}
		j.tell(file, "the column %q is not used: it has no word for joining or leaving", heading)
	}
	return slices.Repeat([]event{unsaid}, rows), nil
}

func settleAuthentications(events []event) []event {
	meaning := joining
	if slices.Contains(events, joining) {
		meaning = otherEvent
	}
	for i, event := range events {
		if event == authenticating {
			events[i] = meaning
		}
	}
	return events
}

// stampsEvents reports whether a log's only time, although headed "start", is that of each event: then the
// length on a leaving leads back to its joining.
func stampsEvents(rows []logRow, names []string, events []event) bool {
	type visit struct {
		client string
		ap     int32
		start  float64
	}
	joined := map[visit]bool{}
	for i, row := range rows {
		if events[i] == joining && math.IsNaN(row.at) && math.IsNaN(row.end) {
			joined[visit{names[i], row.ap, row.start}] = true
		}
	}
	var forward, back int
	for i, row := range rows {
		if events[i] == leaving && joined[visit{names[i], row.ap, row.start}] {
			forward++
		}
		if events[i] == leaving && joined[visit{names[i], row.ap, row.start - row.duration}] {
			back++
		}
	}
	return back > forward
}

func (j *job) entriesByClient(file string, rows []logRow, names []string, events []event, words [][]string) map[string][]entry {
	entries := map[string][]entry{}
	if stampsEvents(rows, names, events) {
		for i := range rows {
			rows[i].at, rows[i].start = rows[i].start, math.NaN()
		}
	}
	for i, event := range events {
		e, usable := rows[i].entry(event)
		switch {
		case names[i] == "":
			j.count(file, "rows dropped: they name no client", lineName(rows[i].line))
		case !usable:
			j.count(file, "rows dropped: the event is neither joining nor leaving", words[0][i])
		case rows[i].failed && event != leaving:
			j.count(file, "rows dropped: they are failed attempts", lineName(rows[i].line))
		case e.at-e.since > longestStayS:
			j.count(file, "rows dropped: the stay lasts over a day", lineName(rows[i].line))
		default:
			key := nameKey(names[i])
			entries[key] = append(entries[key], e)
		}
	}
	return entries
}

// entry says what a row shows. Its own start and end count for more than its word, which is then the stay's state.
func (r logRow) entry(event event) (e entry, usable bool) {
	has := func(value float64) bool { return !math.IsNaN(value) }
	either := func(first, second float64) float64 {
		if has(first) {
			return first
		}
		return second
	}
	lasted := either(r.duration, 0)
	from := either(r.start, r.at)
	switch {
	case has(from) && has(r.end):
		return entry{ap: r.ap, event: unsaid, since: from, at: r.end}, true
	case has(r.start) && lasted > 0:
		return entry{ap: r.ap, event: unsaid, since: from, at: from + lasted}, true
	case has(r.end):
		return entry{ap: r.ap, event: leaving, since: r.end - lasted, at: r.end}, true
	case event == otherEvent:
		return entry{}, false
	case (event == leaving || event == staying) && has(r.start) && has(r.at):
		return entry{ap: r.ap, event: event, since: r.start, at: r.at}, true
	case event == leaving || event == staying:
		return entry{ap: r.ap, event: event, since: from - lasted, at: from}, true
	case lasted > 0 || event == unsaid && has(r.duration):
		return entry{ap: r.ap, event: unsaid, since: from, at: from + lasted}, true
	}
	return entry{ap: r.ap, event: joining, since: from, at: from}, true
}
