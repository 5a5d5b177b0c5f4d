package viewing

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"
)

const (
	// mostMeters is four times the reference city's tablets, each replaced twice within keptDays.
	mostMeters = 1 << 21
	// mostEnded bounds the marks of meters that have ended, which only a copy of a tablet's spool can still need.
	// No mark goes by its age alone, since the origin's clock may be wrong.
	// Each start of a tablet makes one. More remembers them for longer, and makes each save larger.
	mostEnded = 1 << 18
	// mostPending bounds the titles, in all months together, that wait to be saved.
	mostPending = 1 << 19
	// keptDays is the silence after which a meter counts as ended. Once it is forgotten, it may repeat what it last sent.
	keptDays = 400
)

// ErrFull means that a claim should be sent again later.
var ErrFull = errors.New("the ledger of viewing time is full")

var errNoClock = errors.New("neither the origin's clock nor the tablet's has been set")

// Marks says, for each meter, how far its statements have been counted.
type Marks map[uint64]Mark

// A Mark is the number of a meter's last statement, and the day since 1970 on which it was counted, or the meter first heard of.
// For a meter that has ended, Day is that on which it was last heard of, negated.
type Mark struct {
	_      struct{} `cbor:",toarray"`
	Number uint64
	Day    int64
}

// idle gives the time that has surely passed since the mark's day.
func (m Mark) idle(now time.Time) time.Duration {
	nextDay := time.Unix(0, 0).UTC().AddDate(0, 0, int(max(m.Day, -m.Day))+1)
	return max(now.Sub(nextDay), 0)
}

// A Ledger is the origin's end. It is not safe for concurrent use.
type Ledger struct {
	saved, counted Marks
	// pending has, by book, what has been counted and not saved.
	pending map[string]Seconds
	entries int
	// cellular has the bytes that have been counted and not saved.
	cellular Bytes
	// unsaved is set if a statement has been taken since the last batch, even one of which nothing counts.
	unsaved bool
	allowed allowances
	modems  modems
	// unchecked is nil unless earlier marks are lost.
	unchecked, savedUnchecked *Unchecked
}

// A Batch is what to save, all or nothing: time to add to each book, bytes to add to each month, and marks to replace the old.
type Batch struct {
	Months   map[string]Seconds
	Cellular Bytes
	Marks    Marks
	// Unchecked is saved with the marks.
	Unchecked *Unchecked
}

// Unpublished says which of a claim's titles the catalogue has never had. Their time is dropped.
type Unpublished struct {
	Titles []string
	// MayBeLost is set if the catalogue has gone back to a backup. Their time is then kept apart, in case they return.
	MayBeLost bool
}

// NewLedger continues from the marks that were last saved.
func NewLedger(saved Marks) *Ledger {
	l := &Ledger{saved: saved, counted: Marks{}, pending: map[string]Seconds{}, cellular: Bytes{}, modems: modems{}}
	l.allowed = allowances{meters: map[uint64]time.Time{}, senders: map[string]time.Time{}}
	maps.Copy(l.counted, saved)
	return l
}

func dayOf(at time.Time) int64 { return at.Unix() / (24 * 3600) }

// Take counts what is new in a claim that has passed Check, as far as it could have been watched or spent
// by now. The rest is counted when it comes again later.
func (l *Ledger) Take(clock time.Time, from Sender, c *Claim, unpublished Unpublished) (Receipt, error) {
	l.allowed.follow(clock)
	now := clock
	if !IsSet(now) {
		now = c.latestMonth()
	}
	if !IsSet(now) && len(c.Statements) > 0 {
		return Receipt{}, errNoClock
	}
	mark, known := l.counted[c.Meter]
	if !known && len(l.counted) >= mostMeters || l.entries >= mostPending {
		return Receipt{}, ErrFull
	}
	if known && IsSet(now) && (len(c.Statements) == 0 || mark.Day < 0) {
		l.counted[c.Meter] = Mark{Number: mark.Number, Day: -dayOf(now)}
	}
	if !known && len(c.Statements) > 0 { // Its wait, if it has one, then outlasts this leader.
		mark.Day = dayOf(now)
		l.counted[c.Meter] = mark
	}
	receipt := Receipt{Saved: l.saved[c.Meter].Number}
	for _, s := range c.Statements {
		if s.Number <= l.counted[c.Meter].Number {
			continue
		}
		s = s.after(l.counted[c.Meter].Number)
		if bytes := bytesIn(s.Entries); bytes > 0 {
			receipt.Excess = l.modems.spend(clock, from, float64(bytes))
		}
		l.allowed.meet(clock, c.Meter, mark.idle(clock))
		if receipt.Excess != NoExcess || s.hasTime() && !l.allowed.spend(clock, from.Credential, c.Meter, s) {
			break
		}
		l.counted[c.Meter] = Mark{Number: s.Number, Day: dayOf(now)}
		l.unsaved = true
		taken := Taken{Meter: c.Meter, Statement: s, Clock: c.Clock, Now: now.Unix(), Unpublished: unpublished}
		if l.saved[c.Meter].Number == 0 && l.unchecked.note(taken) {
			l.enter(taken, 1, UnsurePrefix)
		} else {
			l.enter(taken, 1, "")
		}
	}
	return receipt, nil
}

