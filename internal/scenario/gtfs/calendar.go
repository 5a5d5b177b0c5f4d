package gtfs

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/base/table"
)

// Calendar says on which days each service runs. A day is its midnight in UTC.
type Calendar struct {
	weekly     map[string][]week
	exceptions map[serviceDay]bool
	// landmarks are the days on which some service begins or is added.
	landmarks []time.Time
}

type week struct {
	days        [7]bool // from Sunday
	first, last time.Time
}

type serviceDay struct {
	service string
	day     int64
}

// Runs reports whether a service runs on a day.
func (c Calendar) Runs(service string, day time.Time) bool {
	if runs, ok := c.exceptions[serviceDay{service, day.Unix()}]; ok {
		return runs
	}
	return slices.ContainsFunc(c.weekly[service], func(w week) bool {
		return w.days[day.Weekday()] && !day.Before(w.first) && !day.After(w.last)
	})
}

// lastDays gives the day after which each service surely runs no more.
func (c Calendar) lastDays() map[string]time.Time {
	return c.utmostDays(time.Time.After, func(w week) time.Time { return w.last })
}

// firstDays gives the day before which each service surely doesn't run.
func (c Calendar) firstDays() map[string]time.Time {
	return c.utmostDays(time.Time.Before, func(w week) time.Time { return w.first })
}

func (c Calendar) utmostDays(beyond func(a, b time.Time) bool, end func(week) time.Time) map[string]time.Time {
	utmost := map[string]time.Time{}
	reach := func(service string, day time.Time) {
		if known, has := utmost[service]; !has || beyond(day, known) {
			utmost[service] = day
		}
	}
	for service, weeks := range c.weekly {
		for _, w := range weeks {
			reach(service, end(w))
		}
	}
	for exception, runs := range c.exceptions {
		if runs {
			reach(exception.service, time.Unix(exception.day, 0))
		}
	}
	return utmost
}

// EndedBefore reports whether no trip runs on a day or later.
func (f *Feed) EndedBefore(day time.Time) bool {
	last := f.lastDays()
	return !slices.ContainsFunc(f.Trips, func(trip *Trip) bool { return !last[trip.Service].Before(day) })
}

// BusiestDay gives the earliest day with the most departures, among the two weeks after each day on which a service begins or comes back.
func (f *Feed) BusiestDay() (busiest time.Time, found bool) {
	departures := map[string]int{}
	for _, trip := range f.Trips {
		departures[trip.Service] += max(1, len(trip.Departures))
	}
	var most int
	var day time.Time
	landmarks := slices.Clone(f.landmarks)
	for exception, runs := range f.exceptions {
		if !runs {
			landmarks = append(landmarks, time.Unix(exception.day, 0).UTC().AddDate(0, 0, 1))
		}
	}
	for _, landmark := range slices.SortedFunc(slices.Values(landmarks), time.Time.Compare) {
		if day.Before(landmark) {
			day = landmark
		}
		for ; day.Before(landmark.AddDate(0, 0, 14)); day = day.AddDate(0, 0, 1) {
			var count int
			for service, n := range departures {
				if f.Runs(service, day) {
					count += n
				}
			}
			if count > most {
				busiest, most = day, count
			}
		}
	}
	return busiest, most > 0
}

func (r *reader) readCalendar() error {
	r.weekly, r.exceptions, r.services = map[string][]week{}, map[serviceDay]bool{}, map[string]bool{}
	columns := table.Columns("sunday", "monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "service_id", "start_date", "end_date")
	err := r.readOptional("calendar.txt", columns, func(row *table.Row) {
		w := week{first: date(row, 8), last: date(row, 9)}
		for day := range w.days {
			w.days[day] = row.Has(day) && row.Bool(day)
		}
		service := row.Text(7)
		if w.last.Before(w.first) {
			r.note("rows of calendar.txt give no day: they end before they start", service)
		}
		if row.Err() == nil {
			r.services[service] = true
			r.weekly[service] = append(r.weekly[service], w)
			r.landmarks = append(r.landmarks, w.first)
		}
	})
	if err != nil {
		return err
	}
	err = r.readOptional("calendar_dates.txt", table.Columns("service_id", "date", "exception_type"), func(row *table.Row) {
		service, day := row.Text(0), date(row, 1)
		added := row.Int(2, 1, 2) == 1
		if row.Err() != nil {
			return
		}
		r.services[service] = true
		r.exceptions[serviceDay{service, day.Unix()}] = added
		if added {
			r.landmarks = append(r.landmarks, day)
		}
	})
	if err == nil && len(r.landmarks) == 0 {
		return fmt.Errorf("%s: neither calendar.txt nor calendar_dates.txt gives a day of service", r.Name)
	}
	return err
}

func date(row *table.Row, column int) time.Time {
	for _, layout := range []string{"20060102", time.DateOnly, "2006/01/02"} {
		day, err := time.Parse(layout, strings.TrimSuffix(row.Text(column), ".0"))
		if err == nil {
			return day
		}
	}
	row.Fail(column, "is not a date such as 20270131")
	return time.Time{}
}
