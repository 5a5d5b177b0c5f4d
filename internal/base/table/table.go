// Package table reads the CSV tables that users supply, as people really save them: in any column
// order and letter case, gzipped or plain, with a byte-order mark, with semicolons or tabs and
// decimal commas, with empty rows, or with a title above the header.
//
// Every error names the file, the line, the value and the cause.
package table

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"os"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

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

// Reader says how tables are read. The zero value stops at the first row that fails, and logs its notes.
type Reader struct {
	// Note is told of each thing that is left out, with an example. The text begins with a plural.
	Note func(what, example string)
	// Unused, if set, is told the headings of the columns that are not wanted.
	Unused func(headings []string)
	// DropOddRows drops the rows that fail, if they are Few. The caller must then keep nothing of
	// a row whose Err is set.
	DropOddRows bool
	// DecimalPoints takes the user's word that 1.200 is 1.2, where the table doesn't show it.
	DecimalPoints bool
}

// ReadFile reads a file with the zero Reader.
func ReadFile(path string, columns []Column, each func(*Row)) error {
	return Reader{}.ReadFile(path, columns, each)
}

// ReadFile is Read on a file, which is unpacked if its name ends in .gz.
func (t Reader) ReadFile(path string, columns []Column, each func(*Row)) error {
	file, err := Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return t.Read(path, file, columns, each)
}

// Read calls each for every row that is not empty. The Row is reused between calls. The name stands
// for the table in errors.
func (t Reader) Read(name string, r io.Reader, columns []Column, each func(*Row)) error {
	head, cutter, err := t.readHeader(name, r, columns)
	if err != nil {
		return err
	}
	rows := rowReader{Reader: t, header: head, each: each}
	for !cutter.done {
		text, err := cutter.next()
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if err := rows.readBlock(text); err != nil {
			return err
		}
	}
	return rows.finish()
}

// Records is a table that came in another format than CSV.
type Records struct {
	// Name stands for the table in errors, and RowWord for a row, such as "feature".
	Name, RowWord string
	Headings      []string
	Rows          iter.Seq[[]string]
}

// ReadRecords is Read on cells that are already apart. A wanted column may be absent.
func (t Reader) ReadRecords(records Records, columns []Column, each func(*Row)) error {
	head := matchHeadings(records.Headings, columns)
	head.table = records.Name
	head.rowWord = records.RowWord
	t.noteUnused(head)
	rows := rowReader{Reader: t, header: head, each: each}
	number := 0
	for cells := range records.Rows {
		number++
		if err := rows.take(&Row{header: head, cells: cells, unclosed: absent, line: number}); err != nil {
			return err
		}
	}
	return rows.finish()
}

func (t Reader) readHeader(name string, r io.Reader, columns []Column) (*header, *blockCutter, error) {
	text := bufio.NewReaderSize(&lineReader{r: Decode(r)}, headerSearchBytes)
	head, err := findHeader(text, columns)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", name, err)
	}
	head.table = name
	head.points.areDecimal.Store(t.DecimalPoints)
	t.noteUnused(head)
	if head.doubtful != "" {
		t.noter(name)("lines above the header are taken for a title, and left out", head.doubtful)
	}
	rows := splitter{separator: head.separator, width: len(head.headings)}
	return head, &blockCutter{r: text, rows: rows, lines: head.lastLine}, nil
}

func (t Reader) noteUnused(head *header) {
	head.noteNearMisses(t.noter(head.table))
	if t.Unused != nil {
		t.Unused(head.unused())
	}
}

func (t Reader) noter(table string) func(what, example string) {
	if t.Note != nil {
		return t.Note
	}
	return func(what, example string) { slog.Warn(what, "file", table, "example", example) }
}
