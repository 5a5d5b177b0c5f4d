package dash

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"velmora.example/roadside.git/internal/media/container"
	"velmora.example/roadside.git/internal/media/hls"
	"velmora.example/roadside.git/internal/media/title"
)

const (
	// rounding is the most by which a film's length is off, since it is written in tenths of a second.
	rounding = 0.0999
	// headBytes holds an init section, and an index of as many segments as a track may have.
	headBytes = 2 << 20
)

var errTooMany = fmt.Errorf("it has over %d segments", title.MaxChunks)

// Files are those of the manifest's folder, by their paths in it.
type Files interface {
	Size(path string) (int64, error)
	Read(hls.Range) ([]byte, error)
}

type segment struct {
	hls.Range
	seconds float64
}

// stream is a representation, with its segments found.
type stream struct {
	Representation
	// base is the path beside which its names count.
	base     string
	init     hls.Range
	segments []segment
	// section is the init section, and setup what it says. WebVTT has neither.
	section []byte
	setup   container.Init
	// err is the first fault of a name.
	err error
}

// locate follows a name, and a range such as 0-499. Either may be empty.
func (s *stream) locate(name, bytes string) hls.Range {
	at := hls.Range{Ref: hls.Ref{Path: s.base}, Size: hls.WholeFile}
	if name != "" {
		var err error
		at.Ref, err = hls.Resolve(s.base, name)
		s.err = cmp.Or(s.err, err)
	}
	first, last, isRange := strings.Cut(bytes, "-")
	if isRange {
		at.Offset, at.Size = whole(first), max(whole(last)-whole(first)+1, 0)
	}
	return at
}

func (m Manifest) find(r Representation, files Files) (*stream, error) {
	s := &stream{Representation: r}
	for _, places := range []BaseURLs{m.Base, m.Periods[0].Base, r.Set.Base, r.Base} {
		base := places.First()
		if strings.HasSuffix(base, "/") {
			base += "file" // Only a path's folder counts, and its last slash would be lost.
		}
		s.base = s.locate(base, "").Path
	}
	var err error
	switch {
	case s.err != nil:
	case r.Template.Media != "":
		err = s.followTemplate(m.Seconds(), files)
	case len(r.List.URLs) > 0:
		err = s.followList(m.Seconds())
	case r.MediaType == webVTT:
		s.segments = []segment{{s.locate("", ""), m.Seconds()}}
	default:
		err = s.followIndex(files)
	}
	if len(s.segments) == 0 {
		err = cmp.Or(err, errors.New("it has no segments"))
	}
	return s, cmp.Or(s.err, err)
}

func (s Segments) scale() float64 { return cmp.Or(number(s.Timescale), 1) }

// A slot is a segment's time, in ticks, and its length.
type slot struct {
	time    int64
	seconds float64
	// isDoubtful marks one that may lie beyond the end.
	isDoubtful bool
}

func (s Segments) slots(seconds float64) (slots []slot, err error) {
	if len(s.Timeline) > 0 {
		return s.timeline(seconds)
	}
	each := number(s.Duration) / s.scale()
	if !(each > 0 && seconds > 0) {
		return nil, errors.New("the manifest doesn't say how long its segments or the film are")
	}
	if seconds/each > title.MaxChunks {
		return nil, errTooMany
	}
	for n := range int64(min(math.Ceil((seconds+rounding)/each), title.MaxChunks)) {
		left := seconds - float64(n)*each
		slots = append(slots, slot{whole(s.Offset) + n*whole(s.Duration), min(each, max(left, rounding/2)), left <= rounding})
	}
	return slots, nil
}

func (s Segments) timeline(seconds float64) (slots []slot, err error) {
	var time int64
	for i, run := range s.Timeline {
		if run.Time != "" {
			time = whole(run.Time)
		}
		ticks := max(whole(run.Duration), 1)
		end := time + (whole(run.Repeats)+1)*ticks
		switch {
		case whole(run.Repeats) >= 0:
		case i+1 < len(s.Timeline):
			end = whole(s.Timeline[i+1].Time)
		default:
			end = whole(s.Offset) + int64(seconds*s.scale())
		}
		for ; time < end; time += ticks {
			if len(slots) == title.MaxChunks {
				return nil, errTooMany
			}
			slots = append(slots, slot{time: time, seconds: float64(ticks) / s.scale()})
		}
	}
	return slots, nil
}

