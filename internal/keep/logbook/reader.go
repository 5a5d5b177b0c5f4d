package logbook

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"
)

// A shardReader decodes columns as they are asked for. Each has a value for every row, even after a failure, which err keeps.
// Its buffers go to the next shard, and have no pointers: a question reads thousands, and would mostly collect garbage.
type shardReader struct {
	table   *table
	data    []byte
	file    *parquet.File
	rows    int
	texts   []textColumn
	numbers [][]int64
	err     error
}

var shardReaders = sync.Pool{New: func() any { return new(shardReader) }}

// A textColumn has its values end to end.
type textColumn struct {
	data []byte
	// starts has one more than there are rows, or none before the column is decoded.
	starts []uint32
}

func (c *textColumn) at(row int) []byte { return c.data[c.starts[row]:c.starts[row+1]] }

// open takes up the shard whose bytes are in data.
func (r *shardReader) open(t *table, s *shard) (err error) {
	if crc32.ChecksumIEEE(r.data) != s.checksum {
		return errDamaged
	}
	r.file, err = parquet.OpenFile(bytes.NewReader(r.data), s.size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return errors.Join(errDamaged, err)
	}
	r.table, r.rows, r.err = t, int(r.file.NumRows()), nil
	r.texts, r.numbers = resized(r.texts, len(t.texts)), resized(r.numbers, len(t.numbers))
	for c, column := range r.texts {
		r.texts[c] = textColumn{column.data[:0], column.starts[:0]}
	}
	for c := range r.numbers {
		r.numbers[c] = r.numbers[c][:0]
	}
	return nil
}

// resized keeps what it can of a buffer.
func resized[T any](buffer []T, size int) []T { return slices.Grow(buffer[:0], size)[:size] }

func (r *shardReader) text(c int) *textColumn {
	column := &r.texts[c]
	if len(column.starts) > 0 {
		return column
	}
	column.starts = append(column.starts, 0)
	isWhole := r.decode(r.table.texts[c], func(page encoding.Values) {
		data, offsets := page.ByteArray()
		for _, ends := range offsets[1:] {
			column.starts = append(column.starts, uint32(len(column.data))+ends-offsets[0])
		}
		column.data = append(column.data, data[offsets[0]:offsets[len(offsets)-1]]...)
	})
	if !isWhole {
		column.starts = make([]uint32, r.rows+1)
	}
	return column
}

func (r *shardReader) number(c int) []int64 {
	add := func(page encoding.Values) { r.numbers[c] = append(r.numbers[c], page.Int64()...) }
	if len(r.numbers[c]) == 0 && !r.decode(r.table.numbers[c].name, add) {
		r.numbers[c] = make([]int64, r.rows)
	}
	return r.numbers[c]
}

// decode reports whether the pages had a value for each row. They have none of a column that the file lacks.
func (r *shardReader) decode(name string, add func(encoding.Values)) (isWhole bool) {
	leaf, isThere := r.file.Schema().Lookup(name)
	if !isThere {
		return false
	}
	var values int64
	for _, group := range r.file.RowGroups() {
		pages := group.ColumnChunks()[leaf.ColumnIndex].Pages()
		for page, err := pages.ReadPage(); err == nil; page, err = pages.ReadPage() {
			values += page.NumValues()
			add(page.Data())
			parquet.Release(page)
		}
		_ = pages.Close() // They are in memory.
	}
	if values != int64(r.rows) {
		r.err = errDamaged
	}
	return values == int64(r.rows)
}

// copyTo replaces a block's rows with all of the shard's.
func (r *shardReader) copyTo(b *block) {
	b.empty()
	for c := range b.texts {
		column := r.text(c)
		all := string(column.data)
		for row := range r.rows {
			b.texts[c] = append(b.texts[c], all[column.starts[row]:column.starts[row+1]])
		}
	}
	for c := range b.numbers {
		b.numbers[c] = append(b.numbers[c], r.number(c)...)
	}
}
