package table

import (
	"encoding/csv"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Row is one row of a table. A method that meets a bad value fails the row and returns a zero
// value, so a caller reads all its cells without checking each. Only the first failure is kept.
type Row struct {
	header      *header
	records     *csv.Reader
	cells       []string
	linesBefore int
	err         error
}

// Err gives the row's failure so far.
func (r *Row) Err() error { return r.err }

// Line gives the row's line number in the file, from 1.
func (r *Row) Line() int {
	line, _ := r.records.FieldPos(0)
	return r.linesBefore + line
}

// Fail fails the row. The cause continues a sentence that begins with the column and its value.
func (r *Row) Fail(column int, cause string, args ...any) {
	if r.err != nil {
		return
	}
	subject := r.header.names[column]
	if value := r.cell(column); value != "" {
		subject += " " + quote(value)
	}
	r.err = fmt.Errorf("%s line %d: %s %s", r.header.table, r.Line(), subject, fmt.Sprintf(cause, args...))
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
		r.Fail(column, "is not UTF-8: save the table as CSV in UTF-8")
	}
	return value
}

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

func (r *Row) blank() bool { return allBlank(r.cells) }

// fitsHeader fails a row with values beyond the last heading, which shows that its cells have shifted.
func (r *Row) fitsHeader() bool {
	width := len(r.header.headings)
	if len(r.cells) <= width || allBlank(r.cells[width:]) {
		return true
	}
	r.err = fmt.Errorf("%s line %d: %d values under %d headings in %s: put quotes around a value that contains %q",
		r.header.table, r.Line(), len(r.cells), width, quote(strings.Join(r.cells, string(r.header.separator))), r.header.separator)
	return false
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
