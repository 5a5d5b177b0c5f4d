// Package table reads the CSV tables that users supply, as people really save them: in any column
// order and letter case, gzipped or plain, with a byte-order mark, with semicolons or tabs and
// decimal commas, with empty rows, or with a title above the header.
//
// Every error names the file, the line, the value and the cause.
package table

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Column is a column that the caller wants. A Row's methods take its index among those wanted.
type Column struct {
	// Names lists the headings that the column may have, the preferred one first. Letter case,
	// spaces and punctuation are ignored.
	Names    []string
	Optional bool
}

// Columns builds columns from a short form: "lon|longitude" has two names, and "storage_gb?" is
// optional.
func Columns(specs ...string) []Column {
	columns := make([]Column, len(specs))
	for i, spec := range specs {
		names, optional := strings.CutSuffix(spec, "?")
		columns[i] = Column{Names: strings.Split(names, "|"), Optional: optional}
	}
	return columns
}

// Open opens a file, and unpacks it if its name ends in .gz.
func Open(path string) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if !strings.HasSuffix(strings.ToLower(path), ".gz") {
		return file, nil
	}
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: not a gzip file: %w", path, err), file.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{unpacked, file}, nil
}

// Decode turns text that may begin with a UTF-8 or UTF-16 byte-order mark into UTF-8.
func Decode(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(encoding.Nop.NewDecoder()))
}

// ReadFile is Read on a file, which is unpacked if its name ends in .gz.
func ReadFile(path string, columns []Column, each func(*Row)) error {
	file, err := Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return Read(path, file, columns, each)
}

// Read calls each for every row that is not empty, and stops at the first row that fails. The Row
// is reused between calls. The name stands for the table in errors.
func Read(name string, r io.Reader, columns []Column, each func(*Row)) error {
	head, body, err := readHeader(name, r, columns)
	if err != nil {
		return err
	}
	return head.readRows(body, head.line, each)
}

func readHeader(name string, r io.Reader, columns []Column) (*header, *bufio.Reader, error) {
	text := bufio.NewReaderSize(&lineReader{r: Decode(r)}, headerSearchBytes)
	head, err := findHeader(text, columns)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", name, err)
	}
	head.table = name
	return head, text, nil
}

// readRows reads a part of the table that comes after the given number of lines.
func (h *header) readRows(part io.Reader, linesBefore int, each func(*Row)) (err error) {
	row := &Row{header: h, records: newRecordReader(part, h.separator), linesBefore: linesBefore}
	for row.err == nil {
		if row.cells, err = row.records.Read(); err != nil {
			return describeReadError(h.table, linesBefore, err)
		}
		if !row.blank() && row.fitsHeader() {
			each(row)
		}
	}
	return row.err
}

func newRecordReader(r io.Reader, separator rune) *csv.Reader {
	records := csv.NewReader(r)
	records.Comma = separator
	records.FieldsPerRecord = -1
	records.ReuseRecord = true
	records.TrimLeadingSpace = separator != '\t'
	return records
}

// describeReadError gives nil at the end of the table.
func describeReadError(name string, linesBefore int, err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	if parse, ok := errors.AsType[*csv.ParseError](err); ok {
		return fmt.Errorf("%s line %d: %w", name, linesBefore+parse.StartLine, parse.Err)
	}
	return fmt.Errorf("%s: %w", name, err)
}
