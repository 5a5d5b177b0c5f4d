package container

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// Init is what an init section says of its segments. The zero Init stands for none.
type Init struct {
	Format Format
	// PictureSetup is the H.264 or HEVC configuration, where it is the only one that the segments
	// have. It fixes the picture's size.
	PictureSetup string

	tracks map[uint64]track
	order  []uint64 // of the tracks' IDs
}

type track struct {
	handler   string
	coding    string
	timescale uint64
	delay     delay
	// lengthBytes is the size of the length before each NAL unit, or 0 if samples aren't made of those.
	lengthBytes int
	defaults    sample
	// trak is the track's whole box, and entries are its sample descriptions: what a decoder is told before
	// the first sample. If a key frame can tell it that instead, parameterSets are what it has to carry.
	trak          []byte
	entries       []box
	parameterSets [][]byte
	// protections has that of each sample description. Entries are without it, and so a clear lead's twin is not among them.
	protections []protection
	// description is the number, from 1, of the one that samples have unless their fragment says otherwise.
	description uint64
}

// The fixed fields of a sample description, after which come its boxes (ISO 14496-12, 12.1.3 and 12.2.3).
const visualEntryBytes, soundEntryBytes = 78, 28

type sample struct{ duration, size, flags, timeOffset uint64 }

// notKeyFrame is one of a sample's flags.
const notKeyFrame = 0x10000

// Sealed stands for an init section that can't be read without a key from elsewhere.
var Sealed = Init{Format: Unknown}

// ReadInit checks an init section, which is not encrypted as a whole.
func ReadInit(b []byte) (Init, error) {
	init := Init{Format: Sniff(b)}
	if err := CheckNotPlaceholder(b); err != nil {
		return init, err
	}
	if init.Format != MP4 {
		return init, nil
	}
	if _, err := readBoxes(b); err != nil {
		return init, err
	}
	return readMovie(find(b, "moov"))
}

func readMovie(moov []byte) (Init, error) {
	init := Init{Format: MP4, tracks: map[uint64]track{}}
	if _, err := readBoxes(moov); err != nil {
		return init, err
	}
	for _, trak := range all(moov, "trak") {
		id := afterDates(find(trak, "tkhd"))
		t, setup := readTrack(find(trak, "mdia"))
		if t.timescale == 0 || t.coding == "" {
			return init, fmt.Errorf("it doesn't say how track %d is timed and coded", id)
		}
		t.trak = trak
		t.delay = t.readDelay(moov)
		init.tracks[id] = t
		init.order = append(init.order, id)
		init.PictureSetup += setup
	}
	defaults := all(find(moov, "mvex"), "trex")
	switch {
	case len(init.tracks) == 0:
		return init, errors.New("it has no moov box with tracks, as an init section must")
	case len(defaults) == 0:
		return init, errors.New("it is a plain MP4 file, and HLS needs a fragmented one")
	}
	for _, trex := range defaults {
		f := fullBox(trex)
		id := f.next(4)
		if t, known := init.tracks[id]; known {
			t.description = f.next(4)
			t.defaults = sample{duration: f.next(4), size: f.next(4), flags: f.next(4)}
			init.tracks[id] = t
		}
	}
	return init, nil
}

func readTrack(mdia []byte) (t track, pictureSetup string) {
	// Offsets into the hdlr and stsd boxes, and the two configurations.
	const handlerAt, entriesAt, avcLengthAt, hevcLengthAt = 8, 8, 4, 21
	t.timescale = afterDates(find(mdia, "mdhd"))
	if hdlr := find(mdia, "hdlr"); len(hdlr) >= handlerAt+4 {
		t.handler = string(hdlr[handlerAt:][:4])
	}
	entries, _ := readBoxes(from(find(mdia, "minf", "stbl", "stsd"), entriesAt))
	if len(entries) == 0 {
		return t, ""
	}
	t.protections = make([]protection, len(entries))
	for i := range entries {
		entries[i], t.protections[i] = unprotect(entries[i])
	}
	entries = slices.CompactFunc(entries, func(a, b box) bool { return a.name == b.name && bytes.Equal(a.body, b.body) })
	t.coding = entries[0].name
	var setup []byte
	var lengthAt int
	switch t.coding {
	case "avc1", "avc3":
		setup, lengthAt = find(from(entries[0].body, visualEntryBytes), "avcC"), avcLengthAt
	case "hvc1", "hev1":
		setup, lengthAt = find(from(entries[0].body, visualEntryBytes), "hvcC"), hevcLengthAt
	}
	if len(setup) > lengthAt {
		t.lengthBytes = int(setup[lengthAt]&3) + 1
	}
	t.entries = entries
	if len(entries) == 1 && t.lengthBytes > 1 { // One byte may be too short for a set's length.
		t.parameterSets = t.readParameterSets(setup)
	}
	if len(entries) == 1 && (t.coding == "avc1" || t.coding == "hvc1") {
		pictureSetup = string(setup)
	}
	return t, pictureSetup
}

func from(b []byte, at int) []byte { return b[min(at, len(b)):] }
