package container

import (
	"encoding/binary"
	"errors"
	"slices"
)

// Restate writes an MP4 segment again so that it says for itself what its init section says of it.
// Each key frame gets the parameter sets that hold there, as in MPEG-TS, and each sample its own figures.
// Where the player's init section has another key or IV, each fragment names its own. The coded pictures and sound stay as they are.
func (i Init) Restate(segment []byte, players Init) ([]byte, error) {
	return i.rewrite(segment, func(r *run) { r.stated = r.keying != players.tracks[r.track].keyingOf(r.description) })
}

// rewrite is Restate, with each run changed on the way.
func (i Init) rewrite(segment []byte, change func(*run)) ([]byte, error) {
	boxes, err := readBoxes(segment)
	if err != nil {
		return nil, err
	}
	out, reader := make([]byte, 0, len(segment)+len(segment)/16), i.newRunReader(segment)
	for _, x := range boxes {
		switch x.name {
		case "moof":
			out, err = reader.appendFragment(out, x, change)
		case "mdat", "sidx", "ssix": // Their offsets no longer hold.
		default:
			out = appendBox(out, x.name, x.body)
		}
		if err != nil {
			return nil, err
		}
	}
	return out, nil
}

// A run is one track's samples in one fragment.
type run struct {
	track   uint64
	version uint64
	samples []sample
	data    []byte
	// others are the track fragment's other boxes, such as its time.
	others []byte
	// description is the number of the samples' description, or 0 if the track has only one.
	description uint64
	encryption
}

// runReader reads one segment's fragments, in order.
type runReader struct {
	Init
	segment []byte
	// tables has that of each picture which has had a sample.
	tables map[uint64]*setTable
}

func (i Init) newRunReader(segment []byte) runReader {
	return runReader{i, segment, map[uint64]*setTable{}}
}

func (i runReader) readFragment(moof box) (runs []run, err error) {
	end := moof.at
	for _, traf := range all(moof.body, "traf") {
		r, next, err := i.readSamples(traf, moof.at, end)
		if err != nil {
			return nil, err
		}
		runs, end = append(runs, r), next
	}
	return runs, nil
}

func (i runReader) appendFragment(out []byte, moof box, change func(*run)) ([]byte, error) {
	runs, err := i.readFragment(moof)
	if err != nil {
		return nil, err
	}
	for at := range runs {
		change(&runs[at])
	}
	header := appendBox(nil, "mfhd", find(moof.body, "mfhd"))
	for _, pssh := range all(moof.body, "pssh") {
		header = appendBox(header, "pssh", pssh)
	}
	// The offsets count from the start of the moof box, whose size doesn't depend on them.
	size := len(appendMoof(nil, header, runs, 0))
	out = appendMoof(out, header, runs, size+boxHead)
	var data [][]byte
	for _, r := range runs {
		data = append(data, r.data)
	}
	return appendBox(out, "mdat", data...), nil
}

// readSamples reads a traf box whose data, unless it says otherwise, begins at base. It gives where that ends.
func (i runReader) readSamples(traf []byte, moofAt, base int) (r run, end int, err error) {
	header, err := readTrackHeader(traf, i.tracks)
	if err != nil {
		return r, 0, err
	}
	if header.flags&hasBaseOffset != 0 {
		return r, 0, errors.New("its samples are addressed from outside it")
	}
	if header.flags&baseIsMoof != 0 {
		base = moofAt
	}
	r.track, end = header.id, base
	boxes, err := readBoxes(traf)
	if err != nil {
		return r, 0, err
	}
	if len(header.protections) > 1 {
		r.description = header.description
	}
	described := header.keyingOf(r.description)
	if described != "" {
		r.encryption, err = readEncryption(boxes, described)
		if err != nil {
			return r, 0, err
		}
		boxes = slices.DeleteFunc(boxes, isEncryption)
	}
	for _, x := range boxes {
		if x.name != "trun" {
			if x.name != "tfhd" {
				r.others = appendBox(r.others, x.name, x.body)
			}
			continue
		}
		offset, samples, err := readRun(x.body, header.defaults, len(i.segment))
		if err != nil {
			return r, 0, err
		}
		f := fullBox(x.body)
		r.version = max(r.version, f.version)
		if f.flags&hasDataOffset != 0 {
			end = base + offset
		}
		r.data = slices.Grow(r.data, roomFor(samples, len(i.segment)))
		for _, s := range samples {
			if end < 0 || uint64(end)+s.size > uint64(len(i.segment)) {
				return r, 0, errShortBox
			}
			if err := i.addSample(&r, s, i.segment[end:][:s.size]); err != nil {
				return r, 0, err
			}
			end += int(s.size)
		}
	}
	return r, end, nil
}

// roomFor gives about the size of samples once they have their parameter sets.
func roomFor(samples []sample, segmentBytes int) int {
	const setsBytes = 1 << 10
	var size uint64
	for _, s := range samples {
		size += s.size
	}
	return int(min(size, uint64(segmentBytes))) + setsBytes
}

