package outside

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
)

// progress is how far etcd has got, as one node can tell.
type progress struct {
	Era      uint32
	Revision int64
	// Beats counts the writes of the node's own key, and Changes those of the catalogue. Neither another
	// program's writes nor a restore with --bump-revision can make up for them, as they can for Revision.
	Beats, Changes int64
}

// with gives the further of two.
func (p progress) with(other progress) progress {
	if p.Era > other.Era {
		return p
	} else if p.Era < other.Era {
		return other
	}
	return progress{Era: p.Era, Revision: max(p.Revision, other.Revision), Beats: max(p.Beats, other.Beats), Changes: max(p.Changes, other.Changes)}
}

func (p progress) covers(other progress) bool { return p.with(other) == p }

// mark is the furthest that a node has seen etcd get.
type mark struct {
	progress
	// Folder tells this node's folder from any other that has had its name.
	Folder uint64
	// Node is a checksum of the name under which Beats were counted.
	Node uint32
}

func newMark() mark { return mark{Folder: rand.Uint64()} }

// under gives the mark for a node's present name. Beats under another say nothing of that name's key.
func (m mark) under(node string) mark {
	sum := crc32.ChecksumIEEE([]byte(node))
	if m.Node != sum {
		m.Node, m.Beats = sum, 0
	}
	return m
}

type diskFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Sync() error
}

// A mark's file is a markHead and a markTail, each with a checksum. It is written in place, since every write to etcd waits for that.
type markHead struct {
	Format, Era     uint32
	Folder          uint64
	Node            uint32
	Beats, Revision int64
}

// A markTail counts only beside a head of its own era and folder, since an earlier release writes the head alone.
type markTail struct {
	Era     uint32
	Folder  uint64
	Changes int64
}

const markFormat = 1

// readMark gives a new mark for a file that is empty or damaged. The other nodes still have theirs.
func readMark(file diskFile) mark {
	var head markHead
	var tail markTail
	from := io.NewSectionReader(file, 0, math.MaxInt64)
	if !readChecked(from, &head) || head.Format != markFormat {
		return newMark()
	}
	m := mark{progress: progress{Era: head.Era, Revision: head.Revision, Beats: head.Beats}, Folder: head.Folder, Node: head.Node}
	if readChecked(from, &tail) && tail.Era == head.Era && tail.Folder == head.Folder {
		m.Changes = tail.Changes
	}
	return m
}

func readChecked(from io.Reader, part any) bool {
	sum := crc32.NewIEEE()
	var stored uint32
	err := binary.Read(io.TeeReader(from, sum), binary.BigEndian, part)
	return err == nil && binary.Read(from, binary.BigEndian, &stored) == nil && stored == sum.Sum32()
}

func (m mark) write(file diskFile) error {
	var data []byte
	for _, part := range []any{
		markHead{Format: markFormat, Era: m.Era, Folder: m.Folder, Node: m.Node, Beats: m.Beats, Revision: m.Revision},
		markTail{Era: m.Era, Folder: m.Folder, Changes: m.Changes},
	} {
		encoded, err := binary.Append(nil, binary.BigEndian, part)
		if err != nil {
			return err
		}
		data = binary.BigEndian.AppendUint32(append(data, encoded...), crc32.ChecksumIEEE(encoded))
	}
	_, err := file.WriteAt(data, 0)
	return err
}

// NoteSalvage makes the mark at a path one of a new era, so that its folder is never taken for a replaced one.
func NoteSalvage(path string, era uint32) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) { // Nor is one with no mark.
		return nil
	} else if err != nil {
		return err
	}
	m := readMark(file)
	m.progress = progress{Era: era}
	return errors.Join(m.write(file), file.Sync(), file.Close())
}
