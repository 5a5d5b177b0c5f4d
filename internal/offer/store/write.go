package store

import (
	"errors"
	"fmt"
	"io"
	"time"

	"velmora.example/roadside.git/internal/base/diskcall"
)

// HangLimit is how long the disk may take over one call before it counts as gone. A slow card that is busy
// with writes takes a few seconds.
const HangLimit = 15 * time.Second

func newWrites() *diskcall.Guard { return diskcall.NewWideGuard(HangLimit, 1) }

func (s *Store) write(e *entry, r io.Reader) (err error) {
	buf := buffers.Get().(*buffer)
	defer func() {
		if !errors.Is(err, diskcall.ErrHung) { // A write that was left behind still has it.
			buffers.Put(buf)
		}
	}()
	s.mu.Lock()
	memory := s.passing.find(e)
	s.mu.Unlock()
	check := newChecker(e)
	for off := int64(0); off < int64(e.size); off += pieceBytes {
		piece := buf[:min(pieceBytes, int64(e.size)-off)]
		if _, err := io.ReadFull(r, piece); err != nil {
			return fmt.Errorf("the chunk ended early: %w", err)
		}
		check.add(piece)
		if memory != nil {
			copy(memory.pieces[off/pieceBytes][:], piece)
			continue
		}
		if err := s.writePiece(e, piece, off); err != nil {
			return fmt.Errorf("writing a chunk: %w", err)
		}
	}
	tags, err := check.end()
	if err != nil {
		return err
	}
	if memory != nil {
		memory.tags = tags
	} else {
		s.writeTags(e, tags)
	}
	return nil
}

// writePiece gives up on a write that hangs, whose blocks are then free. All writes have one key, so no other chunk gets
// to those blocks before it has ended.
func (s *Store) writePiece(e *entry, piece []byte, off int64) error {
	extents := e.extents()
	err := s.writes.Do(DataName, func() error { return transfer(s.data.WriteAt, extents, piece, off) })
	if err == nil || errors.Is(err, diskcall.ErrHung) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.headerDirty = true // So the next Commit finds out whether the disk takes any write.
	e.refused = blamesBlocks(err)
	if e.refused {
		s.refusals = Refusals{InARow: s.refusals.InARow + 1, Last: err}
	}
	return err
}