var templateField = regexp.MustCompile(`\$(RepresentationID|Bandwidth|Number|Time|)(%0\d\d?d)?\$`)

// fill gives a template's name for the segment at a position, from 0.
func (r Representation) fill(template string, position int, time int64) string {
	values := map[string]int64{"Bandwidth": whole(r.Bandwidth), "Number": whole(cmp.Or(r.Template.Start, "1")) + int64(position), "Time": time}
	return templateField.ReplaceAllStringFunc(template, func(field string) string {
		parts := templateField.FindStringSubmatch(field)
		switch parts[1] {
		case "":
			return "$"
		case "RepresentationID":
			return r.ID
		}
		return fmt.Sprintf(cmp.Or(parts[2], "%d"), values[parts[1]])
	})
}

// isNumbered reports a stream whose count of segments follows only from their nominal duration.
func (r Representation) isNumbered() bool {
	return len(r.Template.Timeline) == 0 && strings.Contains(r.Template.Media, "$Number")
}

// Uncounted names, for each numbered stream, the first segment that is surely after those which its template counts.
func (m Manifest) Uncounted() (names []string) {
	for _, r := range m.Streams() {
		slots, err := r.Template.slots(m.Seconds())
		if err == nil && r.isNumbered() {
			names = append(names, r.fill(r.Template.Media, len(slots), 0))
		}
	}
	return names
}

// Beyond names the segment after each numbered stream's last: two, where the film's length leaves that in doubt.
func (m Manifest) Beyond() (names []string) {
	for _, r := range m.Streams() {
		slots, err := r.Template.slots(m.Seconds())
		if err != nil || !r.isNumbered() {
			continue
		}
		for position, s := range slots {
			if s.isDoubtful {
				names = append(names, r.fill(r.Template.Media, position, 0))
			}
		}
	}
	return append(names, m.Uncounted()...)
}

func (s *stream) followTemplate(seconds float64, files Files) error {
	t := s.Template
	s.init = s.locate(cmp.Or(s.fill(t.InitName, 0, 0), t.Init.Source), t.Init.Range)
	slots, err := t.slots(seconds)
	for position, slot := range slots {
		at := s.locate(s.fill(t.Media, position, slot.time), "")
		if !slot.isDoubtful || exists(files, at.Path) {
			s.segments = append(s.segments, segment{at, slot.seconds})
		}
	}
	return err
}

func exists(files Files, path string) bool {
	_, err := files.Size(path)
	return err == nil
}

func (s *stream) followList(seconds float64) error {
	l := s.List
	s.init = s.locate(l.Init.Source, l.Init.Range)
	slots, err := l.slots(seconds)
	if err != nil {
		return err
	}
	if len(l.URLs) > len(slots) {
		return errors.New("its list has more segments than the film has time for")
	}
	for i, entry := range l.URLs {
		s.segments = append(s.segments, segment{s.locate(entry.Media, entry.Range), slots[i].seconds})
	}
	return nil
}

// followIndex finds the segments of a stream that is one file.
func (s *stream) followIndex(files Files) error {
	s.init = s.locate("", "")
	size, err := files.Size(s.init.Path)
	if err != nil {
		return err
	}
	s.init.Size = min(size, headBytes)
	head, err := files.Read(s.init)
	if err != nil {
		return err
	}
	index, err := container.ReadIndex(head)
	if err != nil {
		return OtherForm{err}
	}
	s.init.Size = index.InitBytes
	for _, entry := range index.Entries {
		s.segments = append(s.segments, segment{hls.Range{Ref: s.init.Ref, Offset: entry.Offset, Size: entry.Size}, entry.Seconds})
	}
	return nil
}

func (s *stream) readInit(files Files) (err error) {
	if s.init.Path == s.base && s.init.Size == hls.WholeFile {
		return OtherForm{errors.New("it has no init section, and so is not CMAF")}
	}
	s.section, err = files.Read(s.init)
	if err != nil {
		return err
	}
	s.setup, err = container.ReadInit(s.section)
	if err != nil {
		return fmt.Errorf("the init section %s can't be used: %w", s.init.Path, err)
	}
	return nil
}

func (s *stream) seconds() (sum float64) {
	for _, segment := range s.segments {
		sum += segment.seconds
	}
	return sum
}
