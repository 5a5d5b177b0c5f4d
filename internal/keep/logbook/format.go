package logbook

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"time"

	"github.com/parquet-go/parquet-go"
)

// A file is a zip archive of Parquet files, the shards, and a manifest that says what each has. The archive makes all tables
// appear at once, and its checksums cover every byte that is read.

const (
	manifestName = "manifest.json"
	// shardRows is what a question for one name must decode of each day.
	shardRows = 8192
	// maxFileBytes is several times the largest day.
	maxFileBytes = 1 << 30
)

var errDamaged = errors.New("it is damaged")

type manifest struct {
	Cover cover `json:"cover"`
	// LeftOut counts the incidents that were too many to keep.
	LeftOut int64   `json:"left_out"`
	Shards  []shard `json:"shards"`
}

// lacks reports a table that would repeat rows of the file, and is not in it. Readers and merges then do without.
func (m *manifest) lacks(t *table) bool {
	has := func(t *table) bool {
		return slices.ContainsFunc(m.Shards, func(s shard) bool { return s.Table == t.name })
	}
	return t.repeats != nil && has(t.repeats) && !has(t)
}

// A shard is one Parquet file. It has the names from First to Last, and the times from From to To, each included.
type shard struct {
	Entry string `json:"entry"`
	Table string `json:"table"`
	First string `json:"first"`
	Last  string `json:"last"`
	From  int64  `json:"from"`
	To    int64  `json:"to"`

	offset, size int64
	checksum     uint32
}

// fileName has when a file ends, by which a damaged one expires, and its hash.
var fileName = regexp.MustCompile(`^(\d{8}T\d{6})Z-[0-9a-f]{24}\.zip$`)

const nameTime = "20060102T150405"

func nameOf(data []byte, c cover) string {
	_, to := c.bounds()
	hash := sha256.Sum256(data)
	return fmt.Sprintf("%sZ-%x.zip", timeOf(to).Format(nameTime), hash[:12])
}

func endOf(name string) int64 {
	ends, _ := time.Parse(nameTime, name[:len(nameTime)]) // One that is no time has long expired.
	return ends.UnixMilli()
}

// readManifest gives errDamaged for all but a failure to read.
func readManifest(r io.ReaderAt, size int64) (*manifest, error) {
	archive, err := zip.NewReader(r, size)
	if err != nil {
		return nil, errors.Join(errDamaged, err)
	}
	if slices.ContainsFunc(archive.File, func(entry *zip.File) bool { return entry.UncompressedSize64 > uint64(size) }) {
		return nil, errDamaged // Nothing is compressed, and a reader would first take the memory that the entry claims.
	}
	text, err := fs.ReadFile(archive, manifestName)
	m := new(manifest)
	if err == nil {
		err = json.Unmarshal(text, m)
	}
	if err != nil {
		return nil, errors.Join(errDamaged, err)
	}
	if len(archive.File) != len(m.Shards)+1 {
		return nil, errDamaged
	}
	for i := range m.Shards {
		s, entry := &m.Shards[i], archive.File[i]
		s.size, s.checksum = int64(entry.UncompressedSize64), entry.CRC32
		s.offset, err = entry.DataOffset()
		if err != nil || entry.Name != s.Entry {
			return nil, errors.Join(errDamaged, err)
		}
	}
	return m, nil
}

// A builder makes a file. It is given each table's rows in order, and keeps the first failure for the end.
type builder struct {
	manifest
	data    bytes.Buffer
	archive *zip.Writer
	// hasTotals is set for a file of several hours.
	hasTotals bool
	err       error
}

func newBuilder(c cover, leftOut int64) *builder {
	from, to := c.bounds()
	b := &builder{manifest: manifest{Cover: c, LeftOut: leftOut}, hasTotals: floorTo(from, time.Hour) != floorTo(to-1, time.Hour)}
	b.archive = zip.NewWriter(&b.data)
	return b
}

func (b *builder) finish() (name string, data []byte, err error) {
	entry, err := b.archive.CreateHeader(&zip.FileHeader{Name: manifestName, Method: zip.Store})
	if err == nil {
		err = json.NewEncoder(entry).Encode(b.manifest)
	}
	err = errors.Join(b.err, err, b.archive.Close())
	return nameOf(b.data.Bytes(), b.Cover), b.data.Bytes(), err
}

// A tableWriter cuts one table into shards.
type tableWriter struct {
	builder *builder
	table   *table
	rows    *block
	totals  *tableWriter
	// isTotals folds all the rows of a name into one, with the file's first hour.
	isTotals bool
	parquet  *parquet.GenericWriter[any]
	values   []parquet.Value
}

func (b *builder) writer(t *table) *tableWriter {
	w := &tableWriter{builder: b, table: t, rows: t.newBlock()}
	if t.totals != nil && b.hasTotals {
		w.totals = b.writer(t.totals)
		w.totals.isTotals = true
	}
	return w
}

func (w *tableWriter) put(from *block, row int) {
	if w.totals != nil {
		w.totals.put(from, row)
	}
	last, key := w.rows.rows()-1, w.table.key
	isSame := last >= 0 && w.rows.texts[key][last] == from.texts[key][row] && (w.isTotals || w.rows.numbers[0][last] == from.numbers[0][row])
	if isSame && w.table.fold != nil && w.table.fold(w.rows, last, from, row) {
		return
	}
	if w.rows.rows() == shardRows {
		w.flush()
	}
	w.rows.copyRow(from, row)
}

func (w *tableWriter) close() {
	if w.rows.rows() > 0 {
		w.flush()
	}
	if w.totals != nil {
		w.totals.close()
	}
}

func (w *tableWriter) flush() {
	b, names := w.builder, w.rows.texts[w.table.key]
	s := shard{
		Entry: fmt.Sprintf("%s/%d.parquet", w.table.name, len(b.Shards)), Table: w.table.name, First: names[0], Last: names[len(names)-1],
		From: slices.Min(w.rows.numbers[0]), To: slices.Max(w.table.lastTimes(w.rows)),
	}
	b.Shards = append(b.Shards, s)
	if b.err == nil {
		b.err = w.encode(s.Entry)
	}
	w.rows.empty()
}

func (w *tableWriter) encode(name string) error {
	entry, err := w.builder.archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
	if err != nil {
		return err
	}
	if w.parquet == nil {
		w.parquet = parquet.NewGenericWriter[any](entry, w.table.schema, parquet.Compression(&parquet.Snappy), parquet.WriteBufferSize(0))
	} else {
		w.parquet.Reset(entry)
	}
	write := func(name string) {
		leaf, _ := w.table.schema.Lookup(name)
		if err == nil {
			_, err = w.parquet.ColumnWriters()[leaf.ColumnIndex].WriteRowValues(w.values)
		}
		w.values = w.values[:0]
	}
	for c, name := range w.table.texts {
		for _, text := range w.rows.texts[c] {
			w.values = append(w.values, parquet.ByteArrayValue([]byte(text)))
		}
		write(name)
	}
	for c, column := range w.table.numbers {
		for _, number := range w.rows.numbers[c] {
			w.values = append(w.values, parquet.Int64Value(number))
		}
		write(column.name)
	}
	return errors.Join(err, w.parquet.Close())
}
