package viewing

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A Meter is a tablet's end. Only the run that drew its number may Add to it: a saved one may have been copied.
// Time is only ever added at the end, so a copy has just the start of what that run counts, which the origin takes once.
type Meter struct {
	Claim Claim `cbor:"1,keyasint"`
	// Last is the number of the last statement, and Open is what has been watched since.
	Last uint64  `cbor:"2,keyasint"`
	Open []Entry `cbor:"3,keyasint"`
	// Sides have one title each. Without them, players of two titles at once would fill Open faster than it can be sent.
	Sides []*Meter `cbor:"16,keyasint,omitempty"`
	// Doubted is set if a clock that was seen to be wrong has named the month of any time that is unsettled.
	Doubted bool `cbor:"17,keyasint,omitempty"`
}

// NewMeter takes a number that no other meter has.
func NewMeter(number uint64) Meter { return Meter{Claim: Claim{Meter: number}, Last: firstReading} }

// Parts gives the meter and its sides, each of which has a claim of its own.
func (m *Meter) Parts() []*Meter { return append([]*Meter{m}, m.Sides...) }

// HasClosed reports a part that has made a statement.
func (m *Meter) HasClosed() bool { return m.Last != 0 && m.Last != firstReading }

// Add counts time watched, or bytes spent. One meter takes only one of the two.
func (m *Meter) Add(e Entry) {
	isFull := len(m.Open) >= mostEntries
	if isFull && !m.endsWith(e) && slices.ContainsFunc(m.Open, e.isLike) {
		m.sideFor(e.Title).append(e)
		return
	}
	m.append(e)
}

func (e Entry) isLike(other Entry) bool { return e.Month == other.Month && e.Title == other.Title }

func (m *Meter) endsWith(e Entry) bool { return len(m.Open) > 0 && m.Open[len(m.Open)-1].isLike(e) }

func (m *Meter) append(e Entry) {
	if !m.endsWith(e) {
		m.Open = append(m.Open, Entry{Month: e.Month, Title: e.Title})
	}
	last := &m.Open[len(m.Open)-1]
	last.Seconds = min(last.Seconds+e.Seconds, MostSeconds)
	last.Bytes = min(last.Bytes+e.Bytes, mostBytes)
}

// sideFor gives the same number to a title's side in every clone of the meter.
func (m *Meter) sideFor(title string) *Meter {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(title), m.Claim.Meter))
	side := NewMeter(binary.BigEndian.Uint64(sum[:]))
	at := slices.IndexFunc(m.Sides, func(other *Meter) bool { return other.Claim.Meter == side.Claim.Meter })
	if at >= 0 {
		return m.Sides[at]
	}
	m.Sides = append(m.Sides, &side)
	return &side
}

// Close makes a statement of what is open in a part, if there is room for one.
func (m *Meter) Close() {
	n := min(len(m.Open), mostEntries)
	if n == 0 || len(m.Claim.Statements) == mostUnsaved {
		return
	}
	if m.Last < firstReading { // An earlier release's meter: its copies may be closed by that release.
		m.Last++
	} else {
		m.Last += ticks(m.Open[:n])
	}
	m.Claim.Statements = append(m.Claim.Statements, Statement{m.Last, slices.Clone(m.Open[:n])})
	m.Open = m.Open[n:]
}

// CloseAll makes as many statements as a claim can have.
func (m *Meter) CloseAll() {
	for range mostUnsaved {
		m.Close()
	}
}

// Settle forgets all of a part that the origin has saved. That includes open entries, which an earlier start may have sent.
func (m *Meter) Settle(r Receipt) {
	isSaved := func(s Statement) bool { return s.Number <= r.Saved }
	m.Claim.Statements = slices.DeleteFunc(m.Claim.Statements, isSaved)
	for m.Last < r.Saved && len(m.Open) > 0 {
		m.Close()
		m.Claim.Statements = slices.DeleteFunc(m.Claim.Statements, isSaved)
	}
}

// Unsettled gives the parts with time that the origin has not saved.
func (m *Meter) Unsettled() []*Meter {
	return slices.DeleteFunc(m.Parts(), func(part *Meter) bool { return len(part.Open)+len(part.Claim.Statements) == 0 })
}

// IsSettled reports a meter all of whose time the origin has saved.
func (m *Meter) IsSettled() bool { return len(m.Unsettled()) == 0 }

// Clone gives a copy that later changes leave alone.
func (m *Meter) Clone() *Meter {
	clone := &Meter{Claim: Claim{Meter: m.Claim.Meter, Statements: slices.Clone(m.Claim.Statements)}, Last: m.Last, Open: slices.Clone(m.Open)}
	clone.Doubted = m.Doubted
	for _, side := range m.Sides {
		clone.Sides = append(clone.Sides, side.Clone())
	}
	return clone
}
