package store

import (
	"bufio"
	"encoding/binary"
	"errors"

	"velmora.example/roadside.git/internal/media/chunk"
)

// A frame's payload is a run of records, each a tag and then its fields.
const (
	tagHeader = 'H' // incarnation, state length, state
	tagPut    = 'P' // track, index, size, digest, extent count, extents
	tagDelete = 'D' // track, index
)

// idRecordBytes is a tag, a track and an index.
const idRecordBytes = 1 + 8 + 4

var errRecord = errors.New("malformed index record")

var le = binary.LittleEndian

// header is what the index keeps besides chunks.
type header struct {
	incarnation uint64
	state       []byte
}

func (h header) recordBytes() int { return 1 + 8 + 4 + len(h.state) }

func (e *entry) recordBytes() int { return idRecordBytes + 4 + len(e.digest) + 4 + 8*len(e.extents()) }

// A payload lists a frame's records. It is encoded as it is written, since a snapshot's bytes would
// take nearly as much memory again as the entries. That needs no lock: what is recorded of an entry never changes.
type payload struct {
	kind         byte
	size         int
	header       *header // nil if it has not changed
	deleted, put []*entry
}

// encode leaves any error in w.
func (p *payload) encode(w *bufio.Writer) {
	if p.header != nil {
		_, _ = w.Write(appendHeaderStart(w.AvailableBuffer(), *p.header))
		_, _ = w.Write(p.header.state)
	}
	for _, e := range p.deleted {
		_, _ = w.Write(appendID(w.AvailableBuffer(), tagDelete, e.id()))
	}
	for _, e := range p.put {
		_, _ = w.Write(appendPut(w.AvailableBuffer(), e))
	}
}

// appendHeaderStart appends all but the state's bytes.
func appendHeaderStart(b []byte, h header) []byte {
	return le.AppendUint32(le.AppendUint64(append(b, tagHeader), h.incarnation), uint32(len(h.state)))
}

func appendID(b []byte, tag byte, id chunk.ID) []byte {
	return le.AppendUint32(le.AppendUint64(append(b, tag), uint64(id.Track)), uint32(id.Index))
}

func appendPut(b []byte, e *entry) []byte {
	b = le.AppendUint32(appendID(b, tagPut, e.id()), uint32(e.size))
	b = le.AppendUint32(append(b, e.digest[:]...), uint32(len(e.extents())))
	for _, x := range e.extents() {
		b = le.AppendUint32(le.AppendUint32(b, x.first), x.count)
	}
	return b
}

// apply replays a frame's records on the store's memory. Space is worked out afterwards.
func (s *Store) apply(payload []byte) error {
	for f := (fields{rest: payload}); len(f.rest) > 0; {
		switch tag := f.bytes(1)[0]; tag {
		case tagHeader:
			s.header.incarnation = f.uint64()
			s.header.state = append([]byte(nil), f.bytes(f.count(1))...)
		case tagPut, tagDelete:
			id := chunk.ID{Track: chunk.TrackID(f.uint64()), Index: int32(f.uint32())}
			if old := s.find(id); old != nil {
				s.unlink(old)
			}
			if tag == tagPut {
				if e := f.entry(id); !f.bad {
					s.insert(e)
				}
			}
		default:
			f.bad = true
		}
		if f.bad {
			return errRecord
		}
	}
	return nil
}

// fields reads from a payload. Past its end it gives zeros and sets bad.
type fields struct {
	rest []byte
	bad  bool
}

func (f *fields) bytes(n int) (b []byte) {
	if n > len(f.rest) {
		f.bad = true
		return make([]byte, n)
	}
	b, f.rest = f.rest[:n], f.rest[n:]
	return b
}

func (f *fields) uint32() uint32 { return le.Uint32(f.bytes(4)) }
func (f *fields) uint64() uint64 { return le.Uint64(f.bytes(8)) }

// count reads how many items of the given size follow.
func (f *fields) count(itemBytes int) int {
	n := f.uint32()
	if int64(n) > int64(len(f.rest)/itemBytes) {
		f.bad = true
		return 0
	}
	return int(n)
}

// entry gives nil if the record is bad.
func (f *fields) entry(id chunk.ID) *entry {
	c := Chunk{ID: id, Size: int32(f.uint32())}
	copy(c.Digest[:], f.bytes(len(c.Digest)))
	extents := make([]extent, f.count(8))
	var blocks uint64
	for i := range extents {
		x := extent{f.uint32(), f.uint32()}
		f.bad = f.bad || x.end() <= x.first
		extents[i], blocks = x, blocks+uint64(x.count)
	}
	if f.bad = f.bad || id.Index < 0 || c.Size <= 0 || blocks != uint64(blocksFor(c.Size)); f.bad {
		return nil
	}
	return newEntry(c, Copy, extents)
}
