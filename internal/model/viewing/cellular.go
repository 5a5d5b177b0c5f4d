package viewing

import (
	"maps"
	"time"
)

// Bytes has what went over cellular, by month.
type Bytes map[string]int64

// Plus gives the sum of two.
func (b Bytes) Plus(other Bytes) Bytes {
	sum := make(Bytes, len(b))
	maps.Copy(sum, b)
	for month, bytes := range other {
		sum[month] += bytes
	}
	return sum
}

// Total is the bytes of all months.
func (b Bytes) Total() (total int64) {
	for _, bytes := range b {
		total += bytes
	}
	return total
}

// IsPressing reports whether fresh bytes should be passed on before their turn, since they add over 1% to a month's count.
func IsPressing(fresh, counted int64) bool { return fresh > counted/100 }

// monthOfBytes gives the one month for bytes that a tablet says it spent in a month. Tablets name it by the origin's
// clock, which each answer over cellular tells them.
func monthOfBytes(named string, now time.Time) string {
	if named < FirstMonth || named > MonthOf(now.Add(clockSlack)) {
		return MonthOf(now)
	}
	return named
}

// OpenBytes gives the cellular that is in no statement yet.
func (m *Meter) OpenBytes() int64 { return bytesIn(m.Open) }

// UnsettledBytes gives the cellular that the origin has not saved.
func (m *Meter) UnsettledBytes() int64 {
	bytes := m.OpenBytes()
	for _, s := range m.Claim.Statements {
		bytes += bytesIn(s.Entries)
	}
	return bytes
}

func bytesIn(entries []Entry) (bytes int64) {
	for _, e := range entries {
		bytes += e.Bytes
	}
	return bytes
}