// addSample puts the sets that a decoder holds by then before each picture at which a player may begin, or may say its own init
// section's again. They follow the sample's first unit if that is a delimiter. Any that the sample itself gives come later, and so hold.
func (i runReader) addSample(r *run, s sample, data []byte) error {
	t, table := i.tracks[r.track], i.tables[r.track]
	isKey := table == nil || s.flags&notKeyFrame == 0
	if t.lengthBytes == 0 {
		r.data, r.samples = append(r.data, data...), append(r.samples, s)
		return nil
	}
	if table == nil {
		table = newSetTable(t.isHEVC(), t.parameterSets)
		i.tables[r.track] = table
	}
	held, at := slices.Clone(table.held), 0
	for start, unit := range t.unitsAt(data) {
		delimiter, starts := t.unitKind(unit[0])
		if delimiter && start == t.lengthBytes {
			at = start + len(unit)
		}
		isKey = isKey || starts
		if err := table.read(unit, r.plainBytes(len(r.samples), start, len(unit))); err != nil {
			return err
		}
	}
	before := len(r.data)
	r.data = append(r.data, data[:at]...)
	if isKey && len(t.parameterSets) > 0 {
		for _, set := range held {
			r.data = t.appendUnit(r.data, set.unit)
		}
	}
	r.data = append(r.data, data[at:]...)
	s.size = uint64(len(r.data) - before)
	r.samples = append(r.samples, s)
	return r.lengthen(len(r.samples)-1, at, int(s.size)-len(data))
}

// appendUnit puts a NAL unit after its length.
func (t track) appendUnit(out, unit []byte) []byte {
	return append(append(out, words(nil, uint64(len(unit)))[4-t.lengthBytes:]...), unit...)
}

// unitKind reads the first byte of a NAL unit (H.264 table 7-1, H.265 table 7-1).
func (t track) unitKind(first byte) (delimiter, startsPicture bool) {
	if t.isHEVC() {
		const firstKey, lastKey, hevcDelimiter = 16, 23, 35
		kind := first >> 1 & 0x3f
		return kind == hevcDelimiter, kind >= firstKey && kind <= lastKey
	}
	// A stream with open groups of pictures marks its key frames only in an SEI unit.
	const idr, sei, avcDelimiter = 5, 6, 9
	kind := first & 0x1f
	return kind == avcDelimiter, kind == idr || kind == sei
}

func (t track) isHEVC() bool { return t.coding == "hvc1" || t.coding == "hev1" }

// readParameterSets reads an avcC or hvcC box (ISO 14496-15, 5.3.3.1 and 8.3.3.1). It gives nil for a damaged one.
func (t track) readParameterSets(setup []byte) (sets [][]byte) {
	const avcSetsAt, hevcSetsAt = 5, 22
	f := &fields{rest: from(setup, avcSetsAt)}
	read := func(count uint64) {
		for ; count > 0 && !f.short; count-- {
			size := int(f.next(2))
			f.short = f.short || size > len(f.rest)
			sets = append(sets, f.rest[:min(size, len(f.rest))])
			f.rest = from(f.rest, size)
		}
	}
	if t.isHEVC() {
		f.rest = from(setup, hevcSetsAt)
		for range f.next(1) {
			f.next(1) // the kind
			read(f.next(2))
		}
	} else {
		read(f.next(1) & 0x1f)
		read(f.next(1))
	}
	if f.short {
		return nil
	}
	return sets
}

func appendMoof(out, header []byte, runs []run, dataAt int) []byte {
	const everyField = hasDataOffset | hasDuration | hasSize | hasSampleFlags | hasTimeOffset
	body := slices.Clone(header)
	for _, r := range runs {
		trun := words(nil, r.version<<24|everyField, uint64(len(r.samples)), uint64(dataAt))
		for _, s := range r.samples {
			trun = words(trun, s.duration, s.size, s.flags, s.timeOffset)
		}
		tfhd := words(nil, baseIsMoof, r.track)
		if r.description > 0 {
			tfhd = words(nil, baseIsMoof|hasDescription, r.track, r.description)
		}
		traf := slices.Concat(appendBox(nil, "tfhd", tfhd), r.others, appendBox(nil, "trun", trun))
		body = appendBox(body, "traf", traf, r.boxes(boxHead+len(body)+boxHead+len(traf), len(r.samples)))
		dataAt += len(r.data)
	}
	return appendBox(out, "moof", body)
}

func words(out []byte, values ...uint64) []byte {
	for _, value := range values {
		out = binary.BigEndian.AppendUint32(out, uint32(value))
	}
	return out
}

func appendBox(out []byte, name string, body ...[]byte) []byte {
	at := len(out)
	out = append(words(out, 0), name...)
	for _, part := range body {
		out = append(out, part...)
	}
	binary.BigEndian.PutUint32(out[at:], uint32(len(out)-at))
	return out
}
