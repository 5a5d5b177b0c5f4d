// Package tally notes when a transfer's bytes arrived. A long transfer is seldom even: it waits for
// its turn, and its link changes. So it is kept in stretches, each short enough for a row of a transfer log.
package tally

import "time"

// longest is the most that a row may cover.
const longest = 10 * time.Second

// A Stretch is some bytes, with the times of the first and the last.
type Stretch struct {
	First, Last time.Time
	Bytes       int64
}

// A Tally is one transfer's stretches, in order.
type Tally []Stretch

// Count adds bytes that have just arrived.
func (t *Tally) Count(bytes int) {
	if bytes == 0 {
		return
	}
	now := time.Now()
	if len(*t) == 0 || now.Sub((*t)[len(*t)-1].First) > longest {
		*t = append(*t, Stretch{First: now})
	}
	last := &(*t)[len(*t)-1]
	last.Last = now
	last.Bytes += int64(bytes)
}
