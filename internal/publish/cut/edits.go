package cut

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
)

// An MP4's edit lists (ISO 14496-12, 8.6.6) say which parts of each track are played, and when. ffmpeg follows them only
// roughly: it moves the first sample of an edit to the edit's start, however much later that is due. So they are read here,
// and its reading is held to them.

// editSlack is by how many seconds a sample may be moved so. It is a frame at the least steady rate.
const editSlack = 1.01 / minRate

// edit plays a part of a track, so many seconds later than the track's own clock says.
type edit struct {
	media span
	shift float64
	// isRetimed is set if it is played at another speed.
	isRetimed bool
}

func (e edit) played() span { return e.media.shifted(e.shift) }

// editList is nil for a track that has none.
type editList []edit

// readEditLists gives that of each track.
func readEditLists(path string) (lists []editList, err error) {
	file, closeFile, err := openWhole(path)
	if err != nil {
		return nil, err
	}
	defer closeFile()
	movieScale := timescale(boxes.value(file, "moov", "mvhd"))
	hasFragments := boxes.find(file, "moov", "mvex") != nil
	for _, track := range boxes.find(file, "moov", "trak") {
		var list editList
		for _, box := range boxes.find(track, "edts", "elst") {
			b, err := io.ReadAll(box)
			if err != nil {
				return nil, unread{err}
			}
			list = parseEdits(b, movieScale, timescale(boxes.value(track, "mdia", "mdhd")))
		}
		if last := len(list) - 1; last >= 0 && (hasFragments || last == 0 && list[0].media.isEmpty()) {
			list[last].media.to = math.Inf(1) // It was written before the length was known.
		}
		lists = append(lists, list)
	}
	return lists, nil
}

// timeBytes is the size of a time in a box that begins with this version.
func timeBytes(box []byte) int {
	if len(box) > 0 && box[0] == 1 {
		return 8
	}
	return 4
}

// timescale reads the ticks in a second from an mvhd or mdhd box.
func timescale(box []byte) float64 {
	at := 4 + 2*timeBytes(box)
	if len(box) < at+4 {
		return 1
	}
	return float64(max(1, number(box[at:][:4])))
}

func parseEdits(box []byte, movieScale, mediaScale float64) (list editList) {
	const entriesAt, rateBytes, usualRate, negative = 8, 4, 1 << 16, 0x80
	size := timeBytes(box)
	var at float64
	for entry := range slices.Chunk(box[min(entriesAt, len(box)):], 2*size+rateBytes) {
		if len(entry) < 2*size+rateBytes {
			break
		}
		lasts := float64(number(entry[:size])) / movieScale
		from := float64(number(entry[size:][:size])) / mediaScale
		rate := number(entry[2*size:])
		if entry[size] < negative { // Otherwise it is a gap.
			list = append(list, edit{media: span{from, from + lasts}, shift: at - from, isRetimed: rate != usualRate})
		}
		at += lasts
	}
	return list
}

// obstacle says what a list asks for that ffmpeg never does, if anything.
func (l editList) obstacle(s stream) string {
	for i, e := range l {
		if e.isRetimed {
			return "changes its speed"
		}
		if i > 0 && s.isPicture() && e.played().from > l[i-1].played().to+stepSlack {
			return "leaves the screen blank for a while"
		}
	}
	return ""
}

// isFollowed reports whether a reading of a track plays just what the list does, within the film. stored is the track without its list.
func (l editList) isFollowed(stored, read airing, film span) bool {
	readAt, dueAt := map[int64][]float64{}, map[int64][]float64{} // by the place in the file
	isAmong := func(times []float64, at float64) bool {
		return slices.ContainsFunc(times, func(other float64) bool { return math.Abs(other-at) <= editSlack })
	}
	played := slices.DeleteFunc(slices.Clone(read.packets), func(p airedPacket) bool { return p.isHidden || read.isBlank(p) })
	for _, p := range played {
		readAt[p.at] = append(readAt[p.at], p.shown)
	}
	samples := slices.SortedFunc(slices.Values(stored.packets), byShown)
	for i, p := range samples {
		if i+1 < len(samples) {
			p.lasts = samples[i+1].shown - p.shown
		}
		for _, e := range l {
			if p.span().to >= e.media.from-editSlack && p.shown <= e.media.to+editSlack {
				dueAt[p.at] = append(dueAt[p.at], p.shown+e.shift)
			}
			isNeeded := !stored.isBlank(p) && !p.span().within(e.media.widened(-editSlack)).isEmpty()
			if isNeeded && !isAmong(readAt[p.at], p.shown+e.shift) {
				return false
			}
		}
	}
	isStray := func(p airedPacket) bool { return film.has(p.shown) && !isAmong(dueAt[p.at], p.shown) }
	return l == nil || !slices.ContainsFunc(played, isStray)
}

// place gives the times at which a part of the track is played.
func (l editList) place(media span) (played []span) {
	if l == nil {
		return []span{media}
	}
	for _, e := range l {
		if part := media.within(e.media); !part.isEmpty() {
			played = append(played, part.shifted(e.shift))
		}
	}
	return played
}

// These make ffmpeg ignore the edit lists, or only move each track as its first edit does, and hide nothing.
const ignoreEdits, shiftByEdits = "-ignore_editlist 1", "-advanced_editlist 0"

// editedEnd gives the time on the file's clock at which the edit lists end the film, or infinity.
func (r recording) editedEnd() (end float64) {
	for _, s := range r.timed() {
		list := r.edits[s.Index]
		if list == nil {
			return math.Inf(1)
		}
		end = max(end, list[len(list)-1].played().to)
	}
	return end
}

// followEdits finds a way of reading an MP4 that plays it as its edit lists say, or refuses it.
func (r *recording) followEdits(ctx context.Context, dir string, d description) error {
	lists, err := twice(func() ([]editList, error) { return readEditLists(r.path) })
	if err != nil || slices.Concat(lists...) == nil {
		return err
	}
	tracks := d.mp4Tracks()
	r.edits = map[int]editList{}
	for i := range min(len(tracks), len(lists)) {
		r.edits[tracks[i].Index] = lists[i]
	}
	for _, s := range r.kept() {
		if obstacle := r.edits[s.Index].obstacle(s); obstacle != "" {
			return misread(*r, s, "has an edit list that "+obstacle)
		}
	}
	unedited := *r
	unedited.editing = ignoreEdits
	stored, err := readAirings(ctx, dir, unedited)
	if err != nil {
		return err
	}
	film := span{math.Inf(-1), math.Inf(1)}
	strays := func(s stream) bool { return !r.edits[s.Index].isFollowed(stored[s.Index], r.airings[s.Index], film) }
	if !slices.ContainsFunc(r.timed(), strays) {
		return nil
	}

	// With all that is stored at its right time, the film is a part of that.
	r.editing, film = shiftByEdits, span{0, r.editedEnd()}
	d, r.airings, err = r.read(ctx, dir)
	r.leadIn = max(0, -fraction(d.Format.StartTime))
	if at := slices.IndexFunc(r.timed(), strays); at >= 0 {
		s := r.timed()[at]
		return cmp.Or(err, misread(*r, s, fmt.Sprintf("would not be played as its edit list of %d parts says", len(r.edits[s.Index]))))
	}
	return err
}
