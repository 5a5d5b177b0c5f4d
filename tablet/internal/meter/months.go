package meter

import (
	"maps"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/model/viewing"
)

const (
	// noMonth has the bytes that were spent while the month was in doubt. They go to the next that is certain.
	noMonth = "0000-00"
	// lostPrefix, and a month, mark a count of which a part was lost. Such a key sorts before noMonth.
	lostPrefix = "!"
)

// monthlyBytes is a tablet's cellular in each month. No one wrong clock gives it a fresh month.
type monthlyBytes struct {
	// months is what CellularFile has.
	months viewing.Bytes
	// month is the one that the cap is held against. Fresh bytes go to into, which is that or noMonth.
	month, into string
	// claimed is the month in which the origin is to count them.
	claimed string
	// tried is the part of noMonth's bytes that was spent while a new month was on trial.
	isOnTrial bool
	tried     int64
}

func (m *monthlyBytes) add(bytes int64) {
	m.months[m.into] += bytes
	if m.isOnTrial {
		m.tried += bytes
	}
}

// latest gives the last month that has a count.
func (m *monthlyBytes) latest() string {
	return slices.Max(append(slices.Collect(maps.Keys(m.months)), noMonth))
}

// turn takes readings of both clocks. The origin's is zero until it has been heard.
//
// A clock that is before the latest month is wrong, and of two others the earlier holds. The tablet's alone may begin
// a month on trial, since a capped tablet could otherwise never ask. The origin's first answer then settles it.
func (m *monthlyBytes) turn(own, origins time.Time) {
	if viewing.ClocksAgree(own, origins) { // The cap and the claims then turn at one moment.
		origins = own
	}
	agree := viewing.IsSet(own) && viewing.MonthOf(own) == viewing.MonthOf(origins)
	if agree {
		m.takeBackTo(viewing.MonthOf(own))
	}
	latest := m.latest()
	var believed []string
	for _, clock := range []time.Time{origins, own} {
		if viewing.IsSet(clock) && viewing.MonthOf(clock) >= latest {
			believed = append(believed, viewing.MonthOf(clock))
		}
	}
	if len(believed) == 0 {
		m.month, m.into, m.claimed = latest, noMonth, viewing.MonthOf(time.Unix(0, 0))
		return
	}
	m.month, m.into, m.claimed = slices.Min(believed), noMonth, believed[0]
	isNew := latest != noMonth && m.month != latest
	m.isOnTrial = isNew && origins.IsZero()
	switch {
	case agree, origins.IsZero() && !isNew:
		m.into, m.tried = m.month, 0
		m.move(noMonth, m.month)
	case !origins.IsZero() && isNew: // The latest month is over by both clocks, though they differ.
		m.move(noMonth, latest)
		m.months[latest] -= m.tried
		m.months[m.month], m.months[noMonth], m.tried = 0, m.tried, 0
	}
}

// takeBackTo gives a month on which both clocks agree what a wrong one has counted in later months.
func (m *monthlyBytes) takeBackTo(month string) {
	for m.latest() > month {
		m.move(m.latest(), month)
	}
}

func (m *monthlyBytes) move(from, to string) {
	for _, prefix := range []string{"", lostPrefix} {
		bytes, found := m.months[prefix+from]
		if found {
			m.months[prefix+to] += bytes
			delete(m.months, prefix+from)
		}
	}
}

// spent is what the cap is held against.
func (m *monthlyBytes) spent() int64 {
	if m.month == noMonth {
		return m.months[noMonth]
	}
	return m.months[m.month] + m.months[noMonth]
}

// isLost reports that more may have been spent.
func (m *monthlyBytes) isLost() bool { return m.months[lostPrefix+m.month] > 0 }

// lostCount stands for a file that is damaged.
func lostCount() viewing.Bytes { return viewing.Bytes{noMonth: 0, lostPrefix + noMonth: 1} }
