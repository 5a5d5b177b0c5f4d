package viewing

import "slices"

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
}

// note does nothing for nil, which stands for no loss.
func (u *Unchecked) note(taken Taken) {
	if u != nil && len(u.Statements) < mostUnchecked {
		u.Statements = append(u.Statements, taken)
	}
}

func (u *Unchecked) clone() *Unchecked {
	if u == nil {
		return nil
	}
	return &Unchecked{slices.Clone(u.Statements)}
}

// DoWithout tells a new ledger that earlier marks are lost, and what has been counted without them.
func (l *Ledger) DoWithout(since *Unchecked) { l.unchecked = since }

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
		l.enter(taken, -1)
		if taken.Statement.Number > mark.Number {
			taken.Statement = taken.Statement.after(mark.Number)
			l.enter(taken, 1)
		}
	}
	for meter, mark := range found {
		if mark.Number > l.counted[meter].Number {
			l.counted[meter] = mark
		}
	}
	l.unchecked, l.unsaved = nil, true
}
