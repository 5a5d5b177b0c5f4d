package placement

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"velmora.example/roadside.git/internal/media/chunk"
)

// pageEntries trades a table file's memory, 24 bytes a page, against the time to find one track.
const pageEntries = 64

// ErrUnreadable means that a table file is no longer what it was when it was opened.
var ErrUnreadable = errors.New("the stored track table can't be read")

// A TableFile reads a table where its stored form lies, a page at a time. It is for an access point,
// which has no memory for a large catalogue's. It is safe for concurrent use.
type TableFile struct {
	stored *io.SectionReader
	format byte
	// bands is the table without its entries.
	bands  *Table
	tracks int
	pages  []page
	// rungsAt is where the entries' rungs begin.
	rungsAt int64
}

// page says where some entries, and their roots, begin.
type page struct {
	first              chunk.TrackID
	entriesAt, rootsAt int64
}

// storedEntry is an Entry without the work of decoding Next, which no list needs.
type storedEntry struct {
	_     struct{} `cbor:",toarray"`
	Track chunk.TrackID
	Title uint64
	Bytes int64
	Layer uint8
	Spans []Span
	Next  cbor.RawMessage
	Batch uint8
}

// OpenTableFile finds its way around what Table.Encode wrote.
func OpenTableFile(r io.ReaderAt, size int64) (*TableFile, error) {
	f := &TableFile{stored: io.NewSectionReader(r, 0, size)}
	err := f.index()
	if err != nil {
		return nil, fmt.Errorf("track table: %w", err)
	}
	return f, nil
}

func (f *TableFile) index() error {
	head := make([]byte, len(header(tableFormat)))
	_, err := f.stored.ReadAt(head, 0)
	if err != nil {
		return err
	}
	_, err = body(head, tableFormat)
	if err != nil {
		return err
	}
	f.format = head[len(tableFormat)]
	c := f.cursor(int64(len(head)) + int64(f.format)) // Each version adds the head of a pair.
	var layers [][]Band
	c.decode(&layers)
	f.indexEntries(c)
	if f.format >= RungsVersion {
		f.indexRungs(c, layers)
	}
	if f.format >= RootsVersion {
		f.indexRoots(c)
	}
	if c.err != nil {
		return c.err
	}
	f.bands, err = checkedTable(layers, nil)
	if err != nil {
		return err
	}
	f.bands.digest, err = f.hash()
	return err
}

func (f *TableFile) indexEntries(c *cursor) {
	f.tracks = c.length()
	for slot := 0; slot < f.tracks && c.err == nil; slot++ {
		if slot%pageEntries != 0 {
			c.skip()
			continue
		}
		at := c.offset()
		var e storedEntry
		c.decode(&e)
		f.pages = append(f.pages, page{first: e.Track, entriesAt: at})
	}
}

func (f *TableFile) indexRungs(c *cursor, layers [][]Band) {
	rungs := make([]uint8, len(slices.Concat(layers...)))
	c.expect(c.length() == len(rungs)+2*f.tracks)
	c.read(rungs)
	c.expect(setRungs(layers, nil, rungs))
	f.rungsAt = c.offset()
	c.seek(f.rungsAt + 2*int64(f.tracks))
}

func (f *TableFile) indexRoots(c *cursor) {
	c.expect(c.length() == f.tracks)
	for slot := 0; slot < f.tracks && c.err == nil; slot++ {
		if slot%pageEntries == 0 {
			f.pages[slot/pageEntries].rootsAt = c.offset()
		}
		c.skip()
	}
}

func (f *TableFile) hash() (Digest, error) {
	hash := sha256.New()
	_, err := io.Copy(hash, io.NewSectionReader(f.stored, 0, f.stored.Size()))
	return Digest(hash.Sum(nil)), err
}

// Digest names the table.
func (f *TableFile) Digest() Digest { return f.bands.digest }

// Lanes counts the lanes of all layers.
func (f *TableFile) Lanes() int32 { return f.bands.Lanes() }

// pageReader reads pages in their order, each into the memory of the last.
type pageReader struct {
	file                  *TableFile
	entries, rungs, roots *cursor
	slot                  int
	table                 Table
	// whole has it read each entry's Next too.
	whole bool
}

