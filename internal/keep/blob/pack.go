package blob

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"velmora.example/roadside.git/internal/media/title"
)

// A pack is the file that one Put writes:
//
//	header   magic (4), format (4), number of slots (4), checksum (4)
//	slots    hash (32), offset (8), size (4), checksum (4)
//	objects
//
// A slot whose checksum is wrong is empty. So deleting is one small overwrite that can't be torn,
// a flipped bit in a slot costs one object, and one in the header costs none.
const (
	packMagic   = "RSPK"
	packFormat  = 1
	headerBytes = 16
	slotBytes   = 48
	// sectorBytes is how much a disk loses to one read error.
	sectorBytes = 4096
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errNewerPack = errors.New("newer than this program's")
	errNoSlot    = errors.New("its slot is damaged")
)

// location is where an object is.
type location struct {
	pack   uint64
	offset int64
	size   uint32
	slot   uint32
}

type entry struct {
	hash title.Hash
	location
}

func sealed(record []byte) []byte {
	return binary.BigEndian.AppendUint32(record, crc32.Checksum(record, castagnoli))
}

func intact(record []byte) bool {
	end := len(record) - 4
	return crc32.Checksum(record[:end], castagnoli) == binary.BigEndian.Uint32(record[end:])
}

// writePack writes and syncs a new file.
func writePack(path string, pack uint64, objects []title.Object) ([]entry, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	// The buffer keeps its first error for Flush.
	out := bufio.NewWriterSize(file, blockBytes)
	header := binary.BigEndian.AppendUint32([]byte(packMagic), packFormat)
	_, _ = out.Write(sealed(binary.BigEndian.AppendUint32(header, uint32(len(objects)))))
	entries := make([]entry, len(objects))
	offset := int64(headerBytes + slotBytes*len(objects))
	for i, object := range objects {
		entries[i] = entry{object.Hash, location{pack: pack, offset: offset, size: uint32(len(object.Data)), slot: uint32(i)}}
		slot := binary.BigEndian.AppendUint64(append(out.AvailableBuffer(), object.Hash[:]...), uint64(offset))
		_, _ = out.Write(sealed(binary.BigEndian.AppendUint32(slot, entries[i].size)))
		offset += int64(len(object.Data))
	}
	for _, object := range objects {
		_, _ = out.Write(object.Data)
	}
	return entries, errors.Join(out.Flush(), file.Sync(), file.Close())
}

func slotOffset(slot uint32) int64 { return headerBytes + slotBytes*int64(slot) }

// parseSlot reports false for an empty slot.
func parseSlot(record []byte, pack uint64, slot uint32) (entry, bool) {
	at := location{pack: pack, offset: int64(binary.BigEndian.Uint64(record[32:])), size: binary.BigEndian.Uint32(record[40:]), slot: slot}
	return entry{title.Hash(record), at}, intact(record)
}

// checkSlot fails unless readPack would find an entry.
func checkSlot(file io.ReaderAt, want entry) error {
	record := make([]byte, slotBytes)
	_, err := file.ReadAt(record, slotOffset(want.slot))
	got, filled := parseSlot(record, want.pack, want.slot)
	if err != nil || !filled || got != want {
		return errors.Join(errNoSlot, err)
	}
	return nil
}

// readPack lists the objects that a pack has whole slots and room for. Damage to one slot hides no other.
// If some slots could not be read, it gives the rest with the error.
func readPack(file io.ReaderAt, fileBytes int64, pack uint64) ([]entry, error) {
	from := func(offset int64) io.Reader { return io.NewSectionReader(file, offset, fileBytes-offset) }
	// With no header to go by, the slots end where the first object begins.
	slotsEnd := fileBytes
	header := make([]byte, headerBytes)
	_, err := file.ReadAt(header, 0)
	if err == nil && string(header[:4]) == packMagic && intact(header) {
		if format := binary.BigEndian.Uint32(header[4:]); format > packFormat {
			return nil, fmt.Errorf("its format %d is %w %d", format, errNewerPack, packFormat)
		}
		slotsEnd = min(slotsEnd, slotOffset(binary.BigEndian.Uint32(header[8:])))
	}
	var entries []entry
	var unread error
	in := bufio.NewReader(from(headerBytes))
	record := make([]byte, slotBytes)
	for slot := uint32(0); slotOffset(slot+1) <= slotsEnd; slot++ {
		n, err := io.ReadFull(in, record)
		if err != nil {
			unread = err
			sectorEnd := (slotOffset(slot) + int64(n)) | (sectorBytes - 1)
			slot = uint32((sectorEnd - headerBytes) / slotBytes)
			in.Reset(from(slotOffset(slot + 1)))
			continue
		}
		e, filled := parseSlot(record, pack, slot)
		if filled && e.offset >= 0 && e.offset <= fileBytes-int64(e.size) {
			entries = append(entries, e)
			slotsEnd = min(slotsEnd, e.offset)
		}
	}
	return entries, unread
}

// eraseSlots empties some slots of a pack, and then frees their objects' space. It needs no free space.
func eraseSlots(path string, dead []entry) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, at := range dead {
		if _, err := file.WriteAt(make([]byte, slotBytes), slotOffset(at.slot)); err != nil {
			return err
		}
	}
	if err := file.Sync(); err != nil {
		return err
	}
	for _, at := range dead {
		freeRange(file, at.offset, int64(at.size))
	}
	return nil
}
