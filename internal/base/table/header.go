package table

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
)

const (
	// A title above a header is a few lines, and a header of a thousand columns is some kilobytes.
	headerSearchBytes = 256 << 10
	headerSearchLines = 50
	absent            = -1
)

// ErrEmpty is the cause when a file holds nothing but white space.
var ErrEmpty = errors.New("the file is empty: it needs at least a header")

// header says where the wanted columns are.
type header struct {
	table     string
	rowWord   string // "line", or what else the rows are counted in
	line      int
	lastLine  int // later than line if a heading is wrapped
	separator byte
	headings  []string
	columns   []Column
	place     []int     // for each wanted column, its index in headings, or absent
	scale     []float64 // for each wanted column, its unit in the wanted unit
	found     int
	missing   []string
	repeated  string
	// doubtful is a line above it that may be a title or a row.
	doubtful string

	decimalMark atomic.Uint32 // the one that numbers have used so far, or 0
	points      points
}

// findHeader consumes the text up to the end of the first row that names every required column.
func findHeader(text *bufio.Reader, columns []Column) (*header, error) {
	start, err := text.Peek(headerSearchBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	var closest *header
	for number, rest := 1, start; number <= headerSearchLines && len(rest) > 0; number++ {
		head, length := matchRow(rest, columns)
		head.line = number
		head.lastLine = number + bytes.Count(rest[:length-1], []byte{'\n'})
		if len(head.missing) == 0 {
			if head.repeated != "" {
				return nil, fmt.Errorf("line %d: two columns are named %q", number, head.repeated)
			}
			if err := head.checkTitle(start[:len(start)-len(rest)], rest[length:]); err != nil {
				return nil, err
			}
			_, err = text.Discard(len(start) - len(rest) + length)
			return head, err
		}
		if !allBlank(head.headings) && (closest == nil || head.found > closest.found) {
			closest = head
		}
		rest = rest[len(firstLine(rest)):]
	}
	return nil, explainNoHeader(start, closest)
}

// matchRow reads the first row as a header, with the separator that finds the most columns.
func matchRow(text []byte, columns []Column) (best *header, length int) {
	for _, separator := range []byte(",;\t|") {
		row := splitter{separator: separator}
		rowLength := row.next(text, false)
		head := matchHeadings(row.cells, columns)
		head.separator = separator
		if best == nil || head.isBetterThan(best) {
			best, length = head, rowLength
		}
	}
	return best, length
}

// isBetterThan compares two readings of one row. Headings are matched without their punctuation, so "name;" matches
// whole too. The reading that splits it is then the right one.
func (h *header) isBetterThan(other *header) bool {
	if h.found != other.found {
		return h.found > other.found
	}
	return h.found > 0 && len(h.headings) > 1 && len(other.headings) == 1
}

func matchHeadings(headings []string, columns []Column) *header {
	head := &header{rowWord: "line", headings: headings, columns: columns}
	head.points = newPoints(len(columns))
	keys := make([]string, len(headings))
	for i, heading := range headings {
		keys[i] = HeadingKey(heading)
	}
	for _, column := range columns {
		place, scale := column.find(headings, keys)
		head.place = append(head.place, place)
		head.scale = append(head.scale, scale)
		switch {
		case place != absent:
			head.found++
			if slices.Contains(keys[place+1:], keys[place]) && !column.MayRepeat {
				head.repeated = headings[place]
			}
		case !column.Optional:
			head.missing = append(head.missing, column.Names[0])
		}
	}
	return head
}

// unused lists the headings of the columns that nobody wants.
func (h *header) unused() (headings []string) {
	for i, heading := range h.headings {
		if HeadingKey(heading) != "" && !slices.Contains(h.place, i) {
			headings = append(headings, strings.TrimSpace(heading))
		}
	}
	return headings
}

// noteNearMisses tells of each unused heading that looks meant for a column that is absent.
func (h *header) noteNearMisses(note func(what, example string)) {
	for _, heading := range h.unused() {
		for i, column := range h.columns {
			if h.place[i] == absent && !column.MayRepeat && column.Resembles(heading) {
				note("columns not used: name one "+column.Names[0]+" if it holds that", heading)
				break
			}
		}
	}
}

func explainNoHeader(start []byte, closest *header) error {
	switch {
	case len(bytes.TrimSpace(start)) == 0:
		return ErrEmpty
	case bytes.IndexByte(start, 0) >= 0:
		return errors.New("this is not text: save the table as CSV in UTF-8")
	case closest == nil:
		return errors.New("no header found")
	}
	return fmt.Errorf("line %d: no column named %s in the header %s",
		closest.line, strings.Join(closest.missing, " or "), quote(strings.Join(closest.headings, ",")))
}
