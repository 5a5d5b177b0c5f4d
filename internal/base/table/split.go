package table

import (
	"bytes"
	"slices"
	"strings"
)

// splitter cuts text into rows and cells. It follows RFC 4180 where the text does. A row that
// doesn't is one line long, and its stray quotes are text. (encoding/csv either refuses such a row
// or, with LazyQuotes, lets it swallow the rows that follow.)
type splitter struct {
	separator byte
	width     int // of the header, or 0 while that is unknown

	cells    []string
	unclosed int // the cell that opens a quote and never closes it, or absent
	// inDoubt is set for a row of several lines that may as well be several rows with stray quotes.
	inDoubt bool
}

type quoting int

const (
	wellQuoted quoting = iota
	strayQuote
	stillOpen
)

// next splits the first row of text, and gives its length with its line end. It gives 0 if more
// text may follow and is needed to tell.
func (s *splitter) next(text []byte, more bool) int {
	line := firstLine(text)
	if more && !bytes.HasSuffix(line, []byte{'\n'}) {
		return 0
	}
	if bytes.IndexByte(line, '"') < 0 {
		s.splitPlain(line)
		return len(line)
	}
	length, found := s.splitStrictly(text)
	switch {
	case more && (found == stillOpen || length == len(text)):
		return 0
	case found == wellQuoted && length == len(line):
		return length
	case found == wellQuoted:
		if reading := s.readingOf(text[:length]); reading != severalRows {
			s.inDoubt = reading == eitherWay
			return length
		}
	}
	s.splitLoosely(line)
	return len(line)
}

func firstLine(text []byte) []byte {
	if end := bytes.IndexByte(text, '\n'); end >= 0 {
		return text[:end+1]
	}
	return text
}

// A reading says what the lines are that a pair of quotes joins.
type reading int

const (
	oneRow reading = iota
	severalRows
	eitherWay
)

// readingOf judges the text of the row just split, which has several lines. If the first two are each as wide as the
// header, its quote may be a stray one, which another happens to close.
func (s *splitter) readingOf(text []byte) reading {
	first := firstLine(text)
	upper, lower := splitter{separator: s.separator}, splitter{separator: s.separator}
	upper.splitLoosely(first)
	lower.splitLoosely(firstLine(text[len(first):]))
	if len(upper.cells) != s.width || len(lower.cells) != s.width {
		return oneRow
	}
	if len(s.cells) != s.width {
		return severalRows
	}
	joined := slices.IndexFunc(s.cells, func(cell string) bool { return strings.Contains(cell, "\n") })
	cell := s.cells[joined]
	areDittos := strings.TrimSpace(upper.cells[joined]) == `"` && strings.TrimSpace(lower.cells[joined]) == `"`
	switch {
	case areDittos:
		return severalRows
	case s.isProse(cell, text):
		return oneRow
	}
	return eitherWay
}

// isProse reports whether a space follows each separator within a cell, and none of those between the cells of its row.
func (s *splitter) isProse(cell string, row []byte) bool {
	spaced := string(s.separator) + " "
	within := strings.Count(cell, string(s.separator))
	isRowPadded := bytes.Count(row, []byte(spaced)) > strings.Count(strings.Join(s.cells, "\n"), spaced)
	return within > 0 && strings.Count(cell, spaced) == within && !isRowPadded
}

func (s *splitter) reset() {
	s.cells = s.cells[:0]
	s.unclosed = absent
	s.inDoubt = false
}

func (s *splitter) splitPlain(line []byte) {
	s.reset()
	rest := strings.TrimSuffix(string(line), "\n")
	for {
		end := strings.IndexByte(rest, s.separator)
		if end < 0 {
			s.cells = append(s.cells, rest)
			return
		}
		s.cells = append(s.cells, rest[:end])
		rest = rest[end+1:]
	}
}

func (s *splitter) splitStrictly(text []byte) (length int, found quoting) {
	s.reset()
	for at := 0; ; {
		start := skipSpaces(text, at)
		var end int
		if start < len(text) && text[start] == '"' {
			closing := closingQuote(text, start+1)
			if closing == absent {
				return 0, stillOpen
			}
			end = skipSpaces(text, closing+1)
			if !s.endsCell(text, end) {
				return 0, strayQuote
			}
			s.cells = append(s.cells, unescape(text[start+1:closing]))
		} else {
			end = s.cellEnd(text, start)
			s.cells = append(s.cells, string(text[start:end]))
		}
		if end == len(text) || text[end] == '\n' {
			return min(end+1, len(text)), wellQuoted
		}
		at = end + 1
	}
}

// splitLoosely ends a quoted cell at the first quote that stands before a separator.
func (s *splitter) splitLoosely(line []byte) {
	s.reset()
	line = bytes.TrimSuffix(line, []byte{'\n'})
	for at := 0; at <= len(line); {
		start := skipSpaces(line, at)
		end := s.cellEnd(line, start)
		cell := string(line[start:end])
		if strings.HasPrefix(cell, `"`) {
			closing := s.lastQuoteOfCell(line, start+1)
			if closing != absent {
				cell = unescape(line[start+1 : closing])
				end = skipSpaces(line, closing+1)
			} else if strings.Count(cell, `"`) == 1 {
				s.unclosed = len(s.cells)
			}
		}
		s.cells = append(s.cells, cell)
		at = end + 1
	}
}

// lastQuoteOfCell gives absent if there is none, or if another quoted cell begins first.
func (s *splitter) lastQuoteOfCell(line []byte, from int) int {
	for at := from; at < len(line); at++ {
		switch {
		case line[at] != '"':
		case s.endsCell(line, skipSpaces(line, at+1)):
			return at
		case line[at-1] == s.separator:
			return absent
		}
	}
	return absent
}

func (s *splitter) endsCell(text []byte, at int) bool {
	return at == len(text) || text[at] == s.separator || text[at] == '\n'
}

func (s *splitter) cellEnd(text []byte, at int) int {
	for !s.endsCell(text, at) {
		at++
	}
	return at
}

// closingQuote finds the first quote that is not doubled.
func closingQuote(text []byte, at int) int {
	for {
		next := bytes.IndexByte(text[at:], '"')
		if next < 0 {
			return absent
		}
		at += next
		if at+1 == len(text) || text[at+1] != '"' {
			return at
		}
		at += 2
	}
}

func skipSpaces(text []byte, at int) int {
	for at < len(text) && text[at] == ' ' {
		at++
	}
	return at
}

func unescape(quoted []byte) string { return strings.ReplaceAll(string(quoted), `""`, `"`) }
