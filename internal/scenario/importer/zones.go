package importer

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/base/table"
)

// Clocks change on a quarter of an hour.
const quarterHourS = 900

// noZone is the name of the zone of a time that gives none.
const noZone = "no zone"

// A zone has either an offset from UTC, in seconds, or a name that gives none: CST is in Chicago, Havana and Shanghai.
type zone struct {
	offset int
	name   string
}

func (z zone) String() string {
	return cmp.Or(z.name, time.Unix(0, 0).In(time.FixedZone("", z.offset)).Format("UTC-07:00"))
}

// zones gathers those of one file's times.
type zones struct {
	// offset is that of the first.
	offset *int
	// offsets counts the times that name each offset, in each quarter of an hour.
	offsets map[float64]map[int]int
	// hours has those in which each zone is used.
	hours map[zone]map[float64]bool
}

// note takes a time, which is as if in UTC if its zone has a name. It gives seconds since 1970 in the first time's zone.
func (z *zones) note(at time.Time, in zone) float64 {
	if z.offset == nil {
		z.offset, z.offsets, z.hours = new(in.offset), map[float64]map[int]int{}, map[zone]map[float64]bool{}
	}
	seconds := float64(at.UnixMilli())/1000 + float64(*z.offset)
	if z.hours[in] == nil {
		z.hours[in] = map[float64]bool{}
	}
	z.hours[in][math.Floor(seconds/3600)] = true
	if in.name != "" {
		return seconds
	}
	quarter := math.Floor(seconds / quarterHourS)
	if z.offsets[quarter] == nil {
		z.offsets[quarter] = map[int]int{}
	}
	z.offsets[quarter][in.offset]++
	return seconds
}

// checkNames fails a file whose zones with names can't just be taken for local time.
func (z *zones) checkNames(file string, hasOffset bool) error {
	all := slices.SortedFunc(maps.Keys(z.hours), func(a, b zone) int { return strings.Compare(a.String(), b.String()) })
	for _, named := range all {
		if named.name == "" {
			continue
		}
		if hasOffset && named.name != noZone {
			return fmt.Errorf("%s has times in %s, which may or may not be the zone of --utc-offset: write their offset, as in -05:00, or no zone if they are local", file, named)
		}
		for _, other := range all {
			if other != named && (hasOffset || other.offset != 0 || !z.takeTurns(named, other)) {
				return fmt.Errorf("%s has times in %s and in %s, and doesn't say how far apart those are: write each time's offset, as in -05:00", file, named, other)
			}
		}
	}
	return nil
}

// takeTurns reports whether two zones are mostly over a day apart, as EST and EDT are.
func (z *zones) takeTurns(a, b zone) bool {
	return 2*(z.hoursNear(a, b)+z.hoursNear(b, a)) < len(z.hours[a])+len(z.hours[b])
}

// hoursNear counts those of a zone that are within a day of the other's.
func (z *zones) hoursNear(of, other zone) (near int) {
	for hour := range z.hours[of] {
		for away := -24.0; away <= 24; away++ {
			if z.hours[other][hour+away] {
				near++
				break
			}
		}
	}
	return near
}

// shifts says how far local time is ahead of a file's clock, in each quarter of an hour that the file has a time in.
type shifts map[float64]float64

// localTime gives a file's shifts.
func (j *job) localTime(file string, c *clock) (shifts, error) {
	err := c.checkNames(file, j.localOffset != nil)
	if err != nil {
		return nil, err
	}
	if j.localOffset != nil {
		all := shifts{}
		for quarter := range c.offsets {
			all[quarter] = float64(*j.localOffset - *c.offset)
		}
		return all, nil
	}
	all := c.shifts()
	if j.date == nil && j.timeOfDay == nil { // The busiest time is the same in any zone.
		return all, nil
	}
	err = cmp.Or(c.checkOneIsLocal(), j.checkAgainstOthers(file, c, all))
	if err != nil {
		return nil, fmt.Errorf("%s %w, and either may be local time: say which, as in --utc-offset +01:00", file, err)
	}
	return all, nil
}

// checkOneIsLocal fails a file with several offsets at one time, unless all but one are slips. Devices write UTC
// wherever they are, so that may have up to half.
func (z *zones) checkOneIsLocal() error {
	var inUTC, elsewhere, odd int
	overlap := false
	for _, counts := range z.offsets {
		overlap = overlap || counts[0] > 0 && len(counts) > 1
		inUTC += counts[0]
		var all, most int
		for offset, count := range counts {
			if offset != 0 {
				all, most = all+count, max(most, count)
			}
		}
		elsewhere += all
		odd += all - most
	}
	if overlap && inUTC > elsewhere {
		return fmt.Errorf("has %d times in UTC, beside %d in another zone", inUTC, elsewhere)
	}
	if odd > 0 && !table.Few(odd, elsewhere) {
		return fmt.Errorf("has %d times in one zone, beside %d in others", elsewhere-odd, odd)
	}
	return nil
}

// A fileZone is what one file takes for local time.
type fileZone struct {
	file string
	zone zone
}

// checkAgainstOthers fails a file that has another local time than an earlier one, at the same moment.
func (j *job) checkAgainstOthers(file string, c *clock, all shifts) error {
	if j.localZones == nil {
		j.localZones = map[float64]fileZone{}
	}
	for _, quarter := range slices.Sorted(maps.Keys(all)) {
		local := zone{offset: *c.offset + int(all[quarter])}
		inUTC := quarter - float64(*c.offset/quarterHourS)
		other, known := j.localZones[inUTC]
		if known && other.zone != local {
			return fmt.Errorf("is in %s, while %s is in %s", local, other.file, other.zone)
		}
		j.localZones[inUTC] = fileZone{file, local}
	}
	return nil
}

// shifts takes the offset that most times name for local time. UTC has no say within a day of
// where it stands beside another offset, since devices write it wherever they are.
func (z *zones) shifts() shifts {
	foreign := map[float64]bool{}
	for quarter, counts := range z.offsets {
		for away := 0.0; counts[0] > 0 && len(counts) > 1 && away <= daySeconds/quarterHourS; away++ {
			foreign[quarter-away], foreign[quarter+away] = true, true
		}
	}
	all := shifts{}
	for quarter, counts := range z.offsets {
		var most int
		for _, offset := range slices.Sorted(maps.Keys(counts)) {
			if counts[offset] > most && (offset != 0 || !foreign[quarter]) {
				most, all[quarter] = counts[offset], float64(offset-*z.offset)
			}
		}
	}
	return all
}

// near gives the shift at the file's nearest time within a day.
func (s shifts) near(at float64) float64 {
	quarter := math.Floor(at / quarterHourS)
	for away := 0.0; away <= daySeconds/quarterHourS && len(s) > 0; away++ {
		for _, other := range [...]float64{quarter + away, quarter - away} {
			if shift, known := s[other]; known {
				return shift
			}
		}
	}
	return 0
}
