package logbook

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// windows are the times whose files are merged into one, once they are over. A question so reads 90 days, and at most some 50 files of today.
var windows = [...]time.Duration{5 * time.Minute, time.Hour, 24 * time.Hour}

// mostMerged bounds a merge's memory, which is a shard of each file.
const mostMerged = 32

// dueForMerge gives some files of one window that is over, or none.
func dueForMerge(files []*file, now int64) []*file {
	type window struct{ from, length int64 }
	groups := map[window][]*file{}
	for _, f := range files {
		from, to := f.Cover.bounds()
		for _, length := range slices.Backward(windows[:]) {
			w := window{floorTo(from, length), length.Milliseconds()}
			if ends := w.from + w.length; to <= ends && ends+mergeAfter.Milliseconds() <= now {
				groups[w] = append(groups[w], f)
				break
			}
		}
	}
	var due []*file
	for _, group := range groups {
		if len(group) > max(len(due), 1) {
			due = group
		}
	}
	slices.SortFunc(due, func(a, b *file) int { return cmp.Compare(a.Cover.length(), b.Cover.length()) })
	return due[:min(len(due), mostMerged)]
}

// merge writes one file with all that some have, which share nothing.
func (f *folder) merge(ctx context.Context, files []*file) error {
	var covered cover
	var leftOut int64
	for _, file := range files {
		covered, leftOut = covered.with(file.Cover), leftOut+file.LeftOut
	}
	out := newBuilder(covered, leftOut)
	for _, t := range tables {
		if slices.ContainsFunc(files, func(file *file) bool { return file.lacks(t) }) {
			continue
		}
		err := f.mergeTable(ctx, files, t, out.writer(t))
		if err != nil {
			return err
		}
	}
	name, data, err := out.finish()
	if err != nil {
		return err
	}
	return f.put(ctx, name, data)
}

// A cursor is at one row of a file's table.
type cursor struct {
	file *file
	// shard is the next to look at.
	shard int
	rows  *block
	row   int
}

// advance leaves no rows at the end.
func (c *cursor) advance(ctx context.Context, f *folder, t *table) error {
	if c.row++; c.row < c.rows.rows() {
		return nil
	}
	c.rows.empty()
	for c.row = 0; c.shard < len(c.file.Shards) && c.rows.rows() == 0; c.shard++ {
		if s := &c.file.Shards[c.shard]; s.Table == t.name {
			err := f.use(ctx, c.file, t, s, func(r *shardReader) { r.copyTo(c.rows) })
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *folder) mergeTable(ctx context.Context, files []*file, t *table, out *tableWriter) error {
	var cursors []*cursor // The one with the next row is last.
	step := func(c *cursor) error {
		err := c.advance(ctx, f, t)
		if c.rows.rows() > 0 {
			at, _ := slices.BinarySearchFunc(cursors, c, func(a, b *cursor) int { return t.compareRows(b.rows, b.row, a.rows, a.row) })
			cursors = slices.Insert(cursors, at, c)
		}
		return err
	}
	for _, file := range files {
		if err := step(&cursor{file: file, rows: t.newBlock()}); err != nil {
			return err
		}
	}
	for len(cursors) > 0 {
		next := cursors[len(cursors)-1]
		cursors = cursors[:len(cursors)-1]
		out.put(next.rows, next.row)
		if err := step(next); err != nil {
			return err
		}
	}
	out.close()
	return nil
}
