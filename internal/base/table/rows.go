package table

import (
	"bytes"
	"fmt"
)

// Few reports whether so many odd things among all are slips, and no sign of a file that is misunderstood.
func Few(odd, all int) bool {
	const (
		inAnyFile = 3  // a row of units, a row of totals and a footer
		oneIn     = 20 // more than this would change what the file says about a city
	)
	return 2*odd < all && odd <= max(inAnyFile, all/oneIn)
}

// rowReader hands the rows of a table to its caller, and counts those that fail.
type rowReader struct {
	Reader
	header *header
	each   func(*Row)

	all, odd int
	firstOdd error
	lastLine int
}

func (r *rowReader) readBlock(b block) error {
	cells := splitter{separator: r.header.separator, width: len(r.header.headings)}
	row := &Row{header: r.header}
	line, wasWhole := b.linesBefore+1, false
	for text := b.text; len(text) > 0; {
		length := cells.next(text, false)
		if cells.inDoubt {
			return r.refuse(line, "a quote joins lines that may each be a row: remove it if it is a stray one, or else the line break in its value")
		}
		*row = Row{header: r.header, cells: cells.cells, unclosed: cells.unclosed, line: line, unended: text[length-1] != '\n'}
		whole := len(row.cells) >= cells.width
		if r.DropOddRows && wasWhole && !whole && row.unended {
			row.FailWhole("the file ends in the middle of a row: is it cut short?")
		}
		if err := r.take(row); err != nil {
			return err
		}
		wasWhole = whole
		line += bytes.Count(text[:length], []byte{'\n'})
		text = text[length:]
	}
	return nil
}

func (r *rowReader) take(row *Row) error {
	if allBlank(row.cells) || r.repeatsHeader(row.cells) {
		return nil
	}
	if r.hasOnlyHeadings(row.cells) {
		if other, isHeader := r.asHeader(row.cells); isHeader {
			return r.checkSeam(row.line, other)
		}
	}
	if err := r.cutOffHeader(row); err != nil {
		return err
	}
	r.all++
	r.lastLine = row.line
	row.checkWidth()
	if row.err == nil {
		r.each(row)
	}
	if row.err == nil || row.stopped || !r.DropOddRows {
		return row.err
	}
	// A line right under the first header only explains it.
	if other, isHeader := r.asHeader(row.cells); isHeader && r.all > 1 {
		if err := r.checkSeam(row.line, other); err != nil {
			return err
		}
	}
	r.odd++
	if r.firstOdd == nil {
		r.firstOdd = row.err
	}
	const plenty = 10_000 // No need to read on through a large file whose rows mostly fail.
	if r.odd >= plenty && 2*r.odd > r.all {
		return r.finish()
	}
	return nil
}

// refuse fails the whole table at a line.
func (r *rowReader) refuse(line int, cause string) error {
	return fmt.Errorf("%s %s %d: %s", r.header.table, r.header.rowWord, line, cause)
}

// finish fails if more than one row did and they are not few, or if the only row did. Otherwise it tells of them.
func (r *rowReader) finish() error {
	switch {
	case r.odd == 0 || Few(r.odd, r.all):
	case r.all == 1:
		return r.firstOdd
	case r.odd > 1:
		return fmt.Errorf("%w (%d of %d rows can't be read)", r.firstOdd, r.odd, r.all)
	}
	note := r.noter(r.header.table)
	if r.odd > 0 {
		what := "rows dropped: they can't be read. The first is " + r.firstOdd.Error()
		for range r.odd {
			note(what, "")
		}
	}
	const spreadsheetRows = 1 << 20
	if r.lastLine == spreadsheetRows {
		note("tables may be cut short: they end at line 1048576, as a spreadsheet does", r.header.table)
	}
	return r.header.checkPoints()
}
