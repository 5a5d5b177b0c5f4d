package container

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

func describeFragments(b []byte, init Init) (Coding, error) {
	c := Coding{format: MP4}
	for _, id := range init.order {
		t := init.tracks[id]
		c.Picture = c.Picture || t.handler == "vide"
		c.Sound = c.Sound || t.handler == "soun"
		c.layout += fmt.Sprintln(id, t.handler, t.coding)
	}
	if init.Format != MP4 || find(b, "moov") != nil {
		return c, errors.New("has an init section of its own")
	}
	reader := init.newRunReader(b)
	runs, err := reader.readRuns()
	if err != nil {
		return c, fmt.Errorf("can't be taken apart: %w", err)
	}
	for _, id := range init.order {
		s, err := init.tracks[id].describe(runs[id])
		if err != nil {
			return c, err
		}
		if table := reader.tables[id]; table != nil {
			s.legacy = table.legacy()
		}
		c.streams = append(c.streams, s)
	}
	c.NoCaptions = !slices.ContainsFunc(init.order, func(id uint64) bool { return init.tracks[id].mayHaveCaptions(runs[id]) })
	return c, nil
}

// mayHaveCaptions is false for sound, and for H.264 or HEVC with no registered data in any picture.
func (t track) mayHaveCaptions(runs []run) bool {
	if len(t.parameterSets) == 0 {
		return t.handler != "soun"
	}
	for _, r := range runs {
		data := fields{rest: r.data}
		for _, x := range r.samples {
			picture := readOpening(t.units(data.take(x.size)), t.isHEVC())
			if readMessages(picture.messages)[seiRegistered] != "" {
				return true
			}
		}
	}
	return false
}

// readRuns gives a segment's runs that have samples, by track. It reads them as Restate does, but for encrypted bytes.
func (i runReader) readRuns() (map[uint64][]run, error) {
	boxes, err := readBoxes(i.segment)
	if err != nil {
		return nil, err
	}
	byTrack := map[uint64][]run{}
	for _, x := range boxes {
		if x.name != "moof" {
			continue
		}
		runs, err := i.readFragment(x)
		if err != nil {
			return nil, err
		}
		for _, r := range runs {
			if len(r.samples) > 0 {
				r.blank()
				byTrack[r.track] = append(byTrack[r.track], r)
			}
		}
	}
	return byTrack, nil
}

func (t track) describe(runs []run) (stream, error) {
	s := stream{picture: t.handler == "vide"}
	if t.coding == "encv" || t.coding == "enca" {
		return s, errors.New("has common encryption that its init section doesn't describe")
	}
	if len(runs) == 0 {
		return s, nil
	}
	for _, r := range runs {
		tfdt := find(r.others, "tfdt")
		if tfdt == nil {
			return s, errors.New("has a fragment without a timestamp")
		}
		ticks := int64(fullBox(tfdt).time())
		for _, x := range r.samples {
			s.noteSample(float64(ticks+int64(int32(x.timeOffset))) / float64(t.timescale))
			ticks += int64(x.duration)
		}
	}
	err := t.describeCoding(&s, runs[0])
	for _, p := range t.protections {
		s.add("the scheme of common encryption", p.scheme, len(t.protections))
	}
	s.add("timescale", t.timescale)
	s.add("edit list", t.editStarts())
	s.add("rotation", t.matrix())
	return s, err
}

func (t track) describeCoding(s *stream, first run) error {
	switch {
	case len(t.parameterSets) > 0:
		err := s.describePicture(t.units(first.data[:first.samples[0].size]), t.isHEVC())
		t.describeDisplay(s)
		return err
	case t.coding == "av01" && len(t.entries) == 1 && s.describeAV1(first.data[:first.samples[0].size]):
		t.describeDisplay(s)
		return nil
	case t.coding == "mp4a" && len(t.entries) == 1:
		return t.describeAAC(s)
	}
	s.fresh = first.samples[0].flags&notKeyFrame == 0
	s.add("the codec's set-up, which only key frames of H.264, HEVC and AV1 can restate", t.entries)
	return nil
}

