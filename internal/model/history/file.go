package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"velmora.example/roadside.git/internal/base/jsonlines"
	"velmora.example/roadside.git/internal/model/placement"
)

// A file is JSON, one object a line. Each run of a writer begins with a line that gives the format,
// and ends with another if it stops in order.
// A zero byte stands where records were lost.
const format = 1

// closed is the kind of a run's closing line, which is no event.
const closed Kind = "closed"

type line struct {
	Format int `json:"roadside_history,omitzero"`
	run
	Event
	Encoded []byte `json:"placement,omitempty"`
}

// Writer appends events to a file. Each is written at once, so that killing the process loses none.
// It is safe for concurrent use.
type Writer struct {
	mu    sync.Mutex // keeps the lines in order of time
	lines *jsonlines.Writer
	file  *lossMarker
}

// Append opens a history file, and creates it if need be.
func Append(path string) (*Writer, error) { return open(path, os.O_APPEND) }

// Create starts a history file, in place of any that is there.
func Create(path string) (*Writer, error) { return open(path, os.O_TRUNC) }

func open(path string, mode int) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|mode, 0o600)
	if err != nil {
		return nil, err
	}
	return begin(file)
}

// diskFile is what a writer needs of an os.File.
type diskFile interface {
	io.WriteCloser
	Stat() (os.FileInfo, error)
	Truncate(size int64) error
}

func begin(file diskFile) (*Writer, error) {
	// The first newline ends a line that the last run may have left torn.
	own := newRun()
	opening, _ := json.Marshal(struct { // It has only text and a number.
		Format int `json:"roadside_history"`
		run
	}{format, own})
	if _, err := fmt.Fprintf(file, "\n%s\n", opening); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	marked := &lossMarker{diskFile: file, note: own.newNote()}
	return &Writer{lines: jsonlines.NewWriter(marked), file: marked}, nil
}

// lossMarker ends a file with a zero byte when a write fails, so that readers know of the loss even if
// the process is killed before it can tell. The byte is a hole, which needs no room on a full disk.
type lossMarker struct {
	diskFile
	note note
	// unmarked is set while a loss has no mark, as on a disk that is read-only.
	unmarked bool
}

func (m *lossMarker) Write(p []byte) (int, error) {
	n, err := m.diskFile.Write(p)
	if err != nil {
		slog.Error("the history loses all further records, and must not be judged", "error", err)
		m.unmarked = true
		m.note.withdraw()
	}
	return n, err
}

// mark makes the mark, if one is owed and the disk takes it.
func (m *lossMarker) mark() {
	if !m.unmarked {
		return
	}
	info, err := m.Stat()
	m.unmarked = err != nil || m.Truncate(info.Size()+1) != nil
}

// Record is a Sink. An event with no time gets the wall clock's.
func (w *Writer) Record(e Event) {
	l := line{Event: e}
	if e.Placement != nil {
		l.Encoded = e.Placement.Encode()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if l.At == 0 {
		l.At = now()
	}
	w.lines.Write(l)
	w.file.mark()
}

func now() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

// Close closes the file, and gives the first error in writing it.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lines.Write(line{Format: format, Event: Event{At: now(), Kind: closed}}) // After a loss this writes nothing.
	w.file.mark()
	w.file.note.remove()
	return w.lines.Close()
}

// maxLineBytes leaves room for the longest line, which holds a whole placement.
const maxLineBytes = 256 << 20

// Reader reads one history file.
type Reader struct {
	in      *bufio.Scanner
	lines   int
	started bool
	// open is the run that has yet to close, if any, and doubtful is set once one may have lost its end.
	open     *run
	doubtful bool
}

// NewReader reads from r.
func NewReader(r io.Reader) *Reader {
	in := bufio.NewScanner(r)
	in.Buffer(nil, maxLineBytes)
	return &Reader{in: in}
}

// Next gives the next event, or io.EOF. It skips a line that was cut short at the end of a run,
// and refuses a file that has lost records.
func (r *Reader) Next() (Event, error) {
	var torn error
	for r.in.Scan() {
		text := r.in.Bytes()
		if r.lines++; len(bytes.Trim(text, "\ufeff \t\r\n")) == 0 {
			continue
		}
		var l line
		err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &l)
		switch {
		case l.Format > format:
			return Event{}, fmt.Errorf("the history has format %d, and this build reads only format %d", l.Format, format)
		case l.Format > 0:
			r.passBoundary(&l)
			torn = nil
		case !r.started:
			return Event{}, errors.New("not a roadside history")
		case bytes.IndexByte(text, 0) >= 0:
			return Event{}, fmt.Errorf("line %d: the history has lost records here, as on a full disk, and can't be judged", r.lines)
		case torn != nil:
			return Event{}, torn
		case err != nil:
			torn = fmt.Errorf("line %d: %w", r.lines, err)
		default:
			return l.event(r.lines)
		}
	}
	if errors.Is(r.in.Err(), bufio.ErrTooLong) {
		return Event{}, fmt.Errorf("line %d is longer than %d MiB: this is not a roadside history", r.lines+1, maxLineBytes>>20)
	}
	return Event{}, cmp.Or(r.in.Err(), io.EOF)
}

// MayLackRecords reports, after io.EOF, whether some run has no closing line, and can't be shown to have lost nothing.
func (r *Reader) MayLackRecords() bool { return r.doubtful || r.open != nil && !r.open.isVouchedFor() }

// passBoundary takes a line that begins a run, or closes one.
func (r *Reader) passBoundary(l *line) {
	r.started = true
	if l.Kind == closed {
		r.open = nil
		return
	}
	r.doubtful, r.open = r.MayLackRecords(), &l.run
}

func (l *line) event(number int) (e Event, err error) {
	if e = l.Event; len(l.Encoded) > 0 {
		if e.Placement, err = placement.Decode(l.Encoded); err != nil {
			return e, fmt.Errorf("line %d: %w", number, err)
		}
	}
	return e, nil
}
