package container

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

// pictureTrack gives the ID of the first picture, or 0.
func (i Init) pictureTrack() uint64 {
	for _, id := range i.order {
		if i.tracks[id].handler == "vide" {
			return id
		}
	}
	return 0
}

// repicture writes the segment's fragments again, each with as many of the new frames as it had of the old.
func (i Init) repicture(segment []byte, p Picture) (out []byte, err error) {
	id := i.pictureTrack()
	runs, err := i.newRunReader(segment).readRuns()
	if err != nil {
		return nil, err
	}
	offsets := offsetsInOrder(runs[id])
	if err := p.checkCount(len(offsets)); err != nil {
		return nil, err
	}
	first := runs[id][0]
	p = p.shownAs(i.tracks[id].units(first.data[:first.samples[0].size]))
	frame := 0
	return i.rewrite(segment, func(r *run) {
		if r.track != id {
			return
		}
		const keyFlags, otherFlags = 0x2000000, 0x1010000
		r.data, r.version = nil, 1                                // whose offsets have a sign
		r.others = appendBox(nil, "tfdt", find(r.others, "tfdt")) // The rest describe the old frames.
		for at := range r.samples {
			s := &r.samples[at]
			before := len(r.data)
			r.data = i.tracks[id].appendFrame(r.data, p, frame)
			s.size, s.timeOffset = uint64(len(r.data)-before), uint64(offsets[frame])
			s.flags = otherFlags
			if frame == 0 {
				s.flags = keyFlags
			}
			frame++
		}
	})
}

// offsetsInOrder gives the samples' time offsets, were they shown at the same times but in the order of decoding.
func offsetsInOrder(runs []run) (offsets []int64) {
	var decoded []int64
	for _, r := range runs {
		ticks := int64(fullBox(find(r.others, "tfdt")).time())
		for _, s := range r.samples {
			decoded = append(decoded, ticks)
			offsets = append(offsets, ticks+int64(int32(s.timeOffset)))
			ticks += int64(s.duration)
		}
	}
	slices.Sort(offsets)
	for i := range offsets {
		offsets[i] -= decoded[i]
	}
	return offsets
}

// appendFrame leaves out the parameter sets, which are in the init section.
func (t track) appendFrame(out []byte, p Picture, frame int) []byte {
	for _, u := range p.frames[frame] {
		if !slices.Contains(p.kinds().sets, p.kindOf(u)) {
			out = t.appendUnit(out, u)
		}
	}
	return out
}

// RepictureInit gives the init section that goes with a segment's new picture.
func RepictureInit(section []byte, p Picture) ([]byte, error) {
	init, err := ReadInit(section)
	if err != nil {
		return nil, err
	}
	t := init.tracks[init.pictureTrack()]
	if len(t.entries) != 1 || t.lengthBytes != 4 || len(t.entries[0].body) < visualEntryBytes {
		return nil, errors.New("its init section describes the picture in a rare way")
	}
	const sizeAt, trackSizeBytes, entriesAt = 24, 8, 8
	width, height := p.Size()
	entry := bytes.Clone(t.entries[0].body[:visualEntryBytes])
	oldWidth, oldHeight := number(entry[sizeAt:][:2]), number(entry[sizeAt+2:][:2])
	copy(entry[sizeAt:], words(nil, uint64(width<<16|height)))
	entry = append(entry, replaced(replaced(t.entries[0].body[visualEntryBytes:], p.avcSetup, "avcC"), p.hevcSetup, "hvcC")...)

	trak := replaced(t.trak, func(stsd []byte) []byte { return appendBox(bytes.Clone(stsd[:entriesAt]), t.coding, entry) }, "mdia", "minf", "stbl", "stsd")
	trak = replaced(trak, func(tkhd []byte) []byte {
		at := max(0, len(tkhd)-trackSizeBytes)
		shown := fields{rest: tkhd[at:]}
		return words(bytes.Clone(tkhd[:at]), shown.next(4)*uint64(width)/max(1, oldWidth), shown.next(4)*uint64(height)/max(1, oldHeight))
	}, "tkhd")
	return replaced(section, func(other []byte) []byte {
		if bytes.Equal(other, t.trak) {
			return trak
		}
		return other
	}, "moov", "trak"), nil
}

func number(b []byte) uint64 { return (&fields{rest: b}).next(len(b)) }

// hevcSetup gives the body of an hvcC box, with the original's profile and formats (ISO 14496-15, 8.3.3.1).
func (p Picture) hevcSetup(original []byte) []byte {
	const setsAt, complete = 22, 0x80
	b := append(bytes.Clone(original[:min(setsAt, len(original))]), byte(len(p.kinds().sets)))
	for _, kind := range p.kinds().sets {
		b = append(binary.BigEndian.AppendUint16(append(b, complete|kind, 0, 1), uint16(len(p.set(kind)))), p.set(kind)...)
	}
	return b
}

// avcSetup gives the body of an avcC box, with lengths of 4 bytes (ISO 14496-15, 5.3.3.1).
func (p Picture) avcSetup([]byte) []byte {
	sps, pps := p.set(p.kinds().sets[0]), p.set(p.kinds().sets[1])
	b := slices.Concat([]byte{1}, sps[1:min(4, len(sps))], []byte{0xff, 0xe1})
	b = append(binary.BigEndian.AppendUint16(b, uint16(len(sps))), sps...)
	return append(binary.BigEndian.AppendUint16(append(b, 1), uint16(len(pps))), pps...)
}

// replaced gives some boxes again, with each one that is down a path of names changed.
func replaced(b []byte, change func(body []byte) []byte, path ...string) (out []byte) {
	if len(path) == 0 {
		return change(b)
	}
	boxes, _ := readBoxes(b) // Some writers end them with four zeros.
	for _, x := range boxes {
		if x.name == path[0] {
			x.body = replaced(x.body, change, path[1:]...)
		}
		out = appendBox(out, x.name, x.body)
	}
	return out
}