// enter adds a statement to the books, or with a sign of -1 takes it out. prefix goes before each period of time.
func (l *Ledger) enter(taken Taken, sign int64, prefix string) {
	now := time.Unix(taken.Now, 0)
	for _, e := range taken.Statement.Entries {
		if e.isCellular() {
			l.cellular[monthOfBytes(e.Month, now)] += sign * e.Bytes
			continue
		}
		e.Seconds *= float64(sign)
		l.file(now, prefix+periodOf(e.Month, taken.Clock, now), e, taken.Unpublished)
	}
}

// latestMonth gives the start of the latest month that a claim names.
func (c *Claim) latestMonth() time.Time {
	var latest string
	for _, s := range c.Statements {
		for _, e := range s.Entries {
			latest = max(latest, e.Month)
		}
	}
	return StartOf(latest)
}

func (l *Ledger) file(now time.Time, period string, e Entry, unpublished Unpublished) {
	isUnpublished := slices.Contains(unpublished.Titles, e.Title)
	if isUnpublished && !unpublished.MayBeLost {
		return
	}
	book, name := period, e.Title
	if isUnpublished || CheckMonth(period) != nil {
		book, name = apartIn(now, period, e.Title)
	}
	if l.pending[book] == nil {
		l.pending[book] = Seconds{}
	}
	if l.pending[book][name] == 0 {
		l.entries++
	}
	l.pending[book][name] += e.Seconds
}

// UnsavedBytes gives the cellular that waits for the next batch.
func (l *Ledger) UnsavedBytes() int64 { return l.cellular.Total() }

// Batch takes out what is to be saved, or gives nil if there is nothing. Call Saved or Unsaved before the next.
func (l *Ledger) Batch(now time.Time) *Batch {
	if !l.unsaved {
		return nil
	}
	l.forget(now)
	l.modems.forget(now)
	b := &Batch{Months: l.pending, Cellular: l.cellular, Marks: maps.Clone(l.counted), Unchecked: l.unchecked.clone()}
	l.pending, l.entries, l.unsaved = map[string]Seconds{}, 0, false
	l.cellular = Bytes{}
	return b
}

// forget drops the oldest marks of meters that have ended, if there are too many.
func (l *Ledger) forget(now time.Time) {
	var ended []uint64
	for meter, m := range l.counted {
		if m.Day < 0 || m.Day < dayOf(now)-keptDays {
			ended = append(ended, meter)
		}
	}
	heard := func(meter uint64) int64 { return max(l.counted[meter].Day, -l.counted[meter].Day) }
	slices.SortFunc(ended, func(a, b uint64) int { return cmp.Compare(heard(b), heard(a)) })
	for _, meter := range ended[min(len(ended), mostEnded):] {
		delete(l.counted, meter)
		delete(l.allowed.meters, meter)
	}
}

// Saved lets receipts cover a batch.
func (l *Ledger) Saved(b *Batch) { l.saved, l.savedUnchecked = b.Marks, b.Unchecked }

// Unsaved puts back a batch that surely was not saved.
func (l *Ledger) Unsaved(b *Batch) {
	l.unsaved = true
	l.cellular = l.cellular.Plus(b.Cellular)
	for month, seconds := range b.Months {
		l.pending[month] = seconds.Plus(l.pending[month])
		l.entries += len(seconds)
	}
}
