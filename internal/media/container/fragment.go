package container

import (
	"errors"
	"fmt"
)

// Flags of the tfhd and trun boxes (ISO 14496-12, 8.8.7 and 8.8.8).
const (
	hasBaseOffset      = 0x1
	hasDescription     = 0x2
	hasDefaultDuration = 0x8
	hasDefaultSize     = 0x10
	hasDefaultFlags    = 0x20
	baseIsMoof         = 0x20000

	hasDataOffset  = 0x1
	hasFirstFlags  = 0x4
	hasDuration    = 0x100
	hasSize        = 0x200
	hasSampleFlags = 0x400
	hasTimeOffset  = 0x800
)

// fragments reads the moof boxes of one segment.
type fragments struct {
	segment []byte
	tracks  map[uint64]track
	facts   Facts
	seconds map[uint64]float64 // by track
	// dataEnd is where the last run's samples end, or unplaced.
	dataEnd int
}

// unplaced is an offset that counts from somewhere that the segment alone doesn't show.
const unplaced = -1

func inspectFragments(b []byte, init Init) (Facts, error) {
	boxes, err := readBoxes(b)
	if err != nil {
		return Facts{}, err
	}
	moov := find(b, "moov")
	switch {
	case moov != nil:
		init, err = readMovie(moov)
	case init.Format == "":
		err = errors.New("it is MP4, and the playlist gives it no init section (#EXT-X-MAP)")
	case init.Format != MP4:
		err = errors.New("it is MP4, and its init section is " + string(init.Format))
	}
	if err != nil {
		return Facts{}, err
	}
	r := fragments{segment: b, tracks: init.tracks, facts: Facts{Format: MP4}, seconds: map[uint64]float64{}}
	for _, x := range boxes {
		if x.name != "moof" {
			continue
		}
		r.dataEnd = x.at
		for _, traf := range all(x.body, "traf") {
			if err := r.readTrack(traf, x.at); err != nil {
				return Facts{}, err
			}
		}
	}
	if len(r.seconds) == 0 {
		return Facts{}, errors.New("it has no MP4 fragment (moof box)")
	}
	for _, seconds := range r.seconds {
		r.facts.Seconds = max(r.facts.Seconds, seconds)
	}
	return r.facts, nil
}

// trackHeader is a tfhd box, and its track with the defaults that the box gives.
type trackHeader struct {
	track
	id, flags uint64
}

func readTrackHeader(traf []byte, tracks map[uint64]track) (trackHeader, error) {
	f := fullBox(find(traf, "tfhd"))
	id := f.next(4)
	t, known := tracks[id]
	if !known {
		return trackHeader{}, fmt.Errorf("it has track %d, which its init section lacks", id)
	}
	if f.flags&hasBaseOffset != 0 {
		f.next(8)
	}
	t.description = f.optional(hasDescription, t.description)
	t.defaults.duration = f.optional(hasDefaultDuration, t.defaults.duration)
	t.defaults.size = f.optional(hasDefaultSize, t.defaults.size)
	t.defaults.flags = f.optional(hasDefaultFlags, t.defaults.flags)
	return trackHeader{t, id, f.flags}, nil
}

func (r *fragments) readTrack(traf []byte, moofAt int) error {
	header, err := readTrackHeader(traf, r.tracks)
	if err != nil {
		return err
	}
	t, id := header.track, header.id
	switch {
	case header.flags&hasBaseOffset != 0:
		r.dataEnd = unplaced
	case header.flags&baseIsMoof != 0:
		r.dataEnd = moofAt
	}
	base := r.dataEnd

	if tfdt := find(traf, "tfdt"); tfdt != nil {
		start := float64(int64(fullBox(tfdt).time())) / float64(t.timescale)
		if !r.facts.HasStart || start < r.facts.Start {
			r.facts.Start, r.facts.HasStart = start, true
		}
	}
	r.facts.HasOtherKey = r.facts.HasOtherKey || t.namesOtherKey(traf)
	r.seconds[id] += 0 // a fragment may be empty
	for _, trun := range all(traf, "trun") {
		offset, samples, err := readRun(trun, t.defaults, len(r.segment))
		if err != nil {
			return err
		}
		for _, s := range samples {
			r.seconds[id] += float64(s.duration) / float64(t.timescale)
			r.facts.Picture = r.facts.Picture || t.handler == "vide"
			r.facts.Sound = r.facts.Sound || t.handler == "soun"
		}
		if base != unplaced && fullBox(trun).flags&hasDataOffset != 0 {
			r.dataEnd = base + offset
		}
		if r.dataEnd <= moofAt {
			r.dataEnd = unplaced
			continue
		}
		if err := t.checkSamples(from(r.segment, r.dataEnd), samples); err != nil {
			return err
		}
		for _, s := range samples {
			r.dataEnd += int(s.size)
		}
	}
	return nil
}

// readRun reads a trun box. No segment has more samples than it has bytes.
func readRun(trun []byte, defaults sample, segmentBytes int) (offset int, samples []sample, err error) {
	f := fullBox(trun)
	count := f.next(4)
	offset = int(int32(f.optional(hasDataOffset, 0)))
	flags := f.optional(hasFirstFlags, defaults.flags)
	if count > uint64(segmentBytes) {
		return 0, nil, errShortBox
	}
	for range count {
		samples = append(samples, sample{
			duration: f.optional(hasDuration, defaults.duration), size: f.optional(hasSize, defaults.size),
			flags: f.optional(hasSampleFlags, flags), timeOffset: f.optional(hasTimeOffset, 0),
		})
		flags = defaults.flags
		if f.short {
			return 0, nil, errShortBox
		}
	}
	return offset, samples, nil
}

func (t track) checkSamples(data []byte, samples []sample) error {
	for _, s := range samples {
		if s.size > uint64(len(data)) {
			return errors.New("it is cut short: it lists more samples than it holds")
		}
		b := data[:s.size]
		data = data[s.size:]
		zeroedSound := t.coding == "mp4a" && len(b) > 0 && allZeros(b)
		hasClearUnits := t.lengthBytes > 0 && !t.isProtected()
		if zeroedSound || hasClearUnits && !wholeUnits(b, t.lengthBytes) {
			return fmt.Errorf("a sample in it is not the %s that its init section describes", t.coding)
		}
		if t.hasHole(b) {
			return errHole
		}
	}
	return nil
}

// wholeUnits reports whether a sample is NAL units, each after its length.
func wholeUnits(b []byte, lengthBytes int) bool {
	if len(b) > 0 && allZeros(b) {
		return false
	}
	f := fields{rest: b}
	for len(f.rest) > 0 {
		size := f.next(lengthBytes)
		if f.short || size > uint64(len(f.rest)) {
			return false
		}
		f.rest = f.rest[size:]
	}
	return true
}
