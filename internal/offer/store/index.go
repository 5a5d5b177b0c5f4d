package store

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"velmora.example/roadside.git/internal/offer/disk"
)

// The index is two files used in turn. The current one holds a snapshot and then changes; when
// it is full, a new snapshot goes to the other. Both are grown ahead of need and never shrink,
// so a full disk cannot stop a deletion or a switch of placement.
//
// A frame is: magic, version (1 byte), type (1), commit number (8), payload length (4), payload,
// and a CRC-32C of all that. After each synced frame comes a seal, which the next frame
// overwrites. So a frame that was once whole always has a successor, and damage to it can be
// told from a write that a power cut tore.
const (
	indexMagic    = "RSIX"
	indexVersion  = 1
	frameHead     = len(indexMagic) + 1 + 1 + 8 + 4
	frameOverhead = frameHead + 4

	frameSnapshot = 'S'
	frameChange   = 'C'
	frameSeal     = 'E'

	indexSlack = 32 << 10
)

var (
	indexNames = [2]string{"index.0", "index.1"}
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type index struct {
	fs      disk.FS
	files   [2]disk.File
	wear    [2]wear
	sizes   [2]int64
	current int
	end     int64  // where the next change goes; 0 if a snapshot must come next
	number  uint64 // of the last frame that was written, or tried
}

type frame struct {
	version, kind byte
	number        uint64
	payload       []byte
}

// writeFrame writes a frame through a small buffer. One that fits takes one call of w.
func writeFrame(w io.Writer, p payload, number uint64) error {
	size := min(frameOverhead+p.size, pieceBytes)
	out, sum := bufio.NewWriterSize(w, size), crc32.New(castagnoli)
	summed := bufio.NewWriterSize(io.MultiWriter(sum, out), size)
	head := le.AppendUint64(append([]byte(indexMagic), indexVersion, p.kind), number)
	_, _ = summed.Write(le.AppendUint32(head, uint32(p.size)))
	p.encode(summed)
	err := summed.Flush()
	if err != nil {
		return err
	}
	_, _ = out.Write(le.AppendUint32(nil, sum.Sum32()))
	return out.Flush()
}

func sealOf(number uint64) []byte {
	var seal bytes.Buffer
	_ = writeFrame(&seal, payload{kind: frameSeal}, number) // Memory takes every write.
	return seal.Bytes()
}

func parseFrame(b []byte) (frame, bool) {
	if len(b) < frameOverhead || string(b[:len(indexMagic)]) != indexMagic {
		return frame{}, false
	}
	length := le.Uint32(b[frameHead-4:])
	if int64(length) > int64(len(b)-frameOverhead) {
		return frame{}, false
	}
	end := frameHead + int(length)
	f := frame{version: b[4], kind: b[5], number: le.Uint64(b[6:]), payload: b[frameHead:end]}
	return f, crc32.Checksum(b[:end], castagnoli) == le.Uint32(b[end:])
}

func openIndex(fs disk.FS) (*index, error) {
	x := &index{fs: fs}
	for i, name := range indexNames {
		f, err := fs.Open(name)
		if err == nil {
			x.files[i] = f
			x.sizes[i], err = f.Size()
		}
		if err != nil {
			return nil, errors.Join(err, x.close())
		}
	}
	return x, nil
}

// replay passes the newest snapshot and its changes to apply. It reports damage if a later commit
// is known to have been made.
func (x *index) replay(apply func(payload []byte) error) (damaged bool, err error) {
	var newest []frame
	for i, f := range x.files {
		content := make([]byte, x.sizes[i])
		if _, err := f.ReadAt(content, 0); err != nil {
			return false, fmt.Errorf("%w: %s: %w", ErrUnreadable, indexNames[i], err)
		}
		chain, highest, err := scanFrames(content)
		if err != nil {
			return false, fmt.Errorf("%s: %w", indexNames[i], err)
		}
		x.number = max(x.number, highest)
		if len(chain) > 0 && (newest == nil || chain[0].number > newest[0].number) {
			newest, x.current = chain, i
		}
	}
	var applied uint64
	for _, f := range newest {
		if apply(f.payload) != nil {
			return true, nil //nolint:nilerr // a malformed record is damage, which the store recovers from
		}
		applied = f.number
	}
	return applied < x.number, nil
}

// scanFrames returns the unbroken run of frames that begins a file, and the highest number of any.
func scanFrames(content []byte) (chain []frame, highest uint64, err error) {
	for at, chainEnd := 0, 0; ; {
		skip := bytes.Index(content[at:], []byte(indexMagic))
		if skip < 0 {
			return chain, highest, nil
		}
		at += skip
		f, ok := parseFrame(content[at:])
		if !ok {
			at++
			continue
		}
		if f.version > indexVersion {
			return nil, 0, fmt.Errorf("format version %d is newer than this program reads (%d)", f.version, indexVersion)
		}
		highest = max(highest, f.number)
		follows := at == chainEnd && at > 0 && f.kind == frameChange && f.number == chain[len(chain)-1].number+1
		first := at == 0 && f.kind == frameSnapshot
		if at += frameOverhead + len(f.payload); first || follows {
			chain, chainEnd = append(chain, f), at
		}
	}
}

func (x *index) capacity() int64 { return min(x.sizes[0], x.sizes[1]) }

// fits reports whether a frame with the given payload, and its seal, can be written at off.
func (x *index) fits(off int64, payloadBytes int) bool {
	return off+int64(payloadBytes+2*frameOverhead) <= x.capacity()
}

// reserve grows both files, if need be, to hold the given snapshot with room for changes.
func (x *index) reserve(snapshotBytes int) error {
	if x.capacity() >= int64(snapshotBytes+snapshotBytes/8+indexSlack/2) {
		return nil
	}
	for i, f := range x.files {
		var err error
		x.sizes[i], err = grow(f, x.sizes[i], int64(snapshotBytes+snapshotBytes/4+indexSlack))
		if err != nil {
			return fmt.Errorf("growing the index: %w", err)
		}
	}
	return nil
}

// grow adds zeros to a file until it has at least the wanted size, and gives the size that it has reached.
func grow(f disk.File, size, wanted int64) (int64, error) {
	zeros := make([]byte, indexSlack)
	for off := size; size < wanted; off += indexSlack {
		_, err := f.WriteAt(zeros, off)
		switch {
		case err == nil:
			size = off + indexSlack
		case off > size || !blamesBlocks(err): // One bad place is passed over, and the file is replaced when a snapshot meets it.
			return size, err
		}
	}
	return size, nil
}

// write makes a frame durable. After a failure the frame may or may not be.
func (x *index) write(p payload) error {
	if p.kind != frameSnapshot {
		return x.writeTo(x.current, x.end, p)
	}
	target := 1 - x.current
	err := x.prepare(target)
	if err != nil {
		return fmt.Errorf("replacing %s: %w", indexNames[target], err)
	}
	err = x.writeTo(target, 0, p)
	if blamesBlocks(err) {
		x.wear[target].failures++
	} else {
		x.wear[target].failures = 0
	}
	return err
}

func (x *index) writeTo(target int, off int64, p payload) error {
	x.number++
	x.end = 0
	f := x.files[target]
	if err := writeFrame(io.NewOffsetWriter(f, off), p, x.number); err != nil {
		return fmt.Errorf("writing the index: %w", err)
	}
	if err := f.Sync(); err != nil {
		return fmt.Errorf("syncing the index: %w", err)
	}
	x.current, x.end = target, off+int64(frameOverhead+p.size)
	_, _ = f.WriteAt(sealOf(x.number), x.end) // The frame counts without it.
	// If the file could not be grown ahead, growing it later must not overwrite the frame.
	x.sizes[target] = max(x.sizes[target], x.end)
	return nil
}

// overwritten reports that the current file no longer ends as it was last written. A change would then follow nothing.
func (x *index) overwritten() bool {
	if x.end == 0 {
		return false
	}
	seal := sealOf(x.number)
	found := make([]byte, len(seal))
	_, err := x.files[x.current].ReadAt(found, x.end)
	return err != nil || !bytes.Equal(found, seal)
}

func (x *index) close() (err error) {
	for _, f := range x.files {
		if f != nil {
			err = errors.Join(err, f.Close())
		}
	}
	return err
}
