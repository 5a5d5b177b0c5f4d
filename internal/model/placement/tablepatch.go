package placement

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"velmora.example/roadside.git/internal/media/chunk"
)

// A table's patch says how to make its stored form from another table's, or from nothing. It is only ever sent.
const tablePatchFormat = "RSD"

// blockEntries trades the memory of applying a patch, about 100 bytes each, against how well it compresses.
const blockEntries = 4096

type tablePatch struct {
	_ struct{} `cbor:",toarray"`
	// Base is zero for none.
	Base, Table Digest
	Head        tableHead
	// Blocks has the packed entryColumns of each blockEntries of the table.
	Blocks [][][]byte
}

// What a patch does next. All but addEntry use up one of the base's entries.
const (
	keepEntry = iota
	changeEntry
	dropEntry
	addEntry
)

// PatchFrom gives the patch that makes the table from base, which may be nil.
func (t *Table) PatchFrom(base *Table) []byte {
	patch := tablePatch{Table: t.digest, Head: t.head()}
	var old []Entry
	if base != nil {
		patch.Base, old = base.digest, base.entries
	}
	out, packer := entryColumns{titleNumbers: map[uint64]int{}}, newPacker()
	for block := range slices.Chunk(t.entries, blockEntries) {
		for i := range block {
			old = out.put(&block[i], old)
		}
		patch.Blocks = append(patch.Blocks, packer.pack(out.all()))
	}
	return marshal(tablePatchFormat, patch)
}

// IsTablePatch tells a patch from a table in any other form.
func IsTablePatch(data []byte) bool { return bytes.HasPrefix(data, []byte(tablePatchFormat)) }

// ApplyTablePatch writes a table's stored form, and never has the whole of it in memory. Find gives a table
// that is at hand, or nil. It fails unless what it wrote has the digest that the patch names.
func ApplyTablePatch(data []byte, find func(Digest) *TableFile, w io.Writer) error {
	var patch tablePatch
	err := unmarshal(data, tablePatchFormat, &patch)
	if err == nil {
		err = patch.apply(find, w)
	}
	if err != nil {
		return fmt.Errorf("a track table's patch: %w", err)
	}
	return nil
}

func (p *tablePatch) apply(find func(Digest) *TableFile, w io.Writer) error {
	var old entryReader
	if p.Base != (Digest{}) {
		base := find(p.Base)
		if base == nil {
			return fmt.Errorf("needs track table %s", p.Base)
		}
		old = base.readEntries()
	}
	hash := sha256.New()
	buffered := bufio.NewWriter(io.MultiWriter(w, hash))
	out := newTableWriter(buffered, p.Head)
	in, unpacker := entryColumns{}, newUnpacker()
	for number, block := range p.Blocks {
		err := unpacker.unpack(block, in.all())
		if err != nil {
			return err
		}
		for range min(blockEntries, p.Head.Tracks-number*blockEntries) {
			e, err := in.next(&old)
			if err != nil {
				return err
			}
			out.add(e)
		}
	}
	out.finish()
	err := buffered.Flush()
	if err == nil && Digest(hash.Sum(nil)) != p.Table {
		return errDamaged
	}
	return err
}

// entryReader gives a table file's entries in turn. The zero one has none.
type entryReader struct {
	pages  *pageReader
	unread []Entry
}

func (f *TableFile) readEntries() entryReader {
	if f.tracks == 0 {
		return entryReader{}
	}
	pages := f.readFrom(0)
	pages.whole = true
	return entryReader{pages: pages}
}

// next gives an entry that is good until the next call.
func (r *entryReader) next() (*Entry, error) {
	if len(r.unread) == 0 {
		if r.pages == nil || r.pages.slot == r.pages.file.tracks {
			return nil, errDamaged
		}
		page, err := r.pages.next()
		if err != nil {
			return nil, err
		}
		r.unread = page.entries
	}
	e := &r.unread[0]
	r.unread = r.unread[1:]
	return e, nil
}

// entryColumns has entries as their differences from the base's, or from the last of the same rung.
type entryColumns struct {
	steps, tracks, titles, newTitles, sizes, chain, roots, shapes, ends, counts, firstLevels, levels column

	lastTrack chunk.TrackID
	lastSpans [Rungs][]Span
	lastBytes [Rungs]int64
	// Added titles are numbered as they come. The writer keeps the map, and the reader the list.
	titleNumbers map[uint64]int
	titleList    []uint64
}

func (c *entryColumns) all() []*column {
	return []*column{&c.steps, &c.tracks, &c.titles, &c.newTitles, &c.sizes, &c.chain, &c.roots, &c.shapes, &c.ends, &c.counts, &c.firstLevels, &c.levels}
}

// put adds an entry, and gives the base's entries that come after it.
func (c *entryColumns) put(e *Entry, old []Entry) []Entry {
	for len(old) > 0 && old[0].Track < e.Track {
		c.steps.put(dropEntry)
		old = old[1:]
	}
	was := &Entry{}
	switch {
	case len(old) == 0 || old[0].Track != e.Track || old[0].Title != e.Title:
		c.steps.put(addEntry)
		c.tracks.put(uint64(e.Track - c.lastTrack))
		c.lastTrack = e.Track
		c.putTitle(e)
	case sameEntry(e, &old[0]):
		c.steps.put(keepEntry)
		return old[1:]
	default:
		c.steps.put(changeEntry)
		was, old = &old[0], old[1:]
	}
	c.putSpans(e.Spans, was)
	c.putSpans(e.Next, was)
	c.sizes.putSigned(e.Bytes - c.likelyBytes(e, was))
	c.lastBytes[e.rung()] = e.Bytes
	c.chain.putByte(e.Layer)
	c.chain.putByte(e.Batch - was.Batch)
	c.roots.put(uint64(e.Root ^ was.Root))
	return old
}