// unitsAt splits a sample into its NAL units that are not empty, each with its offset.
func (t track) unitsAt(sample []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for f := (fields{rest: sample}); len(f.rest) > 0 && !f.short; {
			u := f.take(f.next(t.lengthBytes))
			if len(u) > 0 && !yield(len(sample)-len(f.rest)-len(u), u) {
				return
			}
		}
	}
}

func (t track) units(sample []byte) (units [][]byte) {
	for _, u := range t.unitsAt(sample) {
		units = append(units, u)
	}
	return units
}

// describeDisplay reads the boxes of a picture's sample description. A player has only the lead's.
func (t track) describeDisplay(s *stream) {
	boxes, _ := readBoxes(from(t.entries[0].body, visualEntryBytes)) // Some writers end them with four zeros.
	others := map[string]string{}
	for _, x := range boxes {
		switch x.name {
		case "avcC", "hvcC", "av1C", "btrt":
		case "pasp":
			f := fields{rest: x.body}
			wide, high := f.next(4), f.next(4)
			if wide > 0 && high > 0 {
				s.pixel = float64(wide) / float64(high)
			}
		default:
			others[x.name] += string(x.body)
		}
	}
	s.add("the size of NAL units' lengths", t.lengthBytes)
	s.add("colour", others["colr"])
	s.add("interlacing", others["fiel"])
	s.add("HDR metadata, cropping or projection", others)
}

// soundSetup reads the descriptors of an esds box (ISO 14496-1, 7.2.6), but for the bit rates.
func (t track) soundSetup() (object uint64, setup []byte, isRead bool) {
	const ratesBytes, optionalFields = 12, 0xe0
	es := fullBox(find(from(t.entries[0].body, soundEntryBytes), "esds")).descriptor()
	es.next(2) // its ID
	plain := es.next(1)&optionalFields == 0
	decoder := es.descriptor()
	object = decoder.next(1)
	decoder.take(ratesBytes)
	if decoder.short || !plain {
		return 0, nil, false
	}
	return object, decoder.descriptor().rest, true
}

func (t track) describeAAC(s *stream) error {
	const mpeg4Audio = 0x40
	object, setup, isRead := t.soundSetup()
	if !isRead {
		return errors.New("has a sound description that can't be read")
	}
	s.add("sound codec", object)
	if object == mpeg4Audio {
		var config mpeg4audio.AudioSpecificConfig
		_ = config.Unmarshal(setup) // It only names a difference, which the bytes show in any case.
		s.add("sample rate", config.SampleRate)
		s.add("sound channels", config.ChannelConfig)
		s.add("sound codec", setup)
	}
	s.add("sample rate or sound channels", t.entries[0].body[:soundEntryBytes])
	return nil
}

// descriptor reads a tag, and a length in groups of seven bits, and gives the body.
func (f *fields) descriptor() *fields {
	f.next(1)
	var size uint64
	for more := true; more; {
		b := f.next(1)
		size, more = size<<7|b&0x7f, b&0x80 != 0
	}
	body := f.take(size)
	return &fields{rest: body, short: f.short}
}

// editStarts gives the edit list without the length of its last edit, which only says where the film ends.
func (t track) editStarts() (values []uint64) {
	f := fullBox(find(t.trak, "edts", "elst"))
	for left := f.next(4); left > 0 && !f.short; left-- {
		length := f.time()
		if left > 1 {
			values = append(values, length)
		}
		values = append(values, f.time(), f.next(4))
	}
	return values
}

// matrix gives the part of a tkhd box's matrix that turns and mirrors. The rest depends on the picture's size.
func (t track) matrix() []byte {
	const fromEnd, rowBytes, pairBytes = 44, 12, 8
	tkhd := find(t.trak, "tkhd")
	if len(tkhd) < fromEnd {
		return nil
	}
	rows := tkhd[len(tkhd)-fromEnd:]
	return append(rows[:pairBytes:pairBytes], rows[rowBytes:][:pairBytes]...)
}
