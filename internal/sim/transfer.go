package sim

import (
	"math"

	"velmora.example/roadside.git/internal/sim/score"
)

// A transfer moves bytes at a rate that may change, and logs them.
type transfer struct {
	row  score.Row // with the times of the bytes that are not yet logged
	size float64
	// moved counts all bytes so far, and logged those that are in rows.
	moved  float64
	logged int64
	// ready is when the first byte can arrive, a round trip after the request.
	ready, rate float64
}

// longestPause is the longest idle time within one row, in seconds.
const longestPause = 2

// endsAt gives the time of the last byte at the present rate.
func (t *transfer) endsAt(now float64) float64 {
	if t.rate <= 0 {
		return math.Inf(1)
	}
	return max(now, t.ready) + (t.size-t.moved)/t.rate
}

func (t *transfer) done() bool { return t.moved >= t.size }

// delay holds a running transfer up, while other bytes have its link.
func (t *transfer) delay(now, seconds float64) {
	if t.rate > 0 {
		t.ready = max(t.ready, now) + seconds
	}
}

// move runs the transfer from one time to another, and gives the bytes that it moved.
func (t *transfer) move(from, to float64, rows *score.Shard) float64 {
	end := t.endsAt(from)
	if from = max(from, t.ready); t.rate <= 0 || to < from || to == from && end > to {
		return 0
	}
	if t.moved == 0 || from-t.row.End > longestPause || to-t.row.Start > score.MaxRowSeconds {
		t.log(rows)
		t.row.Start = from
	}
	before := t.moved
	if t.moved += t.rate * (to - from); end <= to {
		t.moved = t.size
	}
	t.row.End = min(to, end)
	return t.moved - before
}

// log writes a row for the bytes that have none yet.
func (t *transfer) log(rows *score.Shard) {
	if t.row.Bytes = int64(t.moved) - t.logged; t.row.Bytes > 0 {
		t.logged += t.row.Bytes
		rows.Add(t.row)
	}
}