// next is the reverse of put.
func (c *entryColumns) next(old *entryReader) (was *Entry, err error) {
	step := c.steps.next()
	for ; step == dropEntry && err == nil; step = c.steps.next() {
		_, err = old.next()
	}
	if step == addEntry {
		c.lastTrack += chunk.TrackID(c.tracks.next())
		was = &Entry{Track: c.lastTrack, Title: c.nextTitle()}
	} else if err == nil {
		was, err = old.next()
	}
	if err != nil || step == keepEntry {
		return was, err
	}
	e := &Entry{Track: was.Track, Title: was.Title}
	e.Spans = c.nextSpans(was)
	e.Next = c.nextSpans(was)
	e.Bytes = c.likelyBytes(e, was) + c.sizes.nextSigned()
	c.lastBytes[e.rung()] = e.Bytes
	e.Layer = c.chain.nextByte()
	e.Batch = c.chain.nextByte() + was.Batch
	e.Root = chunk.TrackID(c.roots.next()) ^ was.Root
	if slices.ContainsFunc(c.all(), func(one *column) bool { return one.overrun }) {
		return nil, errDamaged
	}
	return e, nil
}

func (e *Entry) rung() uint8 { return max(rungOf(e.Spans), rungOf(e.Next)) }

func (c *entryColumns) likelyBytes(e, was *Entry) int64 {
	if was.Bytes != 0 {
		return was.Bytes
	}
	return c.lastBytes[e.rung()]
}

// putTitle writes 0 and the title if that is new, and otherwise its number, from 1.
func (c *entryColumns) putTitle(e *Entry) {
	number := c.titleNumbers[e.Title]
	c.titles.put(uint64(number))
	if number == 0 {
		c.newTitles.put(e.Title ^ uint64(e.Track))
		c.titleNumbers[e.Title] = len(c.titleNumbers) + 1
	}
}

func (c *entryColumns) nextTitle() uint64 {
	number := c.titles.next()
	if number > 0 && number <= uint64(len(c.titleList)) {
		return c.titleList[number-1]
	}
	title := c.newTitles.next() ^ uint64(c.lastTrack)
	c.titleList = append(c.titleList, title)
	return title
}

func sameEntry(a, b *Entry) bool {
	sameInChain := a.Layer == b.Layer && a.Batch == b.Batch && sameSpans(a.Next, b.Next)
	return sameInChain && a.Bytes == b.Bytes && a.Root == b.Root && sameSpans(a.Spans, b.Spans)
}

// sameSpans tells nil from empty, as the stored form does.
func sameSpans(a, b []Span) bool { return slices.Equal(a, b) && (a == nil) == (b == nil) }

// models are the spans that a track's new ones are likely to resemble.
func (c *entryColumns) models(was *Entry, rung uint8) [spanModels][]Span {
	return [...][]Span{was.Spans, was.Next, c.lastSpans[rung]}
}

const spanModels = 3

// guess gives the span that follows some others, if it ends where the model's does and its level falls as much.
func guess(before, model []Span) (next Span) {
	at := len(before)
	if at > 0 {
		next = before[at-1]
	}
	if at < len(model) {
		next.End = model[at].End
		next.Level += model[at].Level
	}
	if at < len(model) && at > 0 {
		next.Level -= model[at-1].Level
	}
	return next
}

func wrongGuesses(spans, model []Span) (wrong int) {
	for at, span := range spans {
		guessed := guess(spans[:at], model)
		if guessed.End != span.End {
			wrong++
		}
		if guessed.Level != span.Level {
			wrong++
		}
	}
	return wrong
}

// columnsOf gives where a span's end and level go. A track's length and its first level are harder to guess than the rest.
func (c *entryColumns) columnsOf(at, spans int) (end, level *column) {
	end, level = &c.ends, &c.levels
	if at == spans-1 {
		end = &c.counts
	}
	if at == 0 {
		level = &c.firstLevels
	}
	return end, level
}

// putSpans writes 0 for nil. Otherwise it writes one more than their number, their rung and model, and how each differs from its guess.
func (c *entryColumns) putSpans(spans []Span, was *Entry) {
	if spans == nil {
		c.shapes.put(0)
		return
	}
	rung := rungOf(spans)
	models := c.models(was, rung)
	best := 0
	for other := 1; other < spanModels; other++ {
		if wrongGuesses(spans, models[other]) < wrongGuesses(spans, models[best]) {
			best = other
		}
	}
	c.shapes.put(uint64(len(spans)) + 1)
	c.shapes.putByte(byte(best)*Rungs + rung)
	for at, span := range spans {
		guessed := guess(spans[:at], models[best])
		end, level := c.columnsOf(at, len(spans))
		end.putSigned(int64(span.End - guessed.End))
		level.putByte(span.Level - guessed.Level)
	}
	c.lastSpans[rung] = spans
}

func (c *entryColumns) nextSpans(was *Entry) []Span {
	length := c.shapes.next()
	if length == 0 {
		return nil
	}
	kind := c.shapes.nextByte()
	rung := kind % Rungs
	model := c.models(was, rung)[kind/Rungs%spanModels]
	spans := make([]Span, min(length-1, uint64(len(c.levels.data))+1))
	for at := range spans {
		guessed := guess(spans[:at], model)
		end, level := c.columnsOf(at, len(spans))
		spans[at] = Span{End: guessed.End + int32(end.nextSigned()), Level: guessed.Level + level.nextByte(), Rung: rung}
	}
	c.lastSpans[rung] = spans
	return spans
}
