package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"

	"velmora.example/roadside.git/internal/media/chunk"
)

// pieceBytes is the most of a chunk that a reader or writer holds in memory.
const pieceBytes = chunk.PieceBytes

// aheadPieces is as far as the disk reads ahead. That hides a seek at the radio's rate, and keeps no other read waiting long.
const aheadPieces = 8

type buffer [pieceBytes]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// Reader reads a chunk, and gives only bytes that it has checked. The chunk's bytes stay in place until
// Close, even if it is deleted. A Reader is for one goroutine.
type Reader struct {
	store  *Store
	entry  *entry
	memory *inMemory // nil for a chunk on the disk
	tags   tags
	// hashed says that the saved tags did not match, and that these come from the chunk's hash.
	hashed bool
	buf    *buffer
	loaded int64 // which piece buf holds, checked
	ahead  int64 // the first piece that the disk has not been told of
}

// Open verifies a chunk and returns a reader for it. A chunk whose bytes are wrong or missing is
// deleted, and the error is then ErrDamaged. If the disk fails to read it, the error is ErrUnreadable,
// and only a spare chunk is deleted. A later read can fail in the same ways.
// The first Open after a start goes by the chunk's hash alone, so no tag keeps a wrong copy on offer.
func (s *Store) Open(id chunk.ID) (*Reader, error) {
	r, err := s.Stream(id)
	if err != nil {
		return nil, err
	}
	if err := r.checkRest(); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Reader) checkRest() (err error) {
	r.store.mu.Lock()
	wasHashed := r.entry.hashed
	r.store.mu.Unlock()
	if saved := r.tags; !wasHashed && !r.hashed {
		if err = r.hash(); err == nil {
			r.hashed = !bytes.Equal(saved, r.tags)
		}
		return err
	}
	for index := int64(1); index < r.entry.pieces() && !r.hashed && err == nil; index++ {
		err = r.loadChecked(index)
	}
	return err
}

// Stream is Open for a chunk that is to be read once. It checks only the first piece, and the others as they are read.
func (s *Store) Stream(id chunk.ID) (*Reader, error) {
	s.mu.Lock()
	e := s.find(id)
	if e == nil {
		s.mu.Unlock()
		return nil, ErrAbsent
	}
	e.users++
	r := &Reader{store: s, entry: e, memory: s.passing.find(e), buf: buffers.Get().(*buffer)}
	s.mu.Unlock()
	if r.memory != nil {
		r.tags = r.memory.tags
	} else {
		r.tags = s.readTags(e)
	}
	if err := r.loadChecked(0); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// MendTags saves the chunk's tags if they were missing or wrong, so that the next reader needn't hash it. It may wait for a write.
func (r *Reader) MendTags() {
	if r.hashed && r.memory == nil {
		r.store.writeTags(r.entry, r.tags)
	}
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
		if err := r.loadChecked(index); err != nil {
			return nil, err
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
	if r.entry.users == 1 {
		r.store.usage.Lingering -= int64(r.entry.size)
	}
	r.store.release(r.entry)
}

// loadChecked reads a piece, and has the chunk's hash decide if its tag doesn't vouch for it.
func (r *Reader) loadChecked(index int64) error {
	if r.tags != nil {
		err := r.load(index)
		if err != nil || r.tags.vouchFor(r.entry, index, r.piece(index)) {
			return err
		}
	}
	if r.hashed {
		return r.condemn(ErrMismatch)
	}
	if err := r.hash(); err != nil || r.loaded == index {
		return err
	}
	return r.loadChecked(index)
}

func (r *Reader) hash() (err error) {
	check := newChecker(r.entry)
	for index := range r.entry.pieces() {
		if err := r.load(index); err != nil {
			return err
		}
		check.add(r.piece(index))
	}
	if r.tags, err = check.end(); err != nil {
		return r.condemn(err)
	}
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	r.hashed, r.entry.hashed = true, r.memory == nil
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
	r.readAhead(index)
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

// readAhead keeps the disk at work on the pieces from one on, while the radio takes the earlier.
func (r *Reader) readAhead(index int64) {
	if r.ahead < index || r.ahead > index+aheadPieces {
		r.ahead = index
	}
	end := min(index+aheadPieces, r.entry.pieces())
	if r.ahead > index+aheadPieces/2 || r.ahead == end || end == 1 {
		return
	}
	from, to := r.ahead*pieceBytes, min(end*pieceBytes, int64(r.entry.size))
	for off, n := range runs(r.entry.extents(), blockBytes, from, to-from) {
		r.store.data.ReadAhead(off, n)
	}
	r.ahead = end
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
