package table

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
)

// points finds the tables whose points may as well separate thousands, as in 1.200. Only the whole table can tell,
// since one number such as 0.5 settles it for all. It is safe for concurrent use.
type points struct {
	areDecimal atomic.Bool
	// By column: the failure of a number that reads both ways, whether any may be whole, and whether any ends in a digit but 0.
	doubt    []atomic.Pointer[error]
	hasWhole []atomic.Bool
	hasFine  []atomic.Bool
}

func newPoints(columns int) points {
	return points{doubt: make([]atomic.Pointer[error], columns), hasWhole: make([]atomic.Bool, columns), hasFine: make([]atomic.Bool, columns)}
}

// notePoint takes note of a number that may be up to most. The place of its mark is below 0 if it has none.
func (r *Row) notePoint(column int, text string, at int, most float64) {
	p := &r.header.points
	if at >= 0 && !p.areDecimal.Load() && !strings.HasSuffix(text, "0") {
		p.hasFine[column].Store(true)
	}
	switch {
	case p.areDecimal.Load():
	case at < 0:
		p.hasWhole[column].Store(true)
	case text[at] != '.':
	case !looksGrouped(text, at) || isAbove(text[:at]+text[at+1:], most):
		p.areDecimal.Store(true)
	// Commas between the values suggest decimal points. But a program that writes 1.200 for 1.2 would not write 900.
	case p.doubt[column].Load() == nil && (r.header.separator != ',' || strings.HasSuffix(text, "0")):
		err := fmt.Errorf("%s %s %d: %s %s is ambiguous: write it with no thousands separator, or with more or fewer decimals",
			r.header.table, r.header.rowWord, r.line, r.Heading(column), quote(text))
		p.doubt[column].Store(&err)
	}
}

func isAbove(number string, most float64) bool {
	value, err := strconv.ParseFloat(strings.TrimPrefix(number, "-"), 64)
	return err != nil || value > most
}

// checkPoints fails if the whole table has left a number in doubt. Records have none, since they were never typed text.
func (h *header) checkPoints() error {
	for column := range h.points.doubt {
		doubt := h.points.doubt[column].Load()
		// A program that writes three decimals writes them in every row. Round thousands, as in 1.000 and 2.000, look the same.
		isFixed := !h.points.hasWhole[column].Load() && (h.separator == ',' || h.points.hasFine[column].Load())
		settled := h.points.areDecimal.Load() || h.separator == 0 || isFixed
		if doubt != nil && !settled {
			return *doubt
		}
	}
	return nil
}
