package blob

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/internal/keep/blob/index"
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
	errNoSlot    = errors.New("its slot can't be read")
)

// location is where a copy is.
type location = index.Place

// entry is a copy. It has an offset and a size if it was read from its slot.
type entry struct {
	index.Hint
	offset int64
	size   uint32
}

func hinted(hash title.Hash, at location) entry {
	return entry{Hint: index.Hint{Hash: hash, Place: at}}
}

// isNameless is true where no slot has been read, and no hint names an object.
func (e entry) isNameless() bool { return e.Hash == title.Hash{} }

func (e entry) fitsIn(fileBytes int64) bool {
	return e.offset >= 0 && e.offset <= fileBytes-int64(e.size)
}

func hintsOf(entries []entry) []index.Hint {
	hints := make([]index.Hint, len(entries))
	for i, e := range entries {
		hints[i] = e.Hint
	}
	return hints
}

func sealed(record []byte) []byte {
	return binary.BigEndian.AppendUint32(record, crc32.Checksum(record, castagnoli))
}

func intact(record []byte) bool {
	end := len(record) - 4
	return crc32.Checksum(record[:end], castagnoli) == binary.BigEndian.Uint32(record[end:])
}

// writePack writes and syncs a new file. It sets moved after each step.
func writePack(path string, pack uint64, objects []title.Object, moved *atomic.Bool) ([]entry, error) {
	defer moved.Store(true)
	file, err := durable.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	offset := int64(headerBytes + slotBytes*len(objects))
	// The buffer keeps its first error for Flush.
	out := bufio.NewWriterSize(file, int(min(uint64(offset)+bytesOf(objects), blockBytes)))
	header := binary.BigEndian.AppendUint32([]byte(packMagic), packFormat)
	_, _ = out.Write(sealed(binary.BigEndian.AppendUint32(header, uint32(len(objects)))))
	entries := make([]entry, len(objects))
	for i, object := range objects {
		entries[i] = entry{index.Hint{Hash: object.Hash, Place: location{Pack: pack, Slot: uint32(i)}}, offset, uint32(len(object.Data))}
		slot := binary.BigEndian.AppendUint64(append(out.AvailableBuffer(), object.Hash[:]...), uint64(offset))
		_, _ = out.Write(sealed(binary.BigEndian.AppendUint32(slot, entries[i].size)))
		offset += int64(len(object.Data))
	}
	for _, object := range objects {
		_, _ = out.Write(object.Data)
		moved.Store(true)
	}
	return entries, errors.Join(out.Flush(), file.Sync(), file.Close())
}

func slotOffset(slot uint32) int64 { return headerBytes + slotBytes*int64(slot) }

// parseSlot reports false for an empty slot.
func parseSlot(record []byte, pack uint64, slot uint32) (entry, bool) {
	hint := index.Hint{Hash: title.Hash(record), Place: location{Pack: pack, Slot: slot}}
	return entry{hint, int64(binary.BigEndian.Uint64(record[32:])), binary.BigEndian.Uint32(record[40:])}, intact(record)
}

// readSlot fails for an empty slot.
func readSlot(file io.ReaderAt, at location) (entry, error) {
	record := make([]byte, slotBytes)
	_, err := file.ReadAt(record, slotOffset(at.Slot))
	e, filled := parseSlot(record, at.Pack, at.Slot)
	if err != nil || !filled {
		return entry{}, errors.Join(errNoSlot, err)
	}
	return e, nil
}

// readRun gives the entries that readPack would find from a slot on, for as long as they have the hashes in turn.
// It fails if the first slot has no object at all.
func readRun(file io.ReaderAt, fileBytes int64, from location, hashes []title.Hash) (run []entry, err error) {
	wanted := slotBytes * len(hashes)
	in := bufio.NewReaderSize(io.NewSectionReader(file, slotOffset(from.Slot), int64(wanted)), min(wanted, sectorBytes))
	record := make([]byte, slotBytes)
	for i, hash := range hashes {
		_, err := io.ReadFull(in, record)
		e, filled := parseSlot(record, from.Pack, from.Slot+uint32(i))
		hasObject := err == nil && filled && e.fitsIn(fileBytes)
		if !hasObject && i == 0 {
			return nil, errors.Join(errNoSlot, err)
		}
		if !hasObject || e.Hash != hash {
			break
		}
		run = append(run, e)
	}
	return run, nil
}

// readPack lists the objects that a pack has whole slots and room for. Damage to one slot hides no other.
// If some slots could not be read, it gives the rest with the error.
func readPack(file io.ReaderAt, fileBytes int64, pack uint64) ([]entry, error) {
	from := func(offset int64) io.Reader { return io.NewSectionReader(file, offset, fileBytes-offset) }
	// With no header to go by, the slots end where the first object begins.
	slotsEnd := fileBytes
	var entries []entry
	header := make([]byte, headerBytes)
	_, err := file.ReadAt(header, 0)
	if err == nil && string(header[:4]) == packMagic && intact(header) {
		if format := binary.BigEndian.Uint32(header[4:]); format > packFormat {
			return nil, fmt.Errorf("its format %d is %w %d", format, errNewerPack, packFormat)
		}
		slotsEnd = min(slotsEnd, slotOffset(binary.BigEndian.Uint32(header[8:])))
		entries = slices.Grow(entries, int(slotsEnd/slotBytes))
	}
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
		if filled && e.fitsIn(fileBytes) {
			entries = append(entries, e)
			slotsEnd = min(slotsEnd, e.offset)
		}
	}
	return entries, unread
}

// eraseSlots empties some slots of a pack, and then frees their objects' space. It needs no free space. It leaves
// a slot that turns out to have another object, and fails at one that can't be read.
func eraseSlots(path string, dead []entry) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var emptied []entry
	for _, e := range dead {
		found, err := readSlot(file, e.Place) // An empty one is nameless, and frees nothing.
		if MayPass(err) {
			return err
		}
		if !found.isNameless() && found.Hash != e.Hash {
			continue
		}
		if _, err := file.WriteAt(make([]byte, slotBytes), slotOffset(e.Slot)); err != nil {
			return err
		}
		emptied = append(emptied, found)
	}
	if err := file.Sync(); err != nil {
		return err
	}
	for _, e := range emptied {
		freeRange(file, e.offset, int64(e.size))
	}
	return nil
}
