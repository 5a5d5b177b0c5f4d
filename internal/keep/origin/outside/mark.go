package outside

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"os"
)

// mark is how far a node has seen etcd get. Its file is a few bytes that are written in place, since that is
// done before each answer is passed on.
type mark struct {
	Format uint32
	Era    uint32
	// Folder tells this node's folder from any other that has had its name.
	Folder uint64
	// Node is a checksum of the name under which Beats were counted.
	Node uint32
	// Beats counts the writes of the node's own key. Unlike Revision, nobody else's writes can make up for it.
	Beats    int64
	Revision int64
}

const markFormat = 1

func newMark(era uint32) mark { return mark{Format: markFormat, Era: era, Folder: rand.Uint64()} }

// under gives the mark for a node's present name. Beats under another say nothing of that name's key.
func (m mark) under(node string) mark {
	sum := crc32.ChecksumIEEE([]byte(node))
	if m.Node != sum {
		m.Node, m.Beats = sum, 0
	}
	return m
}

// readMark gives a new mark for a file that is empty or damaged. The other nodes still have theirs.
func readMark(file *os.File) mark {
	var m mark
	size := binary.Size(m)
	data := make([]byte, size+crc32.Size)
	_, err := file.ReadAt(data, 0)
	if err == nil {
		_, err = binary.Decode(data, binary.BigEndian, &m)
	}
	if err != nil || m.Format != markFormat || binary.BigEndian.Uint32(data[size:]) != crc32.ChecksumIEEE(data[:size]) {
		return newMark(0)
	}
	return m
}

func (m mark) write(file *os.File) error {
	data, err := binary.Append(nil, binary.BigEndian, m)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), 0)
	return err
}
