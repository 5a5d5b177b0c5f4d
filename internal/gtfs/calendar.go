package gtfs

import (
	"fmt"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/table"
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

// BusiestDay gives the earliest day with the most departures, among the two weeks after each day on which a service begins.
func (f *Feed) BusiestDay() (busiest time.Time, found bool) {
	departures := map[string]int{}
	for _, trip := range f.Trips {
		departures[trip.Service] += max(1, len(trip.Departures))
	}
	var most int
	var day time.Time
	for _, landmark := range slices.SortedFunc(slices.Values(f.landmarks), time.Time.Compare) {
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
			w.days[day] = row.Bool(day)
		}
		r.services[row.Text(7)] = true
		r.weekly[row.Text(7)], r.landmarks = append(r.weekly[row.Text(7)], w), append(r.landmarks, w.first)
	})
	if err != nil {
		return err
	}
	err = r.readOptional("calendar_dates.txt", table.Columns("service_id", "date", "exception_type"), func(row *table.Row) {
		day, added := date(row, 1), row.Choice(2, "1", "2") == 0
		r.services[row.Text(0)] = true
		if r.exceptions[serviceDay{row.Text(0), day.Unix()}] = added; added {
			r.landmarks = append(r.landmarks, day)
		}
	})
	if err == nil && len(r.landmarks) == 0 {
		return fmt.Errorf("%s: neither calendar.txt nor calendar_dates.txt gives a day of service", r.name)
	}
	return err
}

func date(row *table.Row, column int) time.Time {
	day, err := time.Parse("20060102", row.Text(column))
	if err != nil {
		row.Fail(column, "is not a date such as 20270131")
	}
	return day
}
