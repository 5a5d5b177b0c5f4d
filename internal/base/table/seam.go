package table

import (
	"slices"
	"strings"
)

const markOfByteOrder = "\ufeff"

// repeatsHeader finds the seam between two exports that were joined.
func (r *rowReader) repeatsHeader(cells []string) bool {
	return slices.EqualFunc(cells, r.header.headings, func(cell, heading string) bool {
		return cell == heading || strings.HasPrefix(cell, markOfByteOrder) && HeadingKey(cell) == HeadingKey(heading)
	})
}

// hasOnlyHeadings finds a header that could pass for a row. It is asked of every row, and most fail at their first cell.
func (r *rowReader) hasOnlyHeadings(cells []string) bool {
	for _, cell := range cells {
		cell = strings.TrimPrefix(cell, markOfByteOrder)
		if !slices.ContainsFunc(r.header.headings, func(heading string) bool { return len(cell) == len(heading) && strings.EqualFold(cell, heading) }) {
			return false
		}
	}
	return len(cells) > 1
}

// asHeader reads a row as a header, which it can be if it names every required column.
func (r *rowReader) asHeader(cells []string) (other *header, isHeader bool) {
	other = matchHeadings(cells, r.header.columns)
	return other, other.found > 0 && len(other.missing) == 0
}

// checkSeam fails if the first header would misread the rows under another.
func (r *rowReader) checkSeam(line int, other *header) error {
	for column, place := range r.header.place {
		isSame := other.place[column] == place && other.scale[column] == r.header.scale[column]
		isLeftOff := other.place[column] == absent && place >= len(other.headings)
		if !isSame && !isLeftOff {
			return r.refuse(line, "another header, with other columns or units than the first: give joined exports the same ones")
		}
	}
	return nil
}

// cutOffHeader frees an export's last row, if it had no line end, of the next one's header. Only the very same header shows where the row ends.
func (r *rowReader) cutOffHeader(row *Row) error {
	headings := r.header.headings
	width := len(headings)
	if len(row.cells) <= width || allBlank(row.cells[width:]) {
		return nil
	}
	beyond := row.cells[width:]
	value, isGlued := strings.CutSuffix(row.cells[width-1], headings[0])
	if isGlued && slices.Equal(beyond, headings[1:]) && !strings.Contains(value, `"`) {
		row.cells = row.cells[:width]
		row.cells[width-1] = strings.TrimSuffix(value, markOfByteOrder)
		return nil
	}
	_, isWholeHeader := r.asHeader(row.cells[:width])
	if !isWholeHeader && matchHeadings(beyond, r.header.columns).found > 0 {
		return r.refuse(row.line, "a header follows a row on the same line: end each joined export with a line end, and give them the same columns")
	}
	return nil
}
