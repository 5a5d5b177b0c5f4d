package logbook

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/model/experience"
)

const (
	// copySlack is the most by which two leaders' times for one incident differ.
	copySlack = time.Minute
	// longestPart is about the longest that one report tells of an incident.
	longestPart = experience.LongestIncident*time.Second + time.Minute
	// sameIncident is the longest break within one, and sameOutage within one that a change of leader has cut in two.
	sameIncident, sameOutage = 5 * time.Second, 10 * time.Minute
)

// A part is what one report told of an incident.
type part struct {
	fleetapi.Incident
	mark int64
}

func compareParts(a, b *part) int {
	return cmp.Or(a.From.Compare(b.From), strings.Compare(a.Vehicle, b.Vehicle), cmp.Compare(a.mark, b.mark))
}

// Incidents gives those that began in the period, in order of time. A limit keeps the latest.
func (b *Book) Incidents(ctx context.Context, s fleetapi.Search) (fleetapi.History[fleetapi.Incident], error) {
	return ask(ctx, b, s, ofIncidents, func(q *question) ([]fleetapi.Incident, bool, error) {
		for most := 2 * q.limit(); ; most *= 8 { // An incident may have any number of parts.
			parts, wholeFrom, err := q.latestParts(ctx, min(most, fleetapi.MostRows))
			parts = slices.DeleteFunc(parts, func(p *part) bool { return p.From.UnixMilli() < q.from })
			rows := slices.DeleteFunc(joinParts(parts), func(i fleetapi.Incident) bool { return i.From.Before(wholeFrom) })
			if isCut := !wholeFrom.IsZero(); err != nil || !isCut || len(rows) >= q.limit() || most >= fleetapi.MostRows {
				return rows[max(len(rows)-q.limit(), 0):], isCut || len(rows) > q.limit(), err
			}
		}
	})
}

// latestParts gives at least so many, in order. If it leaves out any of the period, incidents are whole only from a time on.
func (q *question) latestParts(ctx context.Context, most int) (parts []*part, wholeFrom time.Time, err error) {
	var mu sync.Mutex
	var since atomic.Int64 // It rises once there are enough later ones.
	since.Store(q.from - copySlack.Milliseconds())
	trim := func() {
		parts = distinctParts(parts)
		if len(parts) <= most {
			return
		}
		enough := parts[len(parts)-most].From
		needed := enough.Add(-longestPart)
		first, _ := slices.BinarySearchFunc(parts, needed, func(p *part, t time.Time) int { return p.From.Compare(t) })
		if first > 0 && parts[first-1].From.UnixMilli() >= q.from {
			parts, wholeFrom = parts[first:], enough
			since.Store(needed.UnixMilli())
		}
	}
	trimAt := 2 * most
	err = q.read(ctx, reading{
		table: q.incidentsOf, since: since.Load, until: q.to,
		visit: func(r *shardReader) error {
			found := q.partsIn(r, since.Load())
			mu.Lock()
			defer mu.Unlock()
			if parts = append(parts, found...); len(parts) > trimAt {
				trim()
				trimAt = 2 * max(most, len(parts))
			}
			return nil
		},
	})
	trim()
	return parts, wholeFrom, err
}

// incidentsOf picks the table that is in order of a name that is asked for.
func (q *question) incidentsOf(f *file) (*table, string) {
	switch {
	case q.Vehicle == "" && q.Site != "" && !f.lacks(incidentsBySite):
		return incidentsBySite, q.Site
	case q.Vehicle == "" && q.Line != "" && !f.lacks(incidentsByLine):
		return incidentsByLine, q.Line
	}
	return incidentTable, q.Vehicle
}

func (q *question) partsIn(r *shardReader, since int64) (found []*part) {
	type filter struct {
		column *textColumn
		wanted string
	}
	var filters []filter
	for column, wanted := range map[int]string{incidentVehicle: q.Vehicle, incidentLine: q.Line, incidentSite: q.Site} {
		if wanted != "" {
			filters = append(filters, filter{r.text(column), wanted})
		}
	}
rows:
	for row := range r.rows {
		for _, f := range filters {
			if string(f.column.at(row)) != f.wanted {
				continue rows
			}
		}
		from := r.number(incidentFrom)[row]
		if from < since || from >= q.to {
			continue
		}
		text := func(column int) string { return string(r.text(column).at(row)) }
		number := func(column int) float64 { return r.table.numbers[column].load(r.number(column)[row]) }
		found = append(found, &part{mark: r.number(incidentMark)[row], Incident: fleetapi.Incident{
			Period: periodOf(from, from+r.number(incidentLasted)[row]), Kind: text(incidentKind), Vehicle: text(incidentVehicle), Line: text(incidentLine),
			Count: int(number(incidentCount)), Seconds: number(incidentWait), Cause: text(incidentCause), Site: text(incidentSite), Next: text(incidentNext),
			Lon: number(incidentLon), Lat: number(incidentLat), Cellular: text(incidentCellular),
		}})
	}
	return found
}

// distinctParts sorts them, and keeps the first copy of each.
func distinctParts(parts []*part) []*part {
	type identity struct {
		mark                int64
		vehicle, line, kind string
	}
	slices.SortFunc(parts, compareParts)
	seen := map[identity]time.Time{}
	return slices.DeleteFunc(parts, func(p *part) bool {
		id := identity{p.mark, p.Vehicle, p.Line, p.Kind}
		first, isKnown := seen[id]
		if isKnown && p.mark != 0 && p.From.Sub(first) <= copySlack {
			return true
		}
		seen[id] = p.From
		return false
	})
}

