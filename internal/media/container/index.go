package container

import "errors"

// Index says where the segments are in a file that has a whole stream.
type Index struct {
	// InitBytes is the size of the init section, with which the file begins.
	InitBytes int64
	Entries   []IndexEntry
}

// IndexEntry is one segment.
type IndexEntry struct {
	Offset, Size int64
	Seconds      float64
}

// ReadIndex reads the first sidx box (ISO 14496-12, 8.16.3) in the beginning of a file.
func ReadIndex(head []byte) (index Index, err error) {
	const isAnotherIndex = 1 << 31
	boxes, _ := readBoxes(head) // The last is cut short.
	for _, x := range boxes {
		end := int64(x.at + boxHead + len(x.body))
		if x.name == "moov" {
			index.InitBytes = end
		}
		if x.name != "sidx" {
			continue
		}
		f := fullBox(x.body)
		f.next(4) // the track
		timescale := f.next(4)
		f.time() // the first segment's
		offset := end + int64(f.time())
		f.next(2)
		for range f.next(2) {
			size, ticks := int64(f.next(4)), f.next(4)
			f.next(4) // where a decoder can begin
			if f.short || size >= isAnotherIndex || timescale == 0 {
				return index, errors.New("its index (sidx box) is damaged, or has several levels")
			}
			index.Entries = append(index.Entries, IndexEntry{offset, size, float64(ticks) / float64(timescale)})
			offset += size
		}
		return index, nil
	}
	return index, errors.New("it has no index (sidx box)")
}