func (f *TableFile) readFrom(number int) *pageReader {
	slot := number * pageEntries
	return &pageReader{
		file: f, slot: slot, table: *f.bands,
		entries: f.cursor(f.pages[number].entriesAt), rungs: f.cursor(f.rungsAt + 2*int64(slot)), roots: f.cursor(f.pages[number].rootsAt),
	}
}

// next gives a table that has one page's entries, and no slots.
func (r *pageReader) next() (*Table, error) {
	count := min(pageEntries, r.file.tracks-r.slot)
	r.slot += count
	entries := slices.Grow(r.table.entries[:0], count)[:count]
	r.table.entries = entries
	rungs := make([]uint8, 2*count)
	if r.file.format >= RungsVersion {
		r.rungs.read(rungs)
	}
	stored := storedEntry{}
	for i := range entries {
		stored.Spans = entries[i].Spans[:0]
		r.entries.decode(&stored)
		entries[i] = Entry{Track: stored.Track, Title: stored.Title, Bytes: stored.Bytes, Layer: stored.Layer, Spans: stored.Spans, Batch: stored.Batch}
		if r.whole && r.entries.err == nil {
			r.entries.err = cbor.Unmarshal(stored.Next, &entries[i].Next)
		}
		if r.file.format >= RootsVersion {
			r.roots.decode(&entries[i].Root)
		}
	}
	setRungs(nil, entries, rungs)
	err := cmp.Or(r.entries.err, r.rungs.err, r.roots.err)
	for i := 0; i < count && err == nil; i++ {
		err = r.table.check(i)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return &r.table, nil
}

// track gives a table that locates one track's chunks, and is fit for nothing else.
func (f *TableFile) track(id chunk.TrackID) (*Table, error) {
	one := *f.bands
	number, first := slices.BinarySearchFunc(f.pages, id, func(p page, id chunk.TrackID) int { return cmp.Compare(p.first, id) })
	if !first {
		number--
	}
	if number < 0 {
		return &one, nil
	}
	t, err := f.readFrom(number).next()
	if err != nil {
		return nil, err
	}
	at := slices.IndexFunc(t.entries, func(e Entry) bool { return e.Track == id })
	if at >= 0 {
		one.entries, one.slots = []Entry{t.entries[at]}, map[chunk.TrackID]int32{id: 0}
	}
	return &one, nil
}

// Lists gives the lists of those encoded shares that are on this table, in one pass over it.
func (f *TableFile) Lists(shares ...[]byte) ([]*List, error) {
	return f.ListsYielding(func() {}, shares...)
}

// ListsYielding is Lists, and calls yield after each track.
func (f *TableFile) ListsYielding(yield func(), shares ...[]byte) ([]*List, error) {
	shares = slices.DeleteFunc(slices.Clone(shares), func(share []byte) bool {
		digest, err := TableOf(share)
		return err == nil && digest != f.Digest()
	})
	listers := make([]*lister, len(shares))
	for i, share := range shares {
		l, err := newLister(share, f.bands, f.tracks)
		if err != nil {
			return nil, err
		}
		listers[i] = l
	}
	err := f.eachEntry(func(slot int, e *Entry) {
		for _, l := range listers {
			l.add(slot, e)
		}
		yield()
	})
	if err != nil {
		return nil, err
	}
	lists := make([]*List, len(shares))
	for i, l := range listers {
		lists[i], err = l.finish()
		if err != nil {
			return nil, err
		}
	}
	return lists, nil
}

// eachEntry also hashes the file again, since a wrong list would make an access point ready without its copies.
func (f *TableFile) eachEntry(visit func(slot int, e *Entry)) error {
	if f.tracks == 0 {
		return nil
	}
	r := f.readFrom(0)
	for number := range f.pages {
		t, err := r.next()
		if err != nil {
			return err
		}
		for i := range t.entries {
			visit(number*pageEntries+i, &t.entries[i])
		}
	}
	digest, err := f.hash()
	if err != nil || digest != f.Digest() {
		return errors.Join(ErrUnreadable, err)
	}
	return nil
}
