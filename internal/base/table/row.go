package table

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Row is one row of a table. A method that meets a bad value fails the row and returns a zero
// value, so a caller reads all its cells without checking each. Only the first failure is kept.
type Row struct {
	header   *header
	cells    []string
	unclosed int // the cell whose quote is never closed, or absent
	line     int
	err      error
	stopped  bool
	// unended is set for a last row with no line end.
	unended bool
}

// Err gives the row's failure so far.
func (r *Row) Err() error { return r.err }

// Line gives the row's line number in the file, from 1.
func (r *Row) Line() int { return r.line }

// Heading gives a column's heading as the table spells it, or "" if it has no such column.
func (r *Row) Heading(column int) string {
	if place := r.header.place[column]; place != absent {
		return strings.TrimSpace(r.header.headings[place])
	}
	return ""
}

// Fail fails the row. The cause continues a sentence that begins with the column and its value.
func (r *Row) Fail(column int, cause string, args ...any) {
	if r.err != nil {
		return
	}
	subject := cmp.Or(strings.Join(strings.Fields(r.Heading(column)), " "), r.header.columns[column].Names[0])
	if value := r.cell(column); value != "" {
		subject += " " + quote(value)
	}
	r.FailWhole(subject + " " + fmt.Sprintf(cause, args...))
}

// Unused gives the heading and the value of each cell that is in no wanted column.
func (r *Row) Unused() iter.Seq2[string, string] {
	return func(yield func(heading, value string) bool) {
		for place, heading := range r.header.headings[:min(len(r.cells), len(r.header.headings))] {
			if !slices.Contains(r.header.place, place) && !yield(strings.TrimSpace(heading), strings.TrimSpace(r.cells[place])) {
				return
			}
		}
	}
}

// Stop is Fail for a fault of the whole table, which dropping the row would only hide.
func (r *Row) Stop(column int, cause string, args ...any) {
	r.stopped = r.stopped || r.err == nil
	r.Fail(column, cause, args...)
}

// StopIfFailed makes the row's failure, if it has one, a fault of the whole table.
func (r *Row) StopIfFailed() { r.stopped = r.err != nil }

// FailWhole is Fail for a fault that is of no one column.
func (r *Row) FailWhole(cause string) {
	if r.err == nil {
		r.err = fmt.Errorf("%s %s %d: %s", r.header.table, r.header.rowWord, r.line, cause)
	}
}

// placeholders are what databases, spreadsheets and scripts write for a value that is missing.
var placeholders = []string{"", "-", "--", "?", `\N`, "null", "(null)", "<null>", "nil", "none", "nan", "nat", "na", "n/a", "#n/a", "unknown", "tbd"}

// Given is Has, but takes NULL, n/a and the like for no value.
func (r *Row) Given(column int) bool {
	cell := r.cell(column)
	return !slices.ContainsFunc(placeholders, func(word string) bool { return len(word) == len(cell) && strings.EqualFold(word, cell) })
}

// EndsBefore reports whether the file ends within this row, before a column that it has.
func (r *Row) EndsBefore(column int) bool { return r.unended && r.header.place[column] >= len(r.cells) }

// EndsWithin reports whether the file ends in this row's cell of a column, so that the cell may have been cut short.
func (r *Row) EndsWithin(column int) bool {
	return r.unended && r.header.place[column] == len(r.cells)-1
}

// Has reports whether the table has the column and this row a value in it.
func (r *Row) Has(column int) bool { return r.cell(column) != "" }

// Text gives a cell that must not be empty, without the spaces around it.
func (r *Row) Text(column int) string {
	if !r.Has(column) {
		r.Fail(column, "is empty")
	}
	return r.TextOr(column, "")
}

// TextOr is Text for a cell that may be empty or absent.
func (r *Row) TextOr(column int, otherwise string) string {
	value := r.cell(column)
	if value == "" {
		return otherwise
	}
	if !utf8.ValidString(value) {
		r.Stop(column, "is not UTF-8: save the table as CSV in UTF-8")
	}
	if r.header.place[column] == r.unclosed {
		r.Fail(column, "opens a quote that is never closed")
	}
	return value
}

// Label is for a cell that is only shown to people, and is not worth refusing a table for. It may be empty.
func (r *Row) Label(column int) string { return strings.ToValidUTF8(r.cell(column), "\uFFFD") }

// Choice gives the index of the word, in any letter case, that the cell holds.
func (r *Row) Choice(column int, words ...string) int {
	value := r.Text(column)
	for i, word := range words {
		if strings.EqualFold(value, word) {
			return i
		}
	}
	r.Fail(column, "is not one of %s", strings.Join(words, ", "))
	return 0
}

// Bool reads 1 or 0, true or false, or yes or no.
func (r *Row) Bool(column int) bool {
	if text := r.cell(column); text != "" && unicode.IsDigit(rune(text[0])) {
		return r.Int(column, 0, 1) == 1
	}
	return r.Choice(column, "0", "1", "false", "true", "no", "yes")%2 == 1
}

func (r *Row) cell(column int) string {
	if place := r.header.place[column]; place != absent && place < len(r.cells) {
		return strings.TrimSpace(r.cells[place])
	}
	return ""
}

// checkWidth fails a row with values beyond the last heading, which shows that its cells have shifted.
func (r *Row) checkWidth() {
	width := len(r.header.headings)
	if len(r.cells) > width && !allBlank(r.cells[width:]) {
		r.FailWhole(fmt.Sprintf("%d values under %d headings in %s: put quotes around a value that contains %q",
			len(r.cells), width, quote(strings.Join(r.cells, string(r.header.separator))), r.header.separator))
	}
}

func allBlank(cells []string) bool {
	for _, cell := range cells {
		if strings.TrimSpace(cell) != "" {
			return false
		}
	}
	return true
}

// quote shows a user's value in an error, cut short if it is long.
func quote(value string) string {
	const most = 120
	if len(value) > most {
		return fmt.Sprintf("%.*q...", most, value)
	}
	return fmt.Sprintf("%q", value)
}
