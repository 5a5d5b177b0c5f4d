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
	"unicode"
)

const (
	headerSearchBytes = 256 << 10
	headerSearchLines = 50
	absent            = -1
)

// ErrEmpty is the cause when a file holds nothing but white space.
var ErrEmpty = errors.New("the file is empty: it needs at least a header")

// header says where the wanted columns are.
type header struct {
	table     string
	line      int
	separator rune
	headings  []string
	place     []int    // for each wanted column, its index in headings, or absent
	names     []string // for each wanted column, its preferred name
	found     int
	missing   []string
	repeated  string

	decimalMark atomic.Uint32 // the one that numbers have used so far, or 0
}

// findHeader consumes the text up to the end of the first line that names every required column.
func findHeader(text *bufio.Reader, columns []Column) (*header, error) {
	start, err := text.Peek(headerSearchBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	var closest *header
	var number, length int
	for line := range bytes.Lines(start) {
		if number++; number > headerSearchLines {
			break
		}
		length += len(line)
		head := matchLine(line, columns)
		if head == nil {
			continue
		}
		head.line = number
		if len(head.missing) == 0 {
			if head.repeated != "" {
				return nil, fmt.Errorf("line %d: two columns are named %q", number, head.repeated)
			}
			_, err = text.Discard(length)
			return head, err
		}
		if closest == nil || head.found > closest.found {
			closest = head
		}
	}
	return nil, explainNoHeader(start, closest)
}

// matchLine reads a line as a header, with the separator that finds the most columns.
func matchLine(line []byte, columns []Column) (best *header) {
	for _, separator := range ",;\t|" {
		headings, err := newRecordReader(bytes.NewReader(line), separator).Read()
		if err != nil {
			continue
		}
		if head := matchHeadings(headings, columns); best == nil || head.found > best.found {
			best, head.separator = head, separator
		}
	}
	return best
}

func matchHeadings(headings []string, columns []Column) *header {
	head := &header{headings: headings}
	keys := make([]string, len(headings))
	for i, heading := range headings {
		keys[i] = HeadingKey(heading)
	}
	for _, column := range columns {
		place := absent
		for _, name := range column.Names {
			if place = slices.Index(keys, HeadingKey(name)); place != absent {
				break
			}
		}
		head.place = append(head.place, place)
		head.names = append(head.names, column.Names[0])
		switch {
		case place != absent:
			head.found++
			if slices.Contains(keys[place+1:], keys[place]) {
				head.repeated = headings[place]
			}
		case !column.Optional:
			head.missing = append(head.missing, column.Names[0])
		}
	}
	return head
}

// HeadingKey keeps what counts in a heading, so that "Length (m)" matches length_m.
func HeadingKey(heading string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, heading)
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
