package container

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// A decoder of H.264 or HEVC keeps a table of parameter sets. The init section fills it, and the stream may replace any at any
// picture. All rungs use the same places in it. So a segment can follow another rung's only if it needs nothing that an
// earlier segment of its own rung left there, and it may be given only those sets that its decoder would hold anyway.

type setKind int

const (
	noSet setKind = iota
	videoSet
	sequenceSet
	pictureSet
)

// setID is a place in the table. The zero setID is none.
type setID struct {
	kind   setKind
	number uint32
}

type parameterSet struct {
	// refers is the set that it builds on. Both are zero for a message that an init section has among its sets.
	id, refers setID
	unit       []byte
	// isOwn is set if the segment gave it, and not the init section.
	isOwn bool
}

// setTable follows one stream's table through one segment.
type setTable struct {
	hevc bool
	// held has each set after the one that it builds on.
	held []parameterSet
	// borrowed has each set that a picture used before the segment gave it: the init section's, or "".
	borrowed map[setID]string
}

func newSetTable(hevc bool, fromInit [][]byte) *setTable {
	t := &setTable{hevc: hevc, borrowed: map[setID]string{}}
	for _, u := range fromInit {
		id, refers := readIDs(u, hevc)
		t.held = append(t.held, parameterSet{id: id, refers: refers, unit: u})
	}
	return t
}

var errSealedSet = errors.New("a parameter set in it is encrypted")

// read takes the stream's next NAL unit, of which so many bytes are not encrypted.
func (t *setTable) read(unit []byte, plain int) error {
	id, refers := readIDs(unit[:plain], t.hevc)
	switch {
	case id.kind != noSet && plain < len(unit):
		return errSealedSet
	case id.kind != noSet:
		t.put(parameterSet{id, refers, bytes.Clone(unit), true})
	case refers.number == unreadNumber:
		for _, s := range t.held {
			t.use(s.id)
		}
	default:
		t.use(refers)
	}
	return nil
}

func (t *setTable) find(id setID) int {
	return slices.IndexFunc(t.held, func(s parameterSet) bool { return s.id == id })
}

func (t *setTable) put(s parameterSet) {
	if at := t.find(s.id); at >= 0 && bytes.Equal(t.held[at].unit, s.unit) {
		t.held[at].isOwn = true
		return
	}
	t.drop(s.id)
	t.held = append(t.held, s)
}

// drop forgets a set, and all that build on it.
func (t *setTable) drop(id setID) {
	gone := []setID{id}
	t.held = slices.DeleteFunc(t.held, func(s parameterSet) bool {
		goes := s.id == id || slices.Contains(gone, s.refers)
		if goes {
			gone = append(gone, s.id)
		}
		return goes
	})
}

func (t *setTable) use(id setID) {
	for id.kind != noSet {
		var s parameterSet
		if at := t.find(id); at >= 0 {
			s = t.held[at]
		}
		if !s.isOwn {
			t.borrowed[id] = string(s.unit)
		}
		id = s.refers
	}
}

// HasParameterSets reports an init section whose sets Restate gives again.
func (i Init) HasParameterSets() bool {
	return slices.ContainsFunc(i.order, func(id uint64) bool { return len(i.tracks[id].parameterSets) > 0 })
}

// A legacy is what one stream of a segment needs of the table, and what it leaves there.
type legacy struct{ borrowed, left map[setID]string }

func (t *setTable) legacy() legacy {
	l := legacy{t.borrowed, map[setID]string{}}
	for _, s := range t.held {
		if s.isOwn {
			l.left[s.id] = string(s.unit)
		}
	}
	return l
}

// ErrNeedsEarlierSets says, in words that can follow "the chunk", that one doesn't stand alone.
var ErrNeedsEarlierSets = errors.New("needs parameter sets that only an earlier one has")

// Succession follows a rendition's segments in order, from its start or from a new init section.
type Succession struct{ left []map[setID]string }

