package container

import (
	"encoding/binary"
	"errors"
)

const boxHead = 8

var (
	leadingBoxes = []string{"ftyp", "styp", "sidx", "emsg", "prft", "moof", "moov", "free"}
	errShortBox  = errors.New("an MP4 box in it is cut short")
)

// box is an MP4 box (ISO 14496-12, 4.2).
type box struct {
	name string
	at   int // where its header begins, in what it was read from
	body []byte
}

// readBoxes returns the boxes before the damage along with any error.
func readBoxes(b []byte) (boxes []box, err error) {
	for at := 0; at < len(b); {
		rest := b[at:]
		if len(rest) < boxHead {
			return boxes, errShortBox
		}
		name := string(rest[4:boxHead])
		size, header := uint64(binary.BigEndian.Uint32(rest)), uint64(boxHead)
		switch {
		case size == 0 && name == "mdat": // runs to the end
			size = uint64(len(rest))
		case size == 1 && len(rest) >= 2*boxHead:
			size, header = binary.BigEndian.Uint64(rest[boxHead:]), 2*boxHead
		}
		if size < header || size > uint64(len(rest)) {
			return boxes, errShortBox
		}
		boxes = append(boxes, box{name, at, rest[header:size]})
		at += int(size)
	}
	return boxes, nil
}

// all gives the bodies of the boxes in b that have the name.
func all(b []byte, name string) (bodies [][]byte) {
	boxes, _ := readBoxes(b) // the caller misses what the damage hides
	for _, x := range boxes {
		if x.name == name {
			bodies = append(bodies, x.body)
		}
	}
	return bodies
}

// find gives the body of the first box down a path of names, or nil.
func find(b []byte, path ...string) []byte {
	for _, name := range path {
		bodies := all(b, name)
		if len(bodies) == 0 {
			return nil
		}
		b = bodies[0]
	}
	return b
}

// fields reads a box's numbers in turn. Past the end it gives zeros, and sets short.
type fields struct {
	rest    []byte
	short   bool
	version uint64
	flags   uint64
}

// fullBox begins to read a box that has a version and flags.
func fullBox(body []byte) *fields {
	f := &fields{rest: body}
	f.version = f.next(1)
	f.flags = f.next(3)
	return f
}

func (f *fields) next(size int) (n uint64) {
	if len(f.rest) < size {
		f.short = true
		return 0
	}
	for _, c := range f.rest[:size] {
		n = n<<8 | uint64(c)
	}
	f.rest = f.rest[size:]
	return n
}

// time reads a field that has 32 bits in version 0, and 64 after.
func (f *fields) time() uint64 {
	if f.version == 0 {
		return f.next(4)
	}
	return f.next(8)
}

// optional reads a 32-bit field that is there only if its flag is set.
func (f *fields) optional(flag, otherwise uint64) uint64 {
	if f.flags&flag == 0 {
		return otherwise
	}
	return f.next(4)
}

// afterDates reads the first field after the two dates of a tkhd or mdhd box.
func afterDates(body []byte) uint64 {
	f := fullBox(body)
	f.time()
	f.time()
	return f.next(4)
}
