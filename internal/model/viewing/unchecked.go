package viewing

import (
	"cmp"
	"slices"
	"time"
)

// mostUnchecked is a statement from both meters of each tablet of the reference city. They stay for good if the marks
// never come back, and more would make each save larger.
const mostUnchecked = 1 << 17

// A Taken is what was counted of a statement, with all that decided its books.
type Taken struct {
	_         struct{} `cbor:",toarray"`
	Meter     uint64
	Statement Statement
	// Clock is the claim's, and Now the origin's, in seconds since 1970.
	Clock, Now  int64
	Unpublished Unpublished
}

// Unchecked has the first statements of each meter since some marks were lost. Those marks may show them to be repeats.
type Unchecked struct {
	Statements []Taken
	// Until is the month in which the first of them came. The marks were lost by then, so no later month's time is a repeat.
	Until string `cbor:",omitempty"`
}

// note takes a statement that no mark vouches for, and reports one that may be a repeat and can't be kept to check.
// It does nothing for nil, which stands for no loss.
func (u *Unchecked) note(taken Taken) (staysUnsure bool) {
	if u == nil {
		return false
	}
	u.Until = cmp.Or(u.Until, MonthOf(time.Unix(taken.Now, 0)))
	if !slices.ContainsFunc(taken.Statement.Entries, func(e Entry) bool { return e.Month <= u.Until }) {
		return false
	}
	if len(u.Statements) >= mostUnchecked {
		return true
	}
	u.Statements = append(u.Statements, taken)
	return false
}

// Unsure gives the time in the saved books that may be a repeat, by period.
func (l *Ledger) Unsure() map[string]Seconds {
	alone, unsure := NewLedger(nil), map[string]Seconds{}
	if l.savedUnchecked == nil {
		return unsure
	}
	for _, taken := range l.savedUnchecked.Statements {
		alone.enter(taken, 1, "")
	}
	for book, names := range alone.pending {
		AddBook(unsure, book, names)
	}
	return unsure
}

func (u *Unchecked) clone() *Unchecked {
	if u == nil {
		return nil
	}
	return &Unchecked{slices.Clone(u.Statements), u.Until}
}

// DoWithout tells a new ledger that earlier marks are lost, and what has been counted without them.
func (l *Ledger) DoWithout(since *Unchecked) { l.unchecked, l.savedUnchecked = since, since.clone() }

// TakeBack adds the marks that were lost, and takes out of the books what those had counted already.
func (l *Ledger) TakeBack(found Marks) {
	if l.unchecked == nil {
		return
	}
	for _, taken := range l.unchecked.Statements {
		mark, known := found[taken.Meter]
		if !known {
			continue
		}
		l.enter(taken, -1, "")
		if taken.Statement.Number > mark.Number {
			taken.Statement = taken.Statement.after(mark.Number)
			l.enter(taken, 1, "")
		}
	}
	for meter, mark := range found {
		if mark.Number > l.counted[meter].Number {
			l.counted[meter] = mark
		}
	}
	l.unchecked, l.unsaved = nil, true
}
