package score

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"

	"velmora.example/roadside.git/internal/scenario"
)

const (
	logHeader  = "kind,start_s,end_s,ap,view,title,chunk,bytes,from"
	batchBytes = 1 << 20
)

// Log writes a transfer log. Rows reach it through the shards of a Scorer.
type Log struct {
	aps, views, titles []string // names, ready for a CSV cell
	zipped, ladder     bool

	mu   sync.Mutex
	file *os.File
	err  error
}

// CreateLog starts a transfer log at path, gzipped if the name ends in ".gz".
func CreateLog(path string, city *scenario.City, live *scenario.Live) (*Log, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create the transfer log: %w", err)
	}
	l := &Log{
		aps:    cells(city.APs, func(a scenario.AP) string { return a.Name }),
		views:  cells(live.Views, func(v scenario.View) string { return v.Name }),
		titles: cells(city.Titles, func(t scenario.Title) string { return t.Name }),
		zipped: strings.HasSuffix(path, ".gz"),
		ladder: city.Rungs() > 1,
		file:   file,
	}
	header := batch{log: l, text: []byte(logHeader)}
	if l.ladder {
		header.text = append(header.text, ",rendition"...)
	}
	header.text = append(header.text, '\n')
	header.flush()
	return l, nil
}

// Close ends the log and gives the first error that writing it met. Call Scorer.Result first: it
// writes the rows that the shards still hold.
func (l *Log) Close() error {
	if err := errors.Join(l.err, l.file.Close()); err != nil {
		return fmt.Errorf("write the transfer log: %w", err)
	}
	return nil
}

func cells[T any](things []T, name func(T) string) []string {
	out := make([]string, len(things))
	for i, t := range things {
		if out[i] = name(t); strings.ContainsAny(out[i], ",\"\r\n") {
			out[i] = `"` + strings.ReplaceAll(out[i], `"`, `""`) + `"`
		}
	}
	return out
}

// write appends whole rows, or a whole gzip member, to the file.
func (l *Log) write(p []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		_, l.err = l.file.Write(p)
	}
}

// A batch formats and compresses one goroutine's rows, so that only the file write is serial.
// Gzip members may be concatenated, which makes each batch a member of its own.
type batch struct {
	log    *Log
	text   []byte
	zipper *gzip.Writer
	zipped appender
}

type appender []byte

func (a *appender) Write(p []byte) (int, error) {
	*a = append(*a, p...)
	return len(p), nil
}

func (b *batch) add(r *Row) {
	l, t := b.log, b.text
	t = append(append(t, r.Kind.String()...), ',')
	t = appendSeconds(appendSeconds(t, r.Start), r.End)
	t = append(appendName(t, l.aps, r.AP, r.hasAP()), ',')
	t = append(appendName(t, l.views, r.View, r.hasView()), ',')
	t = append(appendName(t, l.titles, r.Title, r.hasChunk()), ',')
	if r.hasChunk() {
		t = strconv.AppendInt(t, int64(r.Chunk), 10)
	}
	t = append(strconv.AppendInt(append(t, ','), r.Bytes, 10), ',')
	t = appendName(t, l.aps, r.From, r.overBackhaul() && r.From != Origin)
	if l.ladder {
		t = strconv.AppendInt(append(t, ','), int64(r.Rendition), 10)
	}
	b.text = append(t, '\n')
	if len(b.text) >= batchBytes {
		b.flush()
	}
}

func appendName(t []byte, names []string, i int32, wanted bool) []byte {
	if !wanted {
		return t
	}
	return append(t, names[i]...)
}

func appendSeconds(t []byte, seconds float64) []byte {
	ms := max(millis(seconds), 0)
	t = strconv.AppendInt(t, ms/1000, 10)
	return append(t, '.', byte('0'+ms/100%10), byte('0'+ms/10%10), byte('0'+ms%10), ',')
}

func (b *batch) flush() {
	if len(b.text) == 0 {
		return
	}
	out := b.text
	if b.log.zipped {
		out = b.zip()
	}
	b.log.write(out)
	b.text = b.text[:0]
}

// zip ignores errors: the level is valid, and writes go to memory.
func (b *batch) zip() []byte {
	if b.zipper == nil {
		b.zipper, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed)
	}
	b.zipped = b.zipped[:0]
	b.zipper.Reset(&b.zipped)
	_, _ = b.zipper.Write(b.text)
	_ = b.zipper.Close()
	return b.zipped
}
