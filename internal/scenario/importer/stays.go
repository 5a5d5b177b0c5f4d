package importer

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// openStayS is how long a client is assumed to stay after it was last seen, if it is never seen to leave.
	openStayS = 40
	// longestStayS lets a bus stand in its depot overnight. A longer stay has a wild start or end.
	longestStayS = daySeconds
	// logSlackS is how far apart a server may stamp two rows about one moment.
	logSlackS = 3
)

// An entry says that a client was on an access point from since until at, and what happened then.
// If that is unsaid, it is a whole stay.
type entry struct {
	ap        int32
	event     event
	since, at float64
}

// moment is when an entry takes effect.
func (e entry) moment() float64 {
	if e.event == unsaid {
		return e.since
	}
	return e.at
}

// A stay that is open has lasted until its "to" at least.
type stay struct {
	leg
	open bool
}

// stays turns one client's entries into stays that never overlap.
func (j *job) stays(file string, entries []entry) []leg {
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.moment(), b.moment()), cmp.Compare(a.event, b.event), cmp.Compare(a.at, b.at), cmp.Compare(a.ap, b.ap),
			cmp.Compare(a.since, b.since))
	})
	var stays []stay
	for i, e := range entries {
		if k := continued(stays, e); k >= 0 {
			stays[k].to = max(stays[k].to, e.at)
			stays[k].open = stays[k].open && (e.event == joining || e.event == staying)
			continue
		}
		if e.event == leaving && e.since == e.at {
			if !joinsThen(entries[i+1:], e) {
				j.count(file, "rows dropped: the client leaves an access point that it is not on", wallClock(e.at))
			} else {
				stays = append(stays, stay{leg: leg{ap: e.ap, from: e.at, to: e.at}})
			}
			continue
		}
		stays = append(stays, begun(stays, e))
	}
	return j.closeStays(file, stays)
}

// continued finds the stay that an entry tells more of, or gives -1.
func continued(stays []stay, e entry) int {
	last := len(stays) - 1
	if last < 0 {
		return -1
	}
	latest := stays[last]
	switch {
	case latest.ap != e.ap:
		// After a roam, the old access point's report may come late.
		if e.event == leaving && last > 0 && stays[last-1].ap == e.ap && stays[last-1].open && e.at-latest.from <= openStayS {
			return last - 1
		}
		return -1
	case e.event == joining: // Association, authentication and accounting may each log it.
		if latest.open && e.at-latest.to <= logSlackS || e.at == latest.from {
			return last
		}
	case e.event == unsaid:
		if e.since < latest.to || latest.open && e.since-latest.from <= logSlackS {
			return last
		}
	case e.since == e.at && latest.open, e.since <= latest.from+logSlackS, e.since < latest.to-logSlackS:
		return last
	}
	return -1
}

// joinsThen reports whether the client joins in the very second in which it leaves: a stay too short to show.
func joinsThen(later []entry, e entry) bool {
	for _, other := range later {
		if other.moment() != e.at {
			break
		}
		if other.event == joining && other.ap == e.ap {
			return true
		}
	}
	return false
}

// begun gives the stay that an entry opens. A RADIUS session may go on across roams, and then its
// time is not all spent on the access point that reports it.
func begun(stays []stay, e entry) stay {
	s := stay{leg{ap: e.ap, from: e.since, to: e.at}, e.event == joining || e.event == staying}
	if last := len(stays) - 1; last >= 0 && e.event != unsaid && e.since <= stays[last].from+logSlackS {
		s.from = max(e.since, stays[last].to, e.at-openStayS)
		if stays[last].open && e.event != joining {
			s.from = max(s.from, (stays[last].to+e.at)/2)
		}
	}
	return s
}

func (j *job) closeStays(file string, stays []stay) (legs []leg) {
	slices.SortStableFunc(stays, func(a, b stay) int { return cmp.Compare(a.from, b.from) })
	for i, s := range stays {
		if s.open {
			s.to += openStayS
			j.count(file, fmt.Sprintf("stays have no end: they last until the client's next, and at most %d s more", openStayS), wallClock(s.from))
		}
		if i+1 < len(stays) && s.to > stays[i+1].from {
			s.to = stays[i+1].from
			if !s.open {
				j.count(file, "stays shortened: the client's next had begun", wallClock(s.from))
			}
		}
		if s.to-s.from >= shortestStayS {
			legs = append(legs, s.leg)
		} else {
			j.count(file, "stays dropped: they take no time", wallClock(s.from))
		}
	}
	return legs
}
