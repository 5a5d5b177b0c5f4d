package viewing

import "time"

// oldestDays is how old viewing may be.
const oldestDays = 366

// shownMonths has the months that the origin's clock has shown while it counted.
type shownMonths map[string]bool

func monthsOf(marks Marks) shownMonths {
	days, shown := map[int64]bool{}, shownMonths{}
	for _, m := range marks {
		days[max(m.Day, -m.Day)] = true
	}
	for day := range days {
		shown.note(time.Unix(0, 0).AddDate(0, 0, int(day)))
	}
	return shown
}

func (s shownMonths) note(at time.Time) {
	if IsSet(at) {
		s[MonthOf(at)] = true
	}
}

// file gives the month for time that a tablet says was watched in one. A tablet that names a later month than
// the origin's, or a very old one, has a wrong clock, unless the origin's showed that month before it leapt.
func (s shownMonths) file(now time.Time, named string) string {
	present, oldest := MonthOf(now), MonthOf(now.AddDate(0, 0, -oldestDays))
	if named >= oldest && named <= present || named > present && s[named] {
		return named
	}
	for month := range s {
		if month > named && month < present { // It came here by steps.
			return present
		}
	}
	if s[named] {
		return named
	}
	return present
}
