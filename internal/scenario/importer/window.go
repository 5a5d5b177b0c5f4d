package importer

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const daySeconds = 24 * 3600

func (j *job) readStart() error {
	if j.Date != "" {
		date, err := time.Parse(time.DateOnly, j.Date)
		if err != nil {
			return fmt.Errorf("the date %q is not one such as 2027-01-31", j.Date)
		}
		j.date = &date
	}
	if j.Start != "" {
		start, err := time.Parse("15:04", j.Start)
		if err != nil {
			return fmt.Errorf("the start %q is not a time of day such as 17:00", j.Start)
		}
		j.timeOfDay = new(float64(start.Hour()*3600 + start.Minute()*60))
	}
	if j.UTCOffset != "" {
		zoned, err := time.Parse("Z07:00", j.UTCOffset)
		if err != nil {
			return fmt.Errorf("the offset %q is not one such as +01:00", j.UTCOffset)
		}
		_, offset := zoned.Zone()
		j.localOffset = &offset
	}
	return nil
}

// fitToRecordings shortens history and the run alike if no recording is long enough for them.
func (j *job) fitToRecordings() {
	var longest float64
	for _, r := range j.recordings {
		times := r.activity().times
		if day := j.dayOf(r); day != nil {
			times = slices.DeleteFunc(times, func(at float64) bool { return r.local(at) < *day || r.local(at) > *day+daySeconds })
		}
		longest = max(longest, longestStretch(times))
	}
	if share := longest / (j.HistoryS + j.WarmupS + j.ScoredS); share > 0 && share < 1 && j.timeOfDay == nil {
		j.HistoryS, j.WarmupS, j.ScoredS = math.Ceil(share*j.HistoryS), math.Floor(share*j.WarmupS), math.Ceil(share*j.ScoredS)
		j.tell("", "the traffic covers only %.0f s, so history and the run are shortened to fit", longest)
	}
}

// longestStretch gives the most time that passes without a pause of over a day, so that a few rows
// dated 1970 don't pass for decades of traffic.
func longestStretch(times []float64) (longest float64) {
	start := 0
	for i := 1; i < len(times); i++ {
		if times[i]-times[i-1] > daySeconds {
			start = i
		}
		longest = max(longest, times[i]-times[start])
	}
	return longest
}

// dayOf gives the midnight of the day on which the run must begin, or nil for any.
func (j *job) dayOf(r *recording) *float64 {
	if j.date != nil {
		return new(float64(j.date.Unix()))
	}
	return r.day
}

// chooseStart gives the allowed start at which the quieter of history and the scored window is busiest.
func (j *job) chooseStart(r *recording) (float64, error) {
	a, day := r.activity(), j.dayOf(r)
	var best, most float64
	for _, start := range j.startsToTry(r, a) {
		if day != nil && (r.local(start) < *day || r.local(start) >= *day+daySeconds) {
			continue
		}
		if busy := min(a.mean(start-j.HistoryS, start), a.mean(start+j.WarmupS, start+j.WarmupS+j.ScoredS)); busy > most*1.001+1e-6 {
			best, most = start, busy
		}
	}
	if most == 0 {
		return 0, fmt.Errorf("%s: no start fits the date and time asked for: its traffic, from %s to %s, must fall in both history and the scored window",
			r.file, wallClock(r.local(a.times[0])), wallClock(r.local(a.times[len(a.times)-1])))
	}
	return best, nil
}

// startsToTry lists, in order, the starts at which history or the run lines up with some leg's beginning or end.
func (j *job) startsToTry(r *recording, a activity) (starts []float64) {
	for i, at := range a.times {
		if i > 0 && at-a.times[i-1] < 1 {
			continue
		}
		if j.timeOfDay != nil {
			wall := math.Floor(r.local(at)/daySeconds)*daySeconds + *j.timeOfDay
			starts = append(starts, wall-r.shifts.near(wall-r.shifts.near(at)))
		} else {
			starts = append(starts, math.Floor(at), math.Floor(at+j.HistoryS), math.Floor(at-j.WarmupS-j.ScoredS))
		}
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// activity counts a recording's vehicle-seconds over time.
type activity struct {
	times []float64 // when a leg begins or ends, in order
	total []float64 // vehicle-seconds up to each of those
}

func (r *recording) activity() (a activity) {
	change := map[float64]float64{}
	for _, v := range r.vehicles {
		for _, l := range v.legs {
			change[l.from]++
			change[l.to]--
			a.times = append(a.times, l.from, l.to)
		}
	}
	slices.Sort(a.times)
	a.times = slices.Compact(a.times)
	a.total = make([]float64, len(a.times))
	var active float64
	for i := 1; i < len(a.times); i++ {
		active += change[a.times[i-1]]
		a.total[i] = a.total[i-1] + active*(a.times[i]-a.times[i-1])
	}
	return a
}

// mean gives the mean number of active vehicles between two times.
func (a activity) mean(from, to float64) float64 { return (a.until(to) - a.until(from)) / (to - from) }

func (a activity) until(at float64) float64 {
	next, _ := slices.BinarySearch(a.times, at)
	if next == 0 || next == len(a.times) {
		return a.total[max(next-1, 0)]
	}
	share := (at - a.times[next-1]) / (a.times[next] - a.times[next-1])
	return a.total[next-1] + share*(a.total[next]-a.total[next-1])
}

func wallClock(at float64) string { return time.Unix(int64(at), 0).UTC().Format(time.DateTime) }
