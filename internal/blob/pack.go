package blob

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"velmora.example/roadside.git/internal/title"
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
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errDamagedPack = errors.New("the pack's header or slots can't be read")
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
func writePack(path string, pack uint64, objects []Object) ([]entry, error) {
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

// readPack lists the objects that a pack has whole slots and room for.
func readPack(file io.Reader, fileBytes int64, pack uint64) ([]entry, error) {
	in := bufio.NewReader(file)
	header := make([]byte, headerBytes)
	if _, err := io.ReadFull(in, header); err != nil {
		return nil, errors.Join(errDamagedPack, err)
	}
	// With no header to go by, the slots end where the first object begins.
	slotsEnd := fileBytes
	if string(header[:4]) == packMagic && intact(header) {
		if format := binary.BigEndian.Uint32(header[4:]); format > packFormat {
			return nil, fmt.Errorf("its format %d is newer than this program's %d", format, packFormat)
		}
		slotsEnd = headerBytes + slotBytes*int64(binary.BigEndian.Uint32(header[8:]))
	}
	var entries []entry
	slot := make([]byte, slotBytes)
	for i := uint32(0); headerBytes+slotBytes*int64(i+1) <= slotsEnd; i++ {
		if _, err := io.ReadFull(in, slot); err != nil {
			return nil, errors.Join(errDamagedPack, err)
		}
		at := location{pack: pack, offset: int64(binary.BigEndian.Uint64(slot[32:])), size: binary.BigEndian.Uint32(slot[40:]), slot: i}
		if intact(slot) && at.offset >= 0 && at.offset <= fileBytes-int64(at.size) {
			entries = append(entries, entry{title.Hash(slot), at})
			slotsEnd = min(slotsEnd, at.offset)
		}
	}
	return entries, nil
}

// eraseSlots empties some slots of a pack, and then frees their objects' space. It needs no free space.
func eraseSlots(path string, dead []location) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, at := range dead {
		if _, err := file.WriteAt(make([]byte, slotBytes), headerBytes+int64(at.slot)*slotBytes); err != nil {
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
