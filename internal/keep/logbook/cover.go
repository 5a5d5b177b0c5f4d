package logbook

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

// A span is an unbroken time for which one writer recorded, in Unix milliseconds. Each thing that a writer heard is in
// one of its spans, so two files whose spans don't meet count nothing twice.
type span struct {
	Writer string `json:"writer"`
	From   int64  `json:"from"`
	To     int64  `json:"to"`
}

// A cover is all that a file has, or several. It is in order of writer and time, and its spans don't touch.
type cover []span

func (c cover) with(other cover) cover {
	all := slices.Concat(c, other)
	slices.SortFunc(all, func(a, b span) int { return cmp.Or(strings.Compare(a.Writer, b.Writer), cmp.Compare(a.From, b.From)) })
	joined := all[:0]
	for _, s := range all {
		if last := len(joined) - 1; last >= 0 && joined[last].Writer == s.Writer && joined[last].To >= s.From {
			joined[last].To = max(joined[last].To, s.To)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

func (c cover) length() (ms int64) {
	for _, s := range c {
		ms += s.To - s.From
	}
	return ms
}

// shared gives the milliseconds that both have.
func (c cover) shared(other cover) (ms int64) {
	for _, a := range c {
		for _, b := range other {
			if a.Writer == b.Writer {
				ms += max(min(a.To, b.To)-max(a.From, b.From), 0)
			}
		}
	}
	return ms
}

// times gives those for which anybody recorded.
func (c cover) times() cover {
	anybody := slices.Clone(c)
	for i := range anybody {
		anybody[i].Writer = ""
	}
	return anybody.with(nil)
}

// bounds gives the first time and the last.
func (c cover) bounds() (from, to int64) {
	times := c.times()
	if len(times) == 0 {
		return 0, 0
	}
	return times[0].From, times[len(times)-1].To
}

// gaps gives the parts of a period for which nobody recorded. Each begins early by lead, unless that is before the period.
func (c cover) gaps(from, to int64, lead time.Duration) []fleetapi.Gap {
	gaps := []fleetapi.Gap{}
	add := func(begins, ends int64) {
		if begins, ends = max(begins, from), min(ends, to); begins < ends {
			gaps = append(gaps, fleetapi.Gap{Period: periodOf(begins, ends)})
		}
	}
	begins, times := from, c.times()
	for i, s := range times {
		sure := s.To
		if i < len(times)-1 || s.To < to {
			sure -= lead.Milliseconds()
		}
		if sure > s.From {
			add(begins, s.From)
			begins = sure
		}
	}
	add(begins, to)
	return gaps
}

// longestGap is the most that a time without records ages what came before. So a clock that is set years ahead costs a day.
const longestGap = 24 * time.Hour

// expiry gives the time by which a file must have ended to be too old.
func (c cover) expiry(now int64, keep time.Duration) int64 {
	left := keep.Milliseconds()
	for _, s := range slices.Backward(c.times()) {
		if s.From >= now {
			continue
		}
		ends := min(s.To, now)
		left -= min(now-ends, longestGap.Milliseconds())
		if left <= ends-s.From {
			return ends - max(left, 0)
		}
		left, now = left-(ends-s.From), s.From
	}
	return now - left
}

// An Entry is a file as other nodes hear of it.
type Entry struct {
	Name  string
	Cover cover
}

// choose gives the files to read, and what they cover together. Of two that share anything it takes the fuller, and every node the same.
func choose(entries []Entry) (chosen []Entry, all cover) {
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(b.Cover.length(), a.Cover.length()), strings.Compare(a.Name, b.Name))
	})
	for _, e := range entries {
		if e.Cover.length() > 0 && all.shared(e.Cover) == 0 {
			chosen, all = append(chosen, e), all.with(e.Cover)
		}
	}
	return chosen, all
}

func timeOf(ms int64) time.Time { return time.UnixMilli(ms).UTC() }

func periodOf(from, to int64) fleetapi.Period {
	return fleetapi.Period{From: timeOf(from), To: timeOf(to)}
}

// floorTo rounds a time down to whole hours, or the like, by UTC.
func floorTo(ms int64, unit time.Duration) int64 { return timeOf(ms).Truncate(unit).UnixMilli() }
