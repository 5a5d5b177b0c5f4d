package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"velmora.example/roadside.git/internal/base/fingerprint"
	"velmora.example/roadside.git/internal/media/chunk"
)

// pieceBytes is the most of a chunk that a reader or writer holds in memory.
const pieceBytes = chunk.PieceBytes

type buffer [pieceBytes]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// Reader reads a chunk that has just been verified. The chunk's bytes stay in place until
// Close, even if it is deleted. A Reader is for one goroutine.
//
// To keep memory small it reads the chunk twice. The first pass notes the tag of each piece,
// by which the second knows that it got the bytes that were verified.
type Reader struct {
	store  *Store
	entry  *entry
	memory *inMemory // nil for a chunk on the disk
	check  checker
	buf    *buffer
	loaded int64 // which piece buf holds
	tag    [fingerprint.Bytes]byte
}

// Open verifies a chunk and returns a reader for it. A chunk whose bytes are wrong or missing is
// deleted, and the error is then ErrDamaged. If the disk fails to read it, the error is ErrUnreadable,
// and only a spare chunk is deleted.
func (s *Store) Open(id chunk.ID) (*Reader, error) {
	s.mu.Lock()
	e := s.find(id)
	if e == nil {
		s.mu.Unlock()
		return nil, ErrAbsent
	}
	e.users++
	r := &Reader{store: s, entry: e, memory: s.passing.find(e), check: newChecker(e), buf: buffers.Get().(*buffer)}
	s.mu.Unlock()
	if err := r.verify(); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Verify checks a chunk, with the errors of Open.
func (s *Store) Verify(id chunk.ID) error {
	r, err := s.Open(id)
	if err == nil {
		r.Close()
	}
	return err
}

// Chunk describes the chunk being read.
func (r *Reader) Chunk() Chunk { return r.entry.chunk() }

// Slice returns between 1 and n of the bytes at offset off, which must lie within the chunk.
// They are valid until the next call.
func (r *Reader) Slice(off, n int64) ([]byte, error) {
	if r.buf == nil {
		r.buf = buffers.Get().(*buffer)
	}
	index := off / pieceBytes
	piece := r.piece(index)
	if index != r.loaded {
		if err := r.load(index); err != nil {
			return nil, err
		}
		if !bytes.HasPrefix(r.check.tags[index*fingerprint.Bytes:], fingerprint.Append(r.tag[:0], piece)) {
			return nil, r.condemn(ErrMismatch)
		}
	}
	piece = piece[off%pieceBytes:]
	return piece[:min(n, int64(len(piece)))], nil
}

// Holds reports whether a Slice at an offset needs no read, and so can't fail.
func (r *Reader) Holds(off int64) bool { return off/pieceBytes == r.loaded }

// ReadAt implements io.ReaderAt.
func (r *Reader) ReadAt(p []byte, off int64) (n int, err error) {
	for n < len(p) {
		if off+int64(n) >= int64(r.entry.size) {
			return n, io.EOF
		}
		piece, err := r.Slice(off+int64(n), int64(len(p)-n))
		if err != nil {
			return n, err
		}
		n += copy(p[n:], piece)
	}
	return n, nil
}

// Rest gives the reader's memory back until the next read, which reads its piece again. It ends the life of a Slice.
func (r *Reader) Rest() {
	if r.buf != nil {
		buffers.Put(r.buf)
	}
	r.buf, r.loaded = nil, -1
}

// Close ends the reading. It must be called once.
func (r *Reader) Close() {
	r.Rest()
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	r.store.release(r.entry)
}

func (r *Reader) verify() error {
	for i := int64(0); i*pieceBytes < int64(r.entry.size); i++ {
		if err := r.load(i); err != nil {
			return err
		}
		r.check.add(r.piece(i))
	}
	if err := r.check.end(); err != nil {
		return r.condemn(err)
	}
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	r.entry.fingerprint = r.check.fingerprint
	return nil
}

func (r *Reader) piece(index int64) []byte {
	return r.buf[:min(pieceBytes, int64(r.entry.size)-index*pieceBytes)]
}

func (r *Reader) load(index int64) error {
	if r.memory != nil {
		*r.buf = *r.memory.pieces[index]
		r.loaded = index
		return nil
	}
	err := transfer(r.store.data.ReadAt, r.entry.extents(), r.piece(index), index*pieceBytes)
	if err == nil {
		r.loaded = index
		return nil
	}
	if errors.Is(err, io.EOF) && r.cutOff() {
		return r.condemn(err)
	}
	r.loaded = -1
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	if r.entry.kind == Spare {
		r.entry.refused = true // Its next copy must not get these blocks.
		r.store.remove(r.entry)
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}

// cutOff reports whether the file ends before the chunk does. A disk that has gone can also read short.
func (r *Reader) cutOff() bool {
	size, err := r.store.data.Size()
	if err != nil {
		return false
	}
	left := int64(r.entry.size)
	for _, x := range r.entry.extents() {
		length := min(left, int64(x.count)*blockBytes)
		if int64(x.first)*blockBytes+length > size {
			return true
		}
		left -= length
	}
	return false
}

// OnDamage sets what is called before the store deletes a damaged chunk, whichever call has found it.
// No lock of the store is held meanwhile. Set it before the store is used.
func (s *Store) OnDamage(withdraw func(id chunk.ID, cause error)) { s.withdraw = withdraw }

// condemn is the only place where the store deletes a copy unasked.
func (r *Reader) condemn(cause error) error {
	r.loaded = -1
	s, err := r.store, fmt.Errorf("%w: %w", ErrDamaged, cause)
	s.mu.Lock()
	held := r.entry.kind != Absent
	s.mu.Unlock()
	if held && s.withdraw != nil {
		s.withdraw(r.entry.id(), err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.entry.kind != Absent {
		s.remove(r.entry)
	}
	return err
}
