package cut

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
)

// checkOggPages refuses an Ogg file with a stream whose last page is not there (RFC 3533, 6). The format records no
// length, and ffprobe gives that of what it finds. A stream that begins once others are under way is a second video's,
// which ffmpeg may give to the first one's decoder.
func checkOggPages(r recording) error {
	const flagsAt, serialAt, countAt, headBytes, firstPage, lastPage = 5, 14, 26, 27, 2, 4
	f, err := os.Open(r.path)
	if err != nil {
		return err
	}
	defer f.Close()
	pages := bufio.NewReader(f)
	open := map[uint32]bool{}
	var underWay bool
	for {
		head, err := pages.Peek(headBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if err != nil || string(head[:4]) != "OggS" {
			break
		}
		serial, last := binary.LittleEndian.Uint32(head[serialAt:]), head[flagsAt]&lastPage != 0
		first := head[flagsAt]&firstPage != 0
		if first && underWay {
			return joinedError(r)
		}
		underWay = !first
		open[serial] = true
		size := headBytes + int(head[countAt])
		head, _ = pages.Peek(size) // Discard fails if it is short.
		for _, lace := range head[headBytes:] {
			size += int(lace)
		}
		if _, err := pages.Discard(size); err == nil && last {
			delete(open, serial)
		}
	}
	if len(open) > 0 {
		return damage{errors.New("a stream of it has no last page: is it only half copied? If it is a capture, copy it with ffmpeg -c copy first")}
	}
	return nil
}