// joinParts makes one incident of those that a named vehicle told of in several reports, or by several tablets.
func joinParts(parts []*part) (incidents []fleetapi.Incident) {
	type story struct{ vehicle, line, kind, cause, site string }
	lastOf := map[story]int{}
	for _, p := range parts {
		of := story{p.Vehicle, p.Line, p.Kind, p.Cause, p.Site}
		at, isKnown := lastOf[of]
		if !isKnown || p.Vehicle == "" || p.From.Sub(incidents[at].To) > sameIncident {
			lastOf[of] = len(incidents)
			incidents = append(incidents, p.Incident)
			continue
		}
		i := &incidents[at]
		i.Count, i.Seconds = i.Count+p.Count, math.Round(10*(i.Seconds+p.Seconds))/10
		if p.To.After(i.To) {
			i.To = p.To
		}
		if i.Next == "" && p.Next != "" {
			i.Next, i.Lon, i.Lat = p.Next, p.Lon, p.Lat
		}
	}
	return incidents
}

// Outages gives those that overlap the period, in order of time, each to its end. A limit keeps the latest.
func (b *Book) Outages(ctx context.Context, s fleetapi.Search) (fleetapi.History[fleetapi.Outage], error) {
	return ask(ctx, b, s, ofOutages, func(q *question) ([]fleetapi.Outage, bool, error) {
		until := q.to + sameOutage.Milliseconds()
		parts, err := q.outageParts(ctx, q.from-sameOutage.Milliseconds(), until, func(o *outage) bool { return matches(q.Site, o.site) })
		outages := q.joinOutages(parts)
		unended, since := map[faultAt]bool{}, int64(math.MaxInt64)
		for _, o := range outages {
			if o.lasts && o.to >= q.to {
				unended[o.faultAt], since = true, min(since, o.to)
			}
		}
		if err == nil && len(unended) > 0 { // Later leaders have the rest of them.
			parts, err = q.outageParts(ctx, since, math.MaxInt64, func(o *outage) bool { return o.from >= until && unended[o.faultAt] })
			outages = q.joinOutages(append(outages, parts...))
		}
		outages = slices.DeleteFunc(outages, func(o *outage) bool { return o.from >= q.to || o.to < q.from })
		spare := max(len(outages)-q.limit(), 0)
		rows := make([]fleetapi.Outage, len(outages)-spare)
		for i, o := range outages[spare:] {
			rows[i] = fleetapi.Outage{Period: periodOf(o.from, o.to), Site: o.site, Fault: o.fault, Lasts: o.lasts}
		}
		return rows, spare > 0, err
	})
}

type faultAt struct{ site, fault string }

type outage struct {
	from, to int64
	faultAt
	lasts bool
}

// outageParts gives what each leader saw of those that are wanted, and overlap two times, as distinctOutages leaves it.
func (q *question) outageParts(ctx context.Context, since, until int64, isWanted func(*outage) bool) ([]*outage, error) {
	const most = 2 * fleetapi.MostRows
	var mu sync.Mutex
	var parts []*outage
	err := q.read(ctx, reading{
		table: func(*file) (*table, string) { return outageTable, q.Site }, since: func() int64 { return since }, until: until,
		visit: func(r *shardReader) error {
			rows := outageTable.newBlock()
			r.copyTo(rows)
			var found []*outage
			for row, site := range rows.texts[outageSite] {
				o := &outage{rows.numbers[outageFrom][row], rows.numbers[outageTo][row], faultAt{site, rows.texts[outageFault][row]}, rows.numbers[outageLasts][row] != 0}
				if o.from < until && o.to >= since && isWanted(o) {
					found = append(found, o)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if parts = append(parts, found...); len(parts) > most+most/2 {
				if parts = distinctOutages(parts); len(parts) > most {
					return ErrTooMany
				}
			}
			return nil
		},
	})
	return distinctOutages(parts), err
}

// distinctOutages sorts them by time. Each file tells of one for as long as it lasts, and the last word is kept.
func distinctOutages(parts []*outage) []*outage {
	slices.SortFunc(parts, func(a, b *outage) int {
		switch {
		case a.from != b.from:
			return cmp.Compare(a.from, b.from)
		case a.faultAt != b.faultAt:
			return cmp.Or(strings.Compare(a.site, b.site), strings.Compare(a.fault, b.fault))
		case a.lasts == b.lasts:
			return cmp.Compare(b.to, a.to)
		case a.lasts:
			return 1
		}
		return -1
	})
	return slices.CompactFunc(parts, func(a, b *outage) bool { return a.from == b.from && a.faultAt == b.faultAt })
}

// joinOutages takes them in order of time, and joins one that a leader never saw end to what the next leader found from the
// start. If anybody has recorded a time between the two, the site was not known to have the fault then.
func (q *question) joinOutages(parts []*outage) []*outage {
	const slack = 1000 // ms
	unended := map[faultAt]*outage{}
	return slices.DeleteFunc(parts, func(p *outage) (isJoined bool) {
		whole := unended[p.faultAt]
		switch {
		case whole == nil || p.from-whole.to > sameOutage.Milliseconds() || q.recorded.shared(cover{{From: whole.to, To: p.from}}) > slack:
			whole = p
		case p.to > whole.to:
			whole.to, whole.lasts = p.to, p.lasts
		}
		if whole.lasts {
			unended[p.faultAt] = whole
		} else {
			delete(unended, p.faultAt)
		}
		return whole != p
	})
}
