// Package viewing counts the time for which each title is watched, and the bytes that go over cellular, exactly once.
//
// A tablet's Meter closes numbered statements, and sends them until the origin answers that it
// has saved them. The origin's Ledger takes each moment of a meter once. So a message that is lost or repeated, a
// restart at either end, or a copy of the meter, changes nothing.
package viewing

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/internal/model/withheld"
)

const (
	// Path takes a POST of a Claim and answers a Receipt, in CBOR, at an access point or the origin.
	Path = "/v1/viewing/claims"
	// MaxClaimBytes holds mostUnsaved full statements.
	MaxClaimBytes = 64 << 10
	// FirstMonth is before any tablet ran.
	FirstMonth = "2025-01"
	// MostSeconds is a month, and the most in one Entry.
	MostSeconds = 31 * 24 * 3600

	// mostBytes is the most in one Entry: a month at 16 Mbps.
	mostBytes = MostSeconds * 2_000_000
	// mostUnsaved statements wait for the origin. After that a meter goes on counting without closing any.
	mostUnsaved = 4
	// mostEntries is more titles than a passenger tries between statements. The rest wait for the next.
	mostEntries = 48

	// firstReading is what a new meter reads. An earlier release's meter numbers its statements from 1, and never gets so far.
	firstReading = 1 << 24
	// tick is the seconds in one step of a reading. A byte is one step too.
	tick = 0.001

	monthLayout = "2006-01"
)

// MonthOf names the month of a time, in UTC, as in 2030-01.
func MonthOf(at time.Time) string { return at.UTC().Format(monthLayout) }

// IsSet reports a time that is not from before any tablet ran, as that of a clock which has not been set is.
func IsSet(at time.Time) bool { return MonthOf(at) >= FirstMonth }

// StartOf gives the first moment of a month, or the zero time for what fails CheckMonth.
func StartOf(month string) time.Time {
	start, _ := time.Parse(monthLayout, month)
	return start
}

// CheckMonth refuses what MonthOf would not give.
func CheckMonth(month string) error {
	_, err := time.Parse(monthLayout, month)
	if err != nil {
		return fmt.Errorf("a month is written as 2030-01, not %.40q", month)
	}
	return nil
}

// An Entry is time for which a title was watched, or else, with no title, bytes that went over cellular.
// A release that knows no bytes refuses the latter, so they stay with their tablet.
type Entry struct {
	Month   string  `cbor:"1,keyasint"`
	Title   string  `cbor:"2,keyasint"`
	Seconds float64 `cbor:"3,keyasint"`
	Bytes   int64   `cbor:"4,keyasint,omitempty"`
}

func (e Entry) isCellular() bool { return e.Bytes != 0 }

func (e Entry) check() error {
	switch {
	case e.isCellular() && (e.Title != "" || e.Seconds != 0):
		return errors.New("an entry has either a title's time or bytes")
	case e.Bytes < 0 || e.Bytes > mostBytes:
		return fmt.Errorf("%d is not a count of cellular bytes", e.Bytes)
	case e.isCellular():
		return CheckMonth(e.Month)
	case !(e.Seconds > 0 && e.Seconds <= MostSeconds):
		return fmt.Errorf("%g s is not a viewing time", e.Seconds)
	}
	return errors.Join(title.CheckName(e.Title), CheckMonth(e.Month))
}

// A Statement never changes once it has its Number, which is the meter's reading at the end of its last entry.
// Copies of a meter may end their statements at different readings, so two can overlap.
type Statement struct {
	Number uint64 `cbor:"1,keyasint"`
	// Entries are in the order in which they were watched.
	Entries []Entry `cbor:"2,keyasint"`
}

func (s Statement) hasTime() bool {
	return slices.ContainsFunc(s.Entries, func(e Entry) bool { return !e.isCellular() })
}

// ticks gives how far entries move a reading.
func ticks(entries []Entry) uint64 {
	var seconds float64
	for _, e := range entries {
		seconds += e.Seconds
	}
	return max(uint64(math.Round(seconds/tick))+uint64(bytesIn(entries)), 1)
}

// after gives the part of the statement that comes after a lower number than its own.
func (s Statement) after(number uint64) Statement {
	length, unseen := ticks(s.Entries), s.Number-number
	if number < firstReading || unseen >= length {
		return s
	}
	rest, seen := Statement{Number: s.Number}, float64(length-unseen)
	for _, e := range s.Entries {
		overlap := min(seen, e.Seconds/tick+float64(e.Bytes))
		seen -= overlap
		if e.isCellular() {
			e.Bytes -= int64(overlap)
		} else {
			e.Seconds -= overlap * tick
		}
		if e.Seconds >= tick/2 || e.isCellular() {
			rest.Entries = append(rest.Entries, e)
		}
	}
	return rest
}

// A Claim has all of a meter's statements that the origin has not yet saved. One with none says that the meter has ended.
type Claim struct {
	// Meter is a random number, which names no tablet.
	Meter      uint64      `cbor:"1,keyasint"`
	Statements []Statement `cbor:"2,keyasint"`
	// Clock is the time of sending, in seconds since 1970, by the clock that named the entries' months. It tells time
	// that comes late from that of a clock which is behind. A Doubted meter leaves it out.
	Clock int64 `cbor:"3,keyasint,omitempty"`
	// Tablet is the name of the tablet's credential. Only an access point is believed, and it adds that only to a
	// claim with no titles, so the origin is not told who watches what.
	Tablet string `cbor:"5,keyasint,omitempty"`
	// Cluster is the tablet's at the time of sending. No other counts the claim.
	Cluster withheld.Cluster `cbor:"6,keyasint,omitempty"`
}

// Titles names all that a claim has time of.
func (c *Claim) Titles() (names []string) {
	for _, s := range c.Statements {
		for _, e := range s.Entries {
			if !e.isCellular() {
				names = append(names, e.Title)
			}
		}
	}
	return names
}

// A Receipt says up to which number the origin has saved a meter's statements.
type Receipt struct {
	Saved uint64 `cbor:"1,keyasint"`
	// Signature is the origin's, of Message. An access point could otherwise make a tablet drop its statements.
	Signature []byte `cbor:"2,keyasint,omitempty"`
	// Excess tells the ledger's caller of more cellular than could have been spent, which waits. It is not sent.
	Excess Excess `cbor:"-"`
}

// Message is what the origin signs of a meter's receipt.
func (r Receipt) Message(meter uint64) []byte { return fmt.Appendf(nil, "%d %d", meter, r.Saved) }

// Check refuses a claim that no Meter makes.
func (c *Claim) Check() error {
	if len(c.Statements) > mostUnsaved {
		return fmt.Errorf("a claim has at most %d statements", mostUnsaved)
	}
	for _, s := range c.Statements {
		if len(s.Entries) > mostEntries {
			return fmt.Errorf("a statement has at most %d entries", mostEntries)
		}
		for _, e := range s.Entries {
			err := e.check()
			if err != nil {
				return err
			}
		}
	}
	hasBytes := slices.ContainsFunc(c.Statements, func(s Statement) bool { return bytesIn(s.Entries) > 0 })
	if hasBytes && len(c.Titles()) > 0 {
		return errors.New("a claim has either titles or cellular")
	}
	return nil
}

// Seconds has the time watched, by title.
type Seconds map[string]float64

// Plus gives the sum of two.
func (s Seconds) Plus(other Seconds) Seconds {
	sum := make(Seconds, len(s))
	maps.Copy(sum, s)
	for name, seconds := range other {
		sum[name] += seconds
	}
	return sum
}
