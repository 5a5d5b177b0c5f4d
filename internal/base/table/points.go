package table

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"velmora.example/roadside.git/internal/base/numeral"
)

// ErrPoint is the cause when nothing in a table shows whether a number's point is decimal.
var ErrPoint = errors.New("is ambiguous: write it with no thousands separator, or with more or fewer decimals")

// points finds the tables whose points may as well separate thousands, as in 1.200. Only the whole table can tell,
// since one number such as 0.5 settles it for all. It is safe for concurrent use.
type points struct {
	areDecimal atomic.Bool
	// By column: the failure of a number that reads both ways, whether any is whole, and whether any can only be decimal.
	doubt      []atomic.Pointer[error]
	hasWhole   []atomic.Bool
	hasDecimal []atomic.Bool
}

func newPoints(columns int) points {
	return points{doubt: make([]atomic.Pointer[error], columns), hasWhole: make([]atomic.Bool, columns), hasDecimal: make([]atomic.Bool, columns)}
}

// notePoint takes note of a number that may be up to most. The place of its mark is below 0 if it has none.
func (r *Row) notePoint(column int, text string, at int, most float64) {
	p := &r.header.points
	switch {
	case p.areDecimal.Load() && !r.header.columns[column].Thousands:
	case at < 0:
		p.hasWhole[column].Store(true)
	case text[at] != '.':
	case !numeral.LooksGrouped(text, at) || isAbove(text[:at]+text[at+1:], most):
		p.areDecimal.Store(true)
		p.hasDecimal[column].Store(true)
	case p.doubt[column].Load() == nil && (!r.header.impliesPoints(column) || strings.HasSuffix(text, "0")):
		err := fmt.Errorf("%s %s %d: %s %s %w", r.header.table, r.header.rowWord, r.line, r.Heading(column), quote(text), ErrPoint)
		p.doubt[column].Store(&err)
	}
}

// impliesPoints reports a column whose points are decimal by the table's form, which has commas between its values.
// That holds unless 1.200 stands beside 900: a program that wrote the one for 1.2 would have written 900.000.
func (h *header) impliesPoints(column int) bool {
	return h.separator == ',' && !h.columns[column].Thousands
}

func isAbove(number string, most float64) bool {
	value, err := strconv.ParseFloat(strings.TrimPrefix(number, "-"), 64)
	return err != nil || value > most
}

// checkPoints fails if the whole table has left a number in doubt. Records have none, since they were never typed text.
func (h *header) checkPoints() error {
	for column := range h.points.doubt {
		doubt := h.points.doubt[column].Load()
		hasWhole := h.points.hasWhole[column].Load()
		isFixed := h.impliesPoints(column) && !hasWhole
		// Coordinates are pasted in with their points, whatever the locale, so they say nothing of 2.000 beside 200.
		standsAlone := h.columns[column].Thousands && hasWhole
		isShown := h.points.hasDecimal[column].Load() || h.points.areDecimal.Load() && !standsAlone
		settled := isShown || h.separator == 0 || isFixed
		if doubt != nil && !settled {
			return *doubt
		}
	}
	return nil
}