// StandsAlone takes the next segment, and reports whether it decodes by itself to what it does after the others.
func (s *Succession) StandsAlone(c Coding) bool {
	alone := true
	for i, stream := range c.streams {
		if i == len(s.left) {
			s.left = append(s.left, map[setID]string{})
		}
		for id, unit := range stream.borrowed {
			earlier, isLeft := s.left[i][id]
			alone = alone && (!isLeft || earlier == unit)
		}
		maps.Copy(s.left[i], stream.left)
	}
	return alone
}

// unreadNumber stands for one that is cut off or out of range.
const unreadNumber = 256

// readIDs gives the place of a parameter set, and the set that it or a slice builds on. Other units have neither.
func readIDs(unit []byte, hevc bool) (id, refers setID) {
	switch {
	case len(unit) == 0:
		return id, refers
	case hevc:
		return readHEVCIDs(unit)
	}
	// H.264 table 7-1, and 7.3.2 and 7.3.3
	const slice, partition, idr, sps, pps, profileBits = 1, 2, 5, 7, 8, 24
	switch h := newUnitHead(unit, 1); unit[0] & 0x1f {
	case sps:
		h.take(profileBits)
		id = h.id(sequenceSet)
	case pps:
		id, refers = h.id(pictureSet), h.id(sequenceSet)
	case slice, partition, idr:
		h.golomb() // its first block
		h.golomb() // its type
		refers = h.id(pictureSet)
	}
	return id, refers
}

// readHEVCIDs follows H.265 table 7-1, and 7.3.2 and 7.3.6.
func readHEVCIDs(unit []byte) (id, refers setID) {
	const lastPlain, firstKey, lastKey, vps, sps, pps = 9, 16, 21, 32, 33, 34
	switch h, kind := newUnitHead(unit, 2), unit[0]>>1&0x3f; {
	case kind == vps:
		id = setID{videoSet, h.take(4)}
	case kind == sps:
		refers = setID{videoSet, h.take(4)}
		h.skipProfiles()
		id = h.id(sequenceSet)
	case kind == pps:
		id, refers = h.id(pictureSet), h.id(sequenceSet)
	case kind <= lastPlain:
		h.take(1)
		refers = h.id(pictureSet)
	case firstKey <= kind && kind <= lastKey:
		h.take(2)
		refers = h.id(pictureSet)
	}
	return id, refers
}

// unitHead reads the first bits of a NAL unit, after its header.
type unitHead struct {
	b     []byte
	at    int
	short bool
}

func newUnitHead(unit []byte, headerBytes int) *unitHead {
	const mostBytes = 160 // The profiles of seven sub-layers come before an ID.
	return &unitHead{b: h264.EmulationPreventionRemove(from(unit[:min(len(unit), mostBytes)], headerBytes))}
}

func (h *unitHead) take(count int) uint32 {
	n, err := bits.ReadBits(h.b, &h.at, count)
	h.short = h.short || err != nil
	return uint32(n)
}

func (h *unitHead) golomb() uint32 {
	n, err := bits.ReadGolombUnsigned(h.b, &h.at)
	h.short = h.short || err != nil
	return n
}

func (h *unitHead) id(kind setKind) setID {
	number := min(h.golomb(), unreadNumber)
	if h.short {
		number = unreadNumber
	}
	return setID{kind, number}
}

// skipProfiles passes a sequence set's count of sub-layers, and their profiles and levels (H.265, 7.3.3 and F.7.3.2.2).
func (h *unitHead) skipProfiles() {
	const profileBits, levelBits, mostSubLayers, hasNone = 88, 8, 8, 7
	subLayers := int(h.take(3))
	if subLayers == hasNone {
		return
	}
	h.at += 1 + profileBits + levelBits
	if subLayers == 0 {
		return
	}
	var skipped int
	for range subLayers {
		skipped += int(h.take(1))*profileBits + int(h.take(1))*levelBits
	}
	h.at += 2*(mostSubLayers-subLayers) + skipped
}
