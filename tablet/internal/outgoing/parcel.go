package outgoing

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/base/fingerprint"
	"velmora.example/roadside.git/internal/media/title"
	"velmora.example/roadside.git/tablet/internal/shelf"
	"velmora.example/roadside.git/tablet/internal/spool"
)

const (
	// pieceBytes are read back from a file, and checked, at once.
	pieceBytes = 64 << 10
	// diskSlack is left free for the spool's own files.
	diskSlack = 32 << 20
)

// A Parcel is one answer's place in a Room, for one chunk at a time. It takes room before that is read, is filled, and is
// emptied once the chunk has been sent. Only that answer calls its methods.
type Parcel struct {
	room  *Room
	owner any
	// filled is nil while it is empty.
	filled *content
	// hasBegun is set from its first chunk on.
	hasBegun bool

	// The room guards these. size is 0 without room, and content nil unless that holds a chunk which can be moved.
	size    int64
	content *content
}

// Parcel takes no room yet. owner, which must be comparable, is whoever would gain by asking for many chunks at once.
func (r *Room) Parcel(owner any) *Parcel { return &Parcel{room: r, owner: owner} }

// Fill takes bytes that will not change, and that the caller no longer uses. They go to reuse once they are not needed.
// moved is shown their file, if they get one before Empty.
func (p *Parcel) Fill(b []byte, reuse func([]byte), moved func(*os.File)) *io.SectionReader {
	p.hasBegun = true
	p.filled = &content{bytes: b, size: int64(len(b)), reuse: reuse, moved: moved}
	p.room.change(func() {
		if p.size > 0 {
			p.content = p.filled
		}
	})
	return io.NewSectionReader(p.filled, 0, p.filled.size)
}

// Empty ends the use of the chunk, and of its room.
func (p *Parcel) Empty() {
	p.LeaveRoom()
	if p.filled != nil {
		p.filled.close()
		p.filled = nil
	}
}

// content is a chunk, in memory or in a file that has no name. So a crash leaves nothing, and the shelf may give up its own copy.
type content struct {
	size  int64
	reuse func([]byte)
	moved func(*os.File)

	mu                 sync.Mutex
	bytes              []byte
	isMoving, isClosed bool
	file               *os.File
	// prints has the fingerprint of each piece of the file.
	prints []fingerprint.Value

	// piece is the last that was read back, and begins at pieceAt. Both are the reader's.
	piece   []byte
	pieceAt int64
}

func (c *content) moveTo(folder string) error {
	c.mu.Lock()
	b := c.bytes
	c.isMoving = true
	c.mu.Unlock()
	file, prints, err := writeNameless(folder, b)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.isMoving = false
	switch {
	case err != nil:
		return err
	case c.isClosed:
		return file.Close()
	}
	c.bytes, c.file, c.prints = nil, file, prints
	c.reuse(b)
	c.moved(file)
	return nil
}

func writeNameless(folder string, b []byte) (file *os.File, prints []fingerprint.Value, err error) {
	if shelf.LacksRoom(folder, int64(len(b))+diskSlack) {
		return nil, nil, syscall.ENOSPC
	}
	file, err = durable.CreateTemp(folder, "outgoing")
	if err != nil {
		return nil, nil, err
	}
	err = spool.RemoveFile(file.Name())
	for piece := range slices.Chunk(b, pieceBytes) {
		if err == nil {
			_, err = file.Write(piece)
			prints = append(prints, fingerprint.Of(piece))
		}
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, prints, nil
}

// ReadAt is for a SectionReader, which keeps within the chunk.
func (c *content) ReadAt(into []byte, offset int64) (n int, err error) {
	c.mu.Lock()
	if c.file == nil {
		defer c.mu.Unlock()
		return copy(into, c.bytes[offset:]), nil
	}
	c.mu.Unlock()
	for n < len(into) {
		at := offset + int64(n)
		err = c.load(at / pieceBytes)
		if err != nil {
			return n, fmt.Errorf("a chunk that was being sent can't be read back: %w: %w", spool.ErrUnavailable, err)
		}
		n += copy(into[n:], c.piece[at-c.pieceAt:])
	}
	return n, nil
}

// load gives only bytes that are as they were in memory.
func (c *content) load(number int64) error {
	at := number * pieceBytes
	if c.piece != nil && c.pieceAt == at {
		return nil
	}
	size := int(min(pieceBytes, c.size-at))
	piece := slices.Grow(c.piece[:0], size)[:size]
	c.piece = nil
	_, err := c.file.ReadAt(piece, at)
	if err != nil {
		return err
	}
	if fingerprint.Of(piece) != c.prints[number] {
		return title.ErrWrongBytes
	}
	c.piece, c.pieceAt = piece, at
	return nil
}

func (c *content) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.file != nil:
		_ = c.file.Close() // Nothing in it is needed.
	case !c.isMoving:
		c.reuse(c.bytes)
	}
	c.bytes, c.isClosed = nil, true
}
